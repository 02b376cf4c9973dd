hst_add_test(io_test hst_io hst_test_support)
target_link_options(io_test PRIVATE LINKER:--wrap=sendmmsg)
