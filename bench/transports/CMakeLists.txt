find_package(PkgConfig REQUIRED)
pkg_check_modules(ENET REQUIRED IMPORTED_TARGET GLOBAL libenet)

hst_add_module(hst_bench_transports hst::hst hst_cluster hst_support hst_crypto hst_venue absl::flat_hash_map
               OpenSSL::SSL PkgConfig::ENET ngtcp2 ngtcp2_crypto_gnutls gnutls)
