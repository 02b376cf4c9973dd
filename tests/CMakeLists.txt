# Filled by scripts/unpack-servers.sh.
set(HST_SERVER_DIRECTORY ${PROJECT_SOURCE_DIR}/build/servers/usr/bin)
# Without it, RapidCheck chooses a new seed in each run.
set(HST_RAPIDCHECK_ENVIRONMENT RC_PARAMS=seed=1)

hst_add_subdirectories()
