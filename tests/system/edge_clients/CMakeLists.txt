# Filled by scripts/build-clients.sh --test.
set(program_directory ${PROJECT_SOURCE_DIR}/build/clients/programs)
set(conformance_directory ${PROJECT_SOURCE_DIR}/clients/conformance)
# Only Debian's Python has Debian's websockets and selenium.
set(python_command ${CMAKE_COMMAND} -E env PYTHONPATH=${conformance_directory}:${PROJECT_SOURCE_DIR}
                   /usr/bin/python3 -B)
set(java_command java -cp ${program_directory}/hst-edge-client.jar:${program_directory})
set(check_client ${python_command} ${conformance_directory}/check_client.py --transport)
set(check_policies ${python_command} ${CMAKE_CURRENT_SOURCE_DIR}/check_policies.py)

hst_add_consumer_test(java_conformance_test ${check_client} tls -- ${java_command} Pipe)
hst_add_consumer_test(java_policy_test ${check_policies} tls ${java_command} SingleOrder)
hst_add_consumer_test(typescript_conformance_test ${check_client} websocket -- node ${program_directory}/pipe.js)
hst_add_consumer_test(typescript_policy_test ${check_policies} websocket node ${program_directory}/single-order.mjs)

set(check_api ${python_command} ${CMAKE_CURRENT_SOURCE_DIR}/check_api.py)
hst_add_consumer_test(java_api_test ${check_api} tls ${java_command} ApiScenario)
hst_add_consumer_test(typescript_api_test ${check_api} websocket node ${program_directory}/api-scenario.mjs)

set(check_faults ${python_command} ${CMAKE_CURRENT_SOURCE_DIR}/check_faults.py)
hst_add_consumer_test(java_fault_test ${check_faults} ${java_command} Pipe)
hst_add_consumer_test(typescript_fault_test ${check_faults} node ${program_directory}/pipe.js)
hst_add_consumer_test(browser_test ${python_command} ${CMAKE_CURRENT_SOURCE_DIR}/check_browser.py
                      ${PROJECT_SOURCE_DIR}/clients/typescript)
if(TEST browser_test)
  set_property(TEST browser_test APPEND PROPERTY ENVIRONMENT_MODIFICATION
               PATH=path_list_prepend:${PROJECT_BINARY_DIR}/examples/exchange)
endif()
