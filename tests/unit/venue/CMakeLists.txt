hst_add_test(venue_test hst_venue)
