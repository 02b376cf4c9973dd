# With the prefix /usr, this is the directory from which Debian's Wireshark loads Lua plugins.
install(DIRECTORY ./ DESTINATION lib/${CMAKE_LIBRARY_ARCHITECTURE}/wireshark/plugins/hst
        FILES_MATCHING PATTERN "*.lua")
