hst_add_module(hst_venue hst_cluster)
