add_executable(hst_program commands.cpp main.cpp)
set_target_properties(hst_program PROPERTIES OUTPUT_NAME hst RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(hst_program PRIVATE
  hst_cluster_commands
  hst_runtime
  hst_edge_runtime
  hst_venue
  hst_log
  hst_scenario_node
  hst_connect
  hst_ctl
  hst_proxy
  hst_report
  hst_runner
  hst_terminals
)
