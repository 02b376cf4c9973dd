hst_add_consumer_test(security_test ${HST_PYTHON_COMMAND} -m unittest discover -v -s ${CMAKE_CURRENT_SOURCE_DIR})
