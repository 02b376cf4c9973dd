hst_add_test(crypto_test hst_crypto)

# Repeats the cipher's tests on a processor that ipsec-mb does not support.
add_executable(openssl_cipher_test packet_protection_test.cpp mocks/processor_without_aes.cpp)
target_link_libraries(openssl_cipher_test PRIVATE hst_crypto GTest::gmock_main)
add_test(NAME openssl_cipher_test COMMAND openssl_cipher_test)
