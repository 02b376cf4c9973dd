# find_package(hst) defines hst::shared and its alias hst::hst, which need no other development package.
# find_package(hst COMPONENTS static) also defines hst::static.
include(${CMAKE_CURRENT_LIST_DIR}/hst-shared-targets.cmake)
if(NOT TARGET hst::hst)
  add_library(hst::hst ALIAS hst::shared)
endif()

if(static IN_LIST hst_FIND_COMPONENTS)
  include(CMakeFindDependencyMacro)
  find_dependency(absl)
  find_dependency(fmt)
  find_dependency(OpenSSL 3)
  find_dependency(Threads)
  include(${CMAKE_CURRENT_LIST_DIR}/hst-static-targets.cmake)
endif()
