add_test(NAME layers_test COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/layers_test.sh
                                  ${PROJECT_BINARY_DIR}/layer_dependencies.cmake)
