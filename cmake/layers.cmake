# All directories share their include paths, so neither the compiler nor the linker rejects the use of an inline
# function from a target that is not linked. The target hst_check_layers does. Include this file last.

# CMake would otherwise accept cycles among static libraries.
set_property(GLOBAL PROPERTY GLOBAL_DEPENDS_NO_CYCLES ON)

# Sets `result` to the directory of `target`, and then those of the targets that it links, transitively.
function(hst_list_linked_directories target result)
  set(pending ${target})
  set(visited "")
  set(directories "")
  while(pending)
    list(POP_FRONT pending current)
    if(NOT TARGET ${current} OR current IN_LIST visited)
      continue()
    endif()
    list(APPEND visited ${current})
    get_property(is_imported TARGET ${current} PROPERTY IMPORTED)
    if(is_imported)
      continue()
    endif()
    get_property(directory TARGET ${current} PROPERTY HST_LAYER_DIRECTORY)
    if(NOT directory)
      get_property(directory TARGET ${current} PROPERTY SOURCE_DIR)
    endif()
    cmake_path(RELATIVE_PATH directory BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
    list(APPEND directories ${directory})
    get_property(libraries TARGET ${current} PROPERTY LINK_LIBRARIES)
    list(APPEND pending ${libraries})
  endwhile()
  set(${result} ${directories} PARENT_SCOPE)
endfunction()

# Appends one line to `dependency_file` for each target in `source_directory` and its subdirectories.
function(hst_write_dependencies source_directory dependency_file)
  get_directory_property(targets DIRECTORY ${source_directory} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    hst_list_linked_directories(${target} directories)
    list(GET directories 0 directory)
    file(APPEND ${dependency_file} "list(APPEND dependencies_of_${directory} ${directories})\n")
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${source_directory} SUBDIRECTORIES)
  foreach(subdirectory IN LISTS subdirectories)
    hst_write_dependencies(${subdirectory} ${dependency_file})
  endforeach()
endfunction()

file(WRITE ${PROJECT_BINARY_DIR}/layer_dependencies.cmake "")
hst_write_dependencies(${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR}/layer_dependencies.cmake)
add_custom_target(hst_check_layers ALL VERBATIM
                  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}
                          -DDEPENDENCY_FILE=${PROJECT_BINARY_DIR}/layer_dependencies.cmake
                          -P ${CMAKE_CURRENT_LIST_DIR}/check_layers.cmake
                  COMMENT "Checking each #include against its target's dependencies")
