# libhst-server, which uses only the public API of libhst.
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED GLOBAL)
find_package(SQLite3 REQUIRED GLOBAL)
find_package(tomlplusplus REQUIRED GLOBAL)
pkg_check_modules(cjose REQUIRED IMPORTED_TARGET GLOBAL cjose jansson)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
pkg_check_modules(xdp REQUIRED IMPORTED_TARGET GLOBAL libxdp libbpf)

set(layer_objects "")
hst_add_layer(support hst::hst absl::strings fmt::fmt nlohmann_json::nlohmann_json)
target_link_libraries(hst_support PRIVATE CLI11::CLI11 spdlog::spdlog tomlplusplus::tomlplusplus)
target_compile_definitions(hst_support PRIVATE HST_VERSION="${PROJECT_VERSION}")
hst_add_layer(messages hst_support absl::btree absl::flat_hash_map absl::inlined_vector)
hst_add_layer(server hst_messages)
hst_add_layer(metadata hst_support)
target_link_libraries(hst_metadata PRIVATE OpenSSL::SSL PkgConfig::httplib SQLite::SQLite3)
hst_add_layer(migration hst_metadata hst_server)
hst_add_layer(controller hst_migration)
hst_add_layer(cluster hst_controller)
# The layout of the classes in httplib.h depends on definitions that come with its target.
target_link_libraries(hst_cluster PUBLIC PkgConfig::httplib PRIVATE OpenSSL::SSL)
hst_add_layer(xdp hst_support)
target_link_libraries(hst_xdp PRIVATE PkgConfig::xdp)
hst_add_layer(runtime hst_cluster hst_xdp)
target_link_libraries(hst_runtime PUBLIC PkgConfig::cjose PRIVATE OpenSSL::Crypto PkgConfig::prometheus
                                                                  PkgConfig::uring)
add_library(hst::server ALIAS hst_runtime)

# The installed hst::server is only a shared library, because Debian ships four of its dependencies only so.
add_library(hst_server_shared SHARED EXCLUDE_FROM_ALL ${layer_objects})
set_target_properties(hst_server_shared PROPERTIES OUTPUT_NAME hst-server LINKER_LANGUAGE CXX
                      SOVERSION 3 INSTALL_RPATH $ORIGIN)
target_link_libraries(hst_server_shared PUBLIC hst_shared
                      PRIVATE absl::btree absl::flat_hash_map absl::strings fmt::fmt OpenSSL::SSL PkgConfig::cjose
                              PkgConfig::httplib PkgConfig::prometheus PkgConfig::uring PkgConfig::xdp spdlog::spdlog
                              SQLite::SQLite3 Threads::Threads tomlplusplus::tomlplusplus)
target_link_options(hst_server_shared PRIVATE LINKER:--as-needed
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.map)

# Only the hst program has these.
find_package(Boost 1.81 REQUIRED GLOBAL)
hst_add_layer(edge hst_client)
hst_add_layer(edge_runtime hst_edge hst_runtime)
target_link_libraries(hst_edge_runtime PRIVATE Boost::headers PkgConfig::prometheus)
# Beast takes longer to compile than the rest of the directory, and rarely changes.
set_source_files_properties(edge_runtime/websocket.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
