hst_add_test(simulation_test hst_sim_venue SHARD_COUNT 5)
