hst_add_test(faults_test hst_program_support absl::strings)
target_compile_definitions(faults_test PRIVATE HST_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
# The faults must meet the handoffs in their phases, which needs punctual processes.
set_tests_properties(faults_test PROPERTIES RUN_SERIAL TRUE)
