# With the prefix /usr or ~/.local, Wireshark loads this directory by itself.
install(DIRECTORY ./ DESTINATION ${CMAKE_INSTALL_LIBDIR}/wireshark/plugins/hst FILES_MATCHING PATTERN "*.lua")
