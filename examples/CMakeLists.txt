# Builds against an installed HST: cmake -S examples -B build/examples && cmake --build build/examples
cmake_minimum_required(VERSION 3.25)
project(hst_examples LANGUAGES C CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(hst REQUIRED)
endif()

