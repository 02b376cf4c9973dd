hst_add_test(scale_test hst_program_support PROPERTIES RUN_SERIAL TRUE)
target_compile_definitions(scale_test PRIVATE HST_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
