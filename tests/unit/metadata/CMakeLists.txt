hst_add_test(metadata_test hst_metadata hst_test_support PkgConfig::httplib
             PROPERTIES ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${HST_SERVER_DIRECTORY})
