hst_add_consumer_test(network_test ${HST_PYTHON_COMMAND} ${CMAKE_CURRENT_SOURCE_DIR}/run_isolated.py)
if(TEST network_test)
  set_tests_properties(network_test PROPERTIES SKIP_REGULAR_EXPRESSION "namespaces are unavailable"
                       ENVIRONMENT FIX_GATEWAY_PATH=$<TARGET_FILE:fix_gateway>)
  set_property(TEST network_test APPEND PROPERTY ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${HST_SERVER_DIRECTORY})
endif()
