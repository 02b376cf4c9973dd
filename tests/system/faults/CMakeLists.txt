hst_add_test(faults_test hst_program_support absl::strings SHARD_COUNT 4
             # The faults must meet the handoffs in their phases, which needs punctual processes.
             PROPERTIES PROCESSORS 8 COST 200)
target_compile_definitions(faults_test PRIVATE HST_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
