find_package(CLI11 REQUIRED)

hst_add_module(hst_bench_cases hst_bench_harness hst_bench_stores hst_history)
target_link_libraries(hst_bench_cases PRIVATE tomlplusplus::tomlplusplus)
target_compile_definitions(hst_bench_cases PRIVATE HST_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

add_executable(hst_bench main.cpp)
set_target_properties(hst_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(hst_bench PRIVATE hst_bench_cases CLI11::CLI11)
add_dependencies(hst_bench bindings_c_pipe bindings_cpp_pipe hst_program)
