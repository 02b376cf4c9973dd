find_package(absl REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(OpenSSL 3 REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)

# hst_add_layer(DIRECTORY DEPENDENCY...): the static library hst_DIRECTORY.
function(hst_add_layer directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp ${directory}/*.h)
  add_library(hst_${directory} STATIC ${sources} ${PROJECT_SOURCE_DIR}/include/hst/types.h)
  set_target_properties(hst_${directory} PROPERTIES LINKER_LANGUAGE CXX POSITION_INDEPENDENT_CODE ON)
  target_compile_options(hst_${directory} PRIVATE -fno-semantic-interposition)
  target_include_directories(hst_${directory} PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(hst_${directory} PUBLIC ${ARGN})
endfunction()

hst_add_layer(base fmt::fmt absl::btree absl::flat_hash_map absl::inlined_vector)
hst_add_layer(wire hst_base)
hst_add_layer(crypto hst_base OpenSSL::SSL)
hst_add_layer(stream hst_wire)
hst_add_layer(handoff hst_stream)
hst_add_layer(endpoint hst_handoff hst_crypto)
hst_add_layer(io hst_endpoint Threads::Threads)
hst_add_layer(storage hst_base Threads::Threads)

# The public API. Programs that link it cannot include the headers under src/.
add_library(hst INTERFACE)
add_library(hst::hst ALIAS hst)
target_include_directories(hst INTERFACE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(hst INTERFACE $<LINK_ONLY:hst_io> $<LINK_ONLY:hst_storage>)
