hst_add_test(c_api_test hst::hst hst_test_support)
