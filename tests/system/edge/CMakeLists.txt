foreach(name resume continuation input operation)
  hst_add_consumer_test(edge_${name}_test
                        ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/clients/conformance:${PROJECT_SOURCE_DIR}
                        python3 -B -m unittest discover -v -s ${CMAKE_CURRENT_SOURCE_DIR} -p test_${name}.py)
endforeach()
