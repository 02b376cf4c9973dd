cmake_minimum_required(VERSION 3.25)
project(hst VERSION 0.5.0 DESCRIPTION "Handoff Stream Transport" LANGUAGES C CXX)

option(HST_BUILD_PROGRAM "Build the server library and the hst program" ${PROJECT_IS_TOP_LEVEL})
option(HST_INSTALL "Generate the install rules" ${PROJECT_IS_TOP_LEVEL})
option(HST_BUILD_TESTS "Build the tests, the simulator and the benchmarks" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
# GCC 12 reports false -Wrestrict warnings in std::string concatenation (GCC bug 105329).
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)

# Most of a file's compile time goes to the templates that it shares with its neighbors (journal/ci-time.md).
# Names in unnamed namespaces must therefore be unique within a target.
if(PROJECT_IS_TOP_LEVEL AND NOT DEFINED CMAKE_UNITY_BUILD)
  set(CMAKE_UNITY_BUILD ON)
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 14)
endif()
if(CMAKE_UNITY_BUILD)
  # GCC 12 takes each included source for a header.
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endif()

include(cmake/targets.cmake)

add_subdirectory(src)
if(HST_BUILD_PROGRAM)
  add_subdirectory(apps)
  add_subdirectory(loadtest)
endif()
if(HST_INSTALL)
  include(GNUInstallDirs)
  add_subdirectory(wireshark)
  add_subdirectory(packaging)
endif()
if(HST_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  add_subdirectory(sim)
  add_subdirectory(model)
  add_subdirectory(bench)
  add_subdirectory(examples)
  add_subdirectory(tests)
endif()
if(PROJECT_IS_TOP_LEVEL)
  include(cmake/layers.cmake)
endif()
