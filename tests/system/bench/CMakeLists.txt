hst_add_test(bench_test hst_bench_cases)
target_compile_definitions(bench_test PRIVATE HST_BENCH_PATH="$<TARGET_FILE:hst_bench>")
add_dependencies(bench_test hst_bench)
# It fails unless each client echoes every byte across a resume.
hst_add_consumer_test(bench_interfaces_test $<TARGET_FILE:hst_bench> interfaces --repetitions=1 --duration=1ms)
