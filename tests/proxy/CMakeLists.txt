hst_add_test(proxy_test hst_proxy)
