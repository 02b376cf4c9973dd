hst_add_module(hst_terminals absl::flat_hash_map hst_cluster hst_edge_runtime hst_history hst_proxy hst_report hst_scenario
               hst_venue)
