hst_add_test(bench_test hst_bench_cases)
target_compile_definitions(bench_test PRIVATE HST_BENCH_PATH="$<TARGET_FILE:hst_bench>")
add_dependencies(bench_test hst_bench)
