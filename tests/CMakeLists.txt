# Filled by scripts/unpack-servers.sh.
set(HST_SERVER_DIRECTORY ${PROJECT_SOURCE_DIR}/build/servers/usr/bin)

hst_add_subdirectories()
