hst_add_test(runner_test hst_runner hst_program_support SHARD_COUNT 3)
target_compile_definitions(runner_test PRIVATE HST_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
