# Builds against an installed HST: cmake -S examples -B build/examples && cmake --build build/examples
cmake_minimum_required(VERSION 3.25)
project(hst_examples LANGUAGES C CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(hst REQUIRED)
endif()

foreach(source client.cpp handoff_server.cpp poll_client.c)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE hst::hst)
endforeach()
