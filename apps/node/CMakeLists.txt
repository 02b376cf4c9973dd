find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

hst_add_module(hst_node hst_cluster hst_cluster hst_node_results hst_venue PkgConfig::httplib
               PkgConfig::prometheus)
