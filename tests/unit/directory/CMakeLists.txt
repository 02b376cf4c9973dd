hst_add_test(directory_test hst_cluster hst_test_support
             PROPERTIES ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${HST_SERVER_DIRECTORY})
