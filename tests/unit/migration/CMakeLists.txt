hst_add_test(migration_test hst_migration hst_cluster hst_test_support
             PROPERTIES ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${HST_SERVER_DIRECTORY})
target_compile_definitions(migration_test PRIVATE HST_FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/fixtures")
