find_package(CLI11 REQUIRED)

add_executable(hst_program command_line.cpp commands.cpp main.cpp)
set_target_properties(hst_program PROPERTIES OUTPUT_NAME hst RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_definitions(hst_program PRIVATE HST_VERSION="${PROJECT_VERSION}")
target_link_libraries(hst_program PRIVATE
  CLI11::CLI11
  hst_cluster
  hst_common
  hst_log
  hst_node
  hst_connect
  hst_control
  hst_proxy
  hst_report
  hst_runner
  hst_terminals
)
