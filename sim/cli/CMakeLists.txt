find_package(CLI11 REQUIRED)

add_executable(hst_sim main.cpp scale.cpp sweep.cpp)
set_target_properties(hst_sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(hst_sim PRIVATE CLI11::CLI11 hst_sim_controller hst_sim_spans hst_sim_venue)

add_test(NAME simulator_seeds COMMAND hst_sim --seeds 1-10000 --coverage)
add_test(NAME simulator_call_seeds COMMAND hst_sim --suite calls --seeds 1-3000)
add_test(NAME simulator_replication_seeds COMMAND hst_sim --suite replication --seeds 1-2000)
add_test(NAME simulator_machine_seeds COMMAND hst_sim --suite machines --seeds 1-500)
add_test(NAME simulator_server_seeds COMMAND hst_sim --suite server --seeds 1-1000)
add_test(NAME simulator_account_seeds COMMAND hst_sim --suite accounts --seeds 1-500)
add_test(NAME simulator_message_seeds COMMAND hst_sim --suite messages --seeds 1-200)
add_test(NAME simulator_spans_seeds COMMAND hst_sim --suite spans --seeds 1-200)
add_test(NAME simulator_edge_seeds COMMAND hst_sim --suite edges --seeds 1-400)
add_test(NAME simulator_controller_seeds COMMAND hst_sim --suite controller --seeds 1-200)
add_test(NAME simulator_lifecycle_seeds COMMAND hst_sim --suite lifecycle --seeds 1-4)

# Each sweep uses every core, which would starve the tests that have timeouts.
get_property(seed_tests DIRECTORY PROPERTY TESTS)
set_property(TEST ${seed_tests} PROPERTY RUN_SERIAL TRUE)
