# find_package(hst) defines hst::shared, its alias hst::hst, and hst::server if that is installed. They need no
# other development package. find_package(hst COMPONENTS server) fails without hst::server.
# find_package(hst COMPONENTS static) also defines hst::static.
include(${CMAKE_CURRENT_LIST_DIR}/hst-shared-targets.cmake)
if(NOT TARGET hst::hst)
  add_library(hst::hst ALIAS hst::shared)
endif()

include(${CMAKE_CURRENT_LIST_DIR}/hst-server-targets.cmake OPTIONAL)
if(server IN_LIST hst_FIND_COMPONENTS AND NOT TARGET hst::server)
  set(hst_FOUND FALSE)
  set(hst_NOT_FOUND_MESSAGE "hst::server is not installed, because HST was built with HST_BUILD_PROGRAM=OFF")
endif()

if(static IN_LIST hst_FIND_COMPONENTS)
  include(CMakeFindDependencyMacro)
  find_dependency(absl)
  find_dependency(fmt)
  find_dependency(OpenSSL 3)
  find_dependency(Threads)
  include(${CMAKE_CURRENT_LIST_DIR}/hst-static-targets.cmake)
endif()
