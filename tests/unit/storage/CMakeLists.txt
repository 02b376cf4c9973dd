find_package(rapidcheck REQUIRED)
hst_add_test(storage_test hst_storage hst_sim_disk hst_test_support rapidcheck
             PROPERTIES ENVIRONMENT ${HST_RAPIDCHECK_ENVIRONMENT})
target_compile_definitions(storage_test PRIVATE HST_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
