hst_add_module(hst_venue hst::hst absl::strings fmt::fmt OpenSSL::Crypto)
