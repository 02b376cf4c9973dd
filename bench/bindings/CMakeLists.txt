set(compare_command ${HST_PYTHON_COMMAND} ${CMAKE_CURRENT_SOURCE_DIR}/compare.py ${PROJECT_BINARY_DIR})
add_custom_target(bench_bindings COMMAND ${compare_command} DEPENDS hst_program USES_TERMINAL)
hst_add_consumer_test(bench_bindings_test ${compare_command} --duration-ms 20 --repeats 1)

foreach(source echo_server.c c_client.c cpp_client.cpp c_pipe.c cpp_pipe.cpp)
  cmake_path(GET source STEM name)
  add_executable(bindings_${name} ${source})
  # The C++ flags select the sanitizers' runtime, if any.
  set_target_properties(bindings_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(bindings_${name} PRIVATE hst::shared)
  add_dependencies(bench_bindings bindings_${name})
endforeach()
target_compile_definitions(bindings_c_pipe PRIVATE _GNU_SOURCE)
