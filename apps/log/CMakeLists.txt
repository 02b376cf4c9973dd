hst_add_module(hst_log hst_cluster hst_venue)
