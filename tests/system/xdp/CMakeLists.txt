hst_add_test(xdp_test hst_cluster hst_program_support hst_xdp)
target_link_options(xdp_test PRIVATE LINKER:--wrap=send)
