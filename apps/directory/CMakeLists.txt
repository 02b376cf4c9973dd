find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

hst_add_module(hst_directory hst_cluster)
target_link_libraries(hst_directory PRIVATE PkgConfig::httplib)
