hst_add_test(crypto_test hst_crypto)
