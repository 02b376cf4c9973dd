hst_add_test(ctl_test hst_ctl hst_test_support)
