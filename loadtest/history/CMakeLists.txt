find_package(PkgConfig REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

hst_add_module(hst_history absl::btree hst_support hst_venue)
target_link_libraries(hst_history PRIVATE PkgConfig::zstd)
