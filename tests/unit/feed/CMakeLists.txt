hst_add_test(feed_test hst_feed hst_sim_disk)
