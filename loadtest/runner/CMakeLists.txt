hst_add_module(hst_runner hst_cluster hst_support hst_history hst_node_results hst_report hst_scenario
               hst_scenario_node absl::time)
