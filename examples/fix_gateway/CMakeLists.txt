# A project of its own, so that the other examples do not need QuickFIX. See docs/guides/fix.md.
cmake_minimum_required(VERSION 3.25)
project(hst_fix_gateway LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(hst REQUIRED COMPONENTS server)
endif()
find_package(fmt REQUIRED)
find_library(QUICKFIX_LIBRARY quickfix REQUIRED)

add_library(fix_session STATIC message.cpp message_store.cpp session.cpp)
target_link_libraries(fix_session PUBLIC fmt::fmt hst::server)

add_executable(fix_gateway gateway.cpp)
target_link_libraries(fix_gateway PRIVATE fix_session)

add_executable(fix_initiator initiator.cpp)
target_link_libraries(fix_initiator PRIVATE ${QUICKFIX_LIBRARY})
target_compile_definitions(fix_initiator PRIVATE HAVE_SSL=1)
# The headers of QuickFIX 1.15 have dynamic exception specifications, which C++17 removed.
set_target_properties(fix_initiator PROPERTIES CXX_STANDARD 14)
