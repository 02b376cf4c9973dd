# Builds against an installed HST. See docs/guides/exchange.md.
cmake_minimum_required(VERSION 3.25)
project(hst_exchange LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(hst REQUIRED COMPONENTS server)
endif()
find_package(fmt REQUIRED)

add_library(exchange_matching STATIC order.cpp order_book.cpp)
target_link_libraries(exchange_matching PUBLIC fmt::fmt hst::server)

add_executable(exchange_gateway gateway.cpp)
target_link_libraries(exchange_gateway PRIVATE exchange_matching)
add_executable(exchange_engine engine.cpp)
target_link_libraries(exchange_engine PRIVATE exchange_matching)
add_executable(exchange_trader trader.cpp)
target_link_libraries(exchange_trader PRIVATE fmt::fmt hst::hst)
