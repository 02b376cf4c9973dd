hst_add_test(runner_test hst_runner hst_program_support)
target_compile_definitions(runner_test PRIVATE HST_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")

# The scenarios mostly wait in real time, so CTest runs them as parallel shards.
set(shard_count 3)
set_tests_properties(runner_test PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=0")
foreach(shard 1 2)
  add_test(NAME runner_test_${shard} COMMAND runner_test)
  set_tests_properties(runner_test_${shard} PROPERTIES TIMEOUT 900
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard}")
endforeach()
