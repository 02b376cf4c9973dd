foreach(method cmake_install debian_package fetch_content)
  hst_add_consumer_test(${method}_test ${CMAKE_CURRENT_SOURCE_DIR}/package_test.sh ${method} ${PROJECT_BINARY_DIR})
endforeach()
# It compiles on every core, which would starve the tests that have timeouts.
if(TEST fetch_content_test)
  set_tests_properties(fetch_content_test PROPERTIES RUN_SERIAL TRUE)
endif()
