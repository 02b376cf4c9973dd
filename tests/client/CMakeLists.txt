hst_add_test(client_test hst::hst)
