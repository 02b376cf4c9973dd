hst_add_module(hst_connect hst::hst hst_cluster hst_support)
