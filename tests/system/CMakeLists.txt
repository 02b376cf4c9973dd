hst_add_subdirectories()
