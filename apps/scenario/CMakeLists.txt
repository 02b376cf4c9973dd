hst_add_module(hst_scenario hst::hst)
