hst_add_test(failover_test hst_runtime hst_venue hst_program_support)
target_sources(failover_test PRIVATE ../node/node_fixture.cpp ../node/terminal.cpp)
