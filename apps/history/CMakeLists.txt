hst_add_module(hst_history absl::flat_hash_map hst_common hst_venue)
