# Install rules and the Debian package.
include(CMakePackageConfigHelpers)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/hst)
foreach(linkage shared static)
  set_target_properties(hst_${linkage} PROPERTIES EXPORT_NAME ${linkage} EXCLUDE_FROM_ALL OFF)
  install(TARGETS hst_${linkage} EXPORT hst-${linkage}-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
  install(EXPORT hst-${linkage}-targets NAMESPACE hst:: DESTINATION ${config_directory})
endforeach()
set_target_properties(hst_c_shared PROPERTIES EXCLUDE_FROM_ALL OFF)
install(TARGETS hst_c_shared)
install(DIRECTORY ../include/hst TYPE INCLUDE)
write_basic_package_version_file(hst-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES hst-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/hst-config-version.cmake
        DESTINATION ${config_directory})

# The paths in hst.pc are relative to that file, because the prefix can change at install time.
file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
if(HST_USE_IPSEC_MB)
  set(cipher_library -lIPSec_MB)
endif()
configure_file(hst.pc.in hst.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/hst.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(DIRECTORY ../python/hst DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ../docs ../examples TYPE DOC PATTERN __pycache__ EXCLUDE)
install(FILES ../LICENSE TYPE DOC RENAME copyright)

if(NOT HST_BUILD_PROGRAM)
  return()
endif()

set_target_properties(hst_server_shared PROPERTIES EXPORT_NAME server EXCLUDE_FROM_ALL OFF)
install(TARGETS hst_server_shared EXPORT hst-server-targets)
install(EXPORT hst-server-targets NAMESPACE hst:: DESTINATION ${config_directory})
configure_file(hst-server.pc.in hst-server.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/hst-server.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(TARGETS hst_program)
install(FILES hst-controller@.service hst-edge@.service hst-node@.service DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME hst.conf)
install(FILES cluster.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/hst)
install(DIRECTORY ../scenarios monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/hst)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "HST maintainers" CACHE STRING "The Maintainer field of the Debian package")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "A reliable byte stream over UDP whose server end moves between machines.
Contains the hst program, and the library with its C++, C and Python APIs.")
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd-standalone-sysusers | systemd-sysusers, lua-luaossl")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, python3 (>= 3.11), wireshark | tshark")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm triggers)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)
include(CPack)
