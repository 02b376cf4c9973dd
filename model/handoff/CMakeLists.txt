add_test(NAME model_verify COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh verify 3 2)
add_test(NAME model_variants COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh variants)
set_tests_properties(model_verify model_variants PROPERTIES TIMEOUT 600)
