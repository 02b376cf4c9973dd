add_executable(hst_message_node main.cpp)
set_target_properties(hst_message_node PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(hst_message_node PRIVATE hst::server nlohmann_json::nlohmann_json)
