find_package(rapidcheck REQUIRED)
hst_add_test(core_test hst_endpoint rapidcheck PROPERTIES ENVIRONMENT ${HST_RAPIDCHECK_ENVIRONMENT})
