hst_add_test(address_test hst_base)
