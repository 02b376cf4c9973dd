add_subdirectory(${PROJECT_SOURCE_DIR}/examples/fix_gateway ${PROJECT_BINARY_DIR}/examples/fix_gateway)

find_path(QUICKFIX_INCLUDE_DIRECTORY quickfix/FixFields.h REQUIRED)
hst_add_test(fix_test fix_session hst_example_support)
target_compile_definitions(fix_test PRIVATE
                           QUICKFIX_INCLUDE_DIRECTORY="${QUICKFIX_INCLUDE_DIRECTORY}"
                           FIX_GATEWAY_PATH="$<TARGET_FILE:fix_gateway>"
                           FIX_INITIATOR_PATH="$<TARGET_FILE:fix_initiator>"
                           FIX_EXAMPLE_DIRECTORY="${hst_fix_gateway_SOURCE_DIR}")
add_dependencies(fix_test fix_gateway fix_initiator)
