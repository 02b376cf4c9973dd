hst_add_test(io_test hst_io)
target_link_options(io_test PRIVATE LINKER:--wrap=sendmmsg)
