hst_add_module(hst_ctl hst_cluster)
