hst_add_test(base_test hst_base)
