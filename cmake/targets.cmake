# Adds each subdirectory of the current directory that has a CMakeLists.txt.
function(hst_add_subdirectories)
  file(GLOB list_files CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# hst_add_module(NAME DEPENDENCY...): a static library of the current directory's sources, except main.cpp.
# Its headers are included by their path from the repository root.
function(hst_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(${name} STATIC ${sources})
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

set(HST_TEST_LAUNCHER ${PROJECT_SOURCE_DIR}/tests/support/isolate_network.sh)

# hst_add_test(NAME DEPENDENCY... [SHARD_COUNT COUNT] [PROPERTIES NAME VALUE...]): a GoogleTest program of the
# current directory's sources. CTest runs it as NAME, or as the shards NAME_1 to NAME_COUNT.
function(hst_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" SHARD_COUNT PROPERTIES)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock_main)
  # Optimizing the assertions takes longer than running them. At this level GCC's flow analysis has false positives.
  target_compile_options(${name} PRIVATE -Og $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  if(NOT test_SHARD_COUNT)
    add_test(NAME ${name} COMMAND ${HST_TEST_LAUNCHER} $<TARGET_FILE:${name}>)
    set_tests_properties(${name} PROPERTIES TIMEOUT 900 ${test_PROPERTIES})
    return()
  endif()
  foreach(shard RANGE 1 ${test_SHARD_COUNT})
    math(EXPR shard_index "${shard} - 1")
    add_test(NAME ${name}_${shard} COMMAND ${HST_TEST_LAUNCHER} $<TARGET_FILE:${name}>)
    # COST starts these long tests first.
    set_tests_properties(${name}_${shard} PROPERTIES TIMEOUT 900 COST 100 ${test_PROPERTIES})
    set_property(TEST ${name}_${shard} APPEND PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${test_SHARD_COUNT}
                                                                  GTEST_SHARD_INDEX=${shard_index})
  endforeach()
endfunction()

# Runs Python with this build's hst package.
set(HST_PYTHON_COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/python
                       LD_LIBRARY_PATH=${PROJECT_BINARY_DIR}/src python3)

# hst_add_consumer_test(NAME COMMAND...): a test in which a program from outside this build loads libhst. Such
# a program lacks the sanitizers' runtime, so sanitizer builds omit the test.
function(hst_add_consumer_test name)
  if(NOT "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_RELEASE}" MATCHES -fsanitize)
    add_test(NAME ${name} COMMAND ${HST_TEST_LAUNCHER} ${ARGN})
    set_tests_properties(${name} PROPERTIES TIMEOUT 900
                         ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${PROJECT_BINARY_DIR})
  endif()
endfunction()
