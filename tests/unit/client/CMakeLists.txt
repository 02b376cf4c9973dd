hst_add_test(client_test hst::hst hst_simulator hst_test_support)
target_include_directories(client_test PRIVATE ${PROJECT_SOURCE_DIR}/src)
