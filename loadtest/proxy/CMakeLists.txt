hst_add_module(hst_proxy hst::hst hst_cluster hst_support hst_scenario absl::btree absl::flat_hash_map
               absl::function_ref absl::inlined_vector absl::node_hash_map)
