hst_add_test(crypto_test hst_crypto)

# Also tests the cipher of other processors. The linker prefers its definitions to those in hst_crypto.
add_executable(openssl_cipher_test packet_protection_test.cpp ${PROJECT_SOURCE_DIR}/src/crypto/aes_gcm/openssl_evp.cpp)
target_link_libraries(openssl_cipher_test PRIVATE hst_crypto GTest::gmock_main)
add_test(NAME openssl_cipher_test COMMAND openssl_cipher_test)
