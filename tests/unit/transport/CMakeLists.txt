find_package(rapidcheck REQUIRED)
hst_add_test(transport_test hst_endpoint rapidcheck PROPERTIES ENVIRONMENT ${HST_RAPIDCHECK_ENVIRONMENT})
