add_executable(case_gateway case_gateway.cpp)
target_link_libraries(case_gateway PRIVATE hst::server)
add_library(failing_sync MODULE failing_sync.cpp)
add_executable(crashing_terminal crashing_terminal.cpp)
target_link_libraries(crashing_terminal PRIVATE hst::hst)

hst_add_consumer_test(regression_test ${HST_PYTHON_COMMAND} -B -m tests.system.regression
                      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
if(TEST regression_test)
  set_tests_properties(regression_test PROPERTIES SKIP_REGULAR_EXPRESSION "namespaces are unavailable" RUN_SERIAL ON)
  set_property(TEST regression_test APPEND PROPERTY ENVIRONMENT_MODIFICATION
               PATH=path_list_prepend:${HST_SERVER_DIRECTORY} PATH=path_list_prepend:${CMAKE_CURRENT_BINARY_DIR}
               PATH=path_list_prepend:${PROJECT_BINARY_DIR}/examples/exchange)
endif()
