add_executable(hst_study main.cpp)
set_target_properties(hst_study PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(hst_study PRIVATE hst_simulator)
