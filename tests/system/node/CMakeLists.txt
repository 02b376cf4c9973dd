hst_add_test(node_test hst_scenario_node hst_program_support SHARD_COUNT 3
             PROPERTIES ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${HST_SERVER_DIRECTORY})

add_executable(custom_node program/main.cpp)
target_link_libraries(custom_node PRIVATE hst::server hst_venue)
add_dependencies(node_test custom_node)
target_compile_definitions(node_test PRIVATE CUSTOM_NODE_PATH="$<TARGET_FILE:custom_node>")
