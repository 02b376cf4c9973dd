find_package(absl REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(OpenSSL 3 REQUIRED GLOBAL)
find_package(Threads REQUIRED GLOBAL)
find_library(HST_ISAL_LIBRARY isal REQUIRED)

set(layer_objects "")

# hst_add_layer(DIRECTORY DEPENDENCY...): the static library hst_DIRECTORY. Appends to layer_objects.
function(hst_add_layer directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp ${directory}/*.h)
  add_library(hst_${directory} STATIC ${sources} ${PROJECT_SOURCE_DIR}/include/hst/types.h)
  set_target_properties(hst_${directory} PROPERTIES LINKER_LANGUAGE CXX POSITION_INDEPENDENT_CODE ON
                        HST_LAYER_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/${directory})
  target_compile_options(hst_${directory} PRIVATE -fno-semantic-interposition)
  target_include_directories(hst_${directory} PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(hst_${directory} PUBLIC ${ARGN})
  set(layer_objects ${layer_objects} $<TARGET_OBJECTS:hst_${directory}> PARENT_SCOPE)
endfunction()

hst_add_layer(base fmt::fmt absl::btree absl::flat_hash_map absl::inlined_vector)
hst_add_layer(wire hst_base)
hst_add_layer(crypto hst_base OpenSSL::SSL)
hst_add_layer(loss_recovery hst_wire ${HST_ISAL_LIBRARY})
hst_add_layer(stream hst_loss_recovery)
hst_add_layer(handoff hst_stream)
hst_add_layer(connection hst_handoff hst_crypto)
hst_add_layer(peer hst_connection)
hst_add_layer(endpoint hst_peer)
hst_add_layer(client hst_endpoint)
hst_add_layer(io hst_client Threads::Threads)
hst_add_layer(storage hst_wire absl::strings Threads::Threads)
file(GLOB storage_sources CONFIGURE_DEPENDS storage/*/*)
target_sources(hst_storage PRIVATE ${storage_sources})
hst_add_layer(log_repair hst_storage)
hst_add_layer(consensus hst_storage hst_crypto)
hst_add_layer(ownership hst_consensus)
hst_add_layer(log_group hst_ownership hst_log_repair)
hst_add_layer(accounts hst_log_group)
hst_add_layer(replication hst_accounts)
hst_add_layer(feed hst_endpoint hst_replication)
hst_add_layer(c_api hst_io hst_storage)

# libhst.a and libhst.so consist of the same objects. Programs that link them cannot include the headers under
# src/. A new dependency must also be added to packaging/hst.pc.in and packaging/hst-config.cmake.
add_library(hst_static STATIC ${layer_objects})
add_library(hst_shared SHARED EXCLUDE_FROM_ALL ${layer_objects})
# The C ABI is still that of version 1, so this library serves the Python package and programs that were linked
# against that version. It omits the C++ symbols, whose types have changed.
add_library(hst_c_shared SHARED EXCLUDE_FROM_ALL ${layer_objects})
add_dependencies(hst_shared hst_c_shared)
foreach(linkage static shared c_shared)
  add_library(hst::${linkage} ALIAS hst_${linkage})
  set_target_properties(hst_${linkage} PROPERTIES OUTPUT_NAME hst LINKER_LANGUAGE CXX)
  target_compile_features(hst_${linkage} INTERFACE cxx_std_20)
  target_include_directories(hst_${linkage} INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_libraries(hst_${linkage} PRIVATE absl::btree absl::flat_hash_map absl::inlined_vector absl::strings
                                               fmt::fmt OpenSSL::SSL Threads::Threads ${HST_ISAL_LIBRARY})
endforeach()
set_target_properties(hst_shared PROPERTIES SOVERSION 3)
target_link_options(hst_shared PRIVATE LINKER:--as-needed
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)
set_target_properties(hst_c_shared PROPERTIES SUFFIX .so.1)
target_link_options(hst_c_shared PRIVATE LINKER:--as-needed
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exported_c_symbols.map)
add_library(hst::hst ALIAS hst_static)

# ipsec-mb protects a packet in a third of OpenSSL's time (journal/packet-cipher.md), but exists only for x86-64.
string(COMPARE EQUAL "${CMAKE_SYSTEM_PROCESSOR}" x86_64 is_x86_64)
option(HST_USE_IPSEC_MB "Protect packets with ipsec-mb instead of OpenSSL" ${is_x86_64})
target_sources(hst_crypto PRIVATE crypto/aes_gcm/openssl_evp.cpp)
set_source_files_properties(crypto/aes_gcm/ipsec_mb.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(HST_USE_IPSEC_MB)
  find_library(HST_IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_sources(hst_crypto PRIVATE crypto/aes_gcm/ipsec_mb.cpp)
  target_compile_definitions(hst_crypto PRIVATE HST_USE_IPSEC_MB)
  foreach(target hst_crypto hst_static hst_shared hst_c_shared)
    target_link_libraries(${target} PRIVATE ${HST_IPSEC_MB_LIBRARY})
  endforeach()
endif()

if(HST_BUILD_PROGRAM)
  include(server_library.cmake)
endif()
