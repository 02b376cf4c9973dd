# libhst-server, which uses only the public API of libhst. A new dependency must also be added to
# packaging/hst-config.cmake.
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED GLOBAL)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED GLOBAL)
find_package(tomlplusplus REQUIRED GLOBAL)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

set(layer_objects "")
hst_add_layer(support hst::hst absl::strings fmt::fmt nlohmann_json::nlohmann_json)
target_link_libraries(hst_support PRIVATE CLI11::CLI11 spdlog::spdlog tomlplusplus::tomlplusplus)
target_compile_definitions(hst_support PRIVATE HST_VERSION="${PROJECT_VERSION}")
hst_add_layer(server hst_support absl::btree absl::flat_hash_map absl::inlined_vector)
hst_add_layer(cluster hst_server)
target_link_libraries(hst_cluster PRIVATE OpenSSL::Crypto PkgConfig::httplib)
