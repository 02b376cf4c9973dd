# Usage: cmake -DSOURCE_DIRECTORY=PATH -DDEPENDENCY_FILE=PATH -P check_layers.cmake
# Fails if a file includes a header from a directory that its target does not link. layers.cmake writes
# DEPENDENCY_FILE.
cmake_minimum_required(VERSION 3.25)
include(${DEPENDENCY_FILE})

# Within src/, each of these public headers belongs to the lowest layer that implements it.
set(layer_of_include/hst/endpoint.h src/connection)
set(layer_of_include/hst/credential_files.h src/io)
set(layer_of_include/hst/event_loop.h src/io)
set(layer_of_include/hst/client_driver.h src/io)
set(layer_of_include/hst/delivery_log.h src/storage)
set(layer_of_include/hst/log_file_system.h src/storage)
set(layer_of_include/hst/feed_client.h src/feed)
set(layer_of_include/hst/feed_service.h src/feed)
set(layer_of_include/hst/hst.h src/c_api)

set(server_library_layers src/support src/server src/metadata src/migration src/controller src/cluster src/xdp src/runtime
                          src/edge_runtime)
set(io_headers include/hst/credential_files.h include/hst/event_loop.h src/support/files.h)

# Both paths are relative to SOURCE_DIRECTORY.
function(check_include source header)
  string(REGEX MATCH "^[^/]+/[^/]+" source_layer ${source})
  if(NOT source MATCHES "^include/" AND NOT DEFINED dependencies_of_${source_layer})
    return()  # The build options exclude this directory.
  endif()
  string(REGEX MATCH "^[^/]+/[^/]+" header_layer ${header})
  if(source MATCHES "^src/" AND NOT source_layer IN_LIST server_library_layers AND DEFINED layer_of_${header})
    set(header_layer ${layer_of_${header}})
  endif()
  # The benchmark peers use the library's own cipher, so that it cannot decide a comparison.
  if(source MATCHES "^(apps|loadtest|bench)/" AND header MATCHES "^src/" AND NOT header_layer STREQUAL src/support
     AND NOT header MATCHES "^src/runtime/(node|controller)_command.h$" AND NOT header MATCHES "^src/edge(_runtime)?/"
     AND NOT "${source_layer} ${header_layer}" STREQUAL "bench/transports src/crypto")
    message(SEND_ERROR " ${source} includes ${header}, but may use only the public API and src/support")
  elseif(source_layer MATCHES "^src/(server|controller)$" AND header IN_LIST io_headers)
    message(SEND_ERROR " ${source} includes ${header}, but ${source_layer} is sans-I/O")
  elseif(NOT header_layer STREQUAL "include/hst" AND NOT header_layer IN_LIST dependencies_of_${source_layer})
    message(SEND_ERROR " ${source} includes ${header}, but ${source_layer} does not link ${header_layer}")
  endif()
endfunction()

set(patterns include/* src/* apps/* loadtest/* sim/* bench/*)
list(TRANSFORM patterns PREPEND ${SOURCE_DIRECTORY}/)
file(GLOB_RECURSE sources RELATIVE ${SOURCE_DIRECTORY} ${patterns})
list(FILTER sources INCLUDE REGEX "\\.(c|cpp|h)$")
set(include_pattern "^[ \t]*#[ \t]*include[ \t]*[\"<]([^\">]+)")
foreach(source IN LISTS sources)
  cmake_path(GET source PARENT_PATH parent_directory)
  file(STRINGS ${SOURCE_DIRECTORY}/${source} lines REGEX "${include_pattern}")
  list(TRANSFORM lines REPLACE "${include_pattern}.*" "\\1" OUTPUT_VARIABLE names)
  foreach(name IN LISTS names)
    foreach(header ${parent_directory}/${name} include/${name} src/${name} ${name})
      if(EXISTS ${SOURCE_DIRECTORY}/${header} AND NOT IS_DIRECTORY ${SOURCE_DIRECTORY}/${header})
        cmake_path(NORMAL_PATH header)
        check_include(${source} ${header})
      endif()
    endforeach()
  endforeach()
endforeach()
