add_library(hst_test_support STATIC assertions.cpp network_namespace.cpp temporary_directory.cpp veth_pair.cpp)
target_link_libraries(hst_test_support PUBLIC hst_support)
target_include_directories(hst_test_support PUBLIC ${PROJECT_SOURCE_DIR})

add_library(hst_program_support STATIC program.cpp)
target_link_libraries(hst_program_support PUBLIC hst_test_support)
target_compile_definitions(hst_program_support PUBLIC HST_PROGRAM_PATH="$<TARGET_FILE:hst_program>")
add_dependencies(hst_program_support hst_program)

find_package(nlohmann_json REQUIRED)
add_library(hst_example_support STATIC example_cluster.cpp)
target_link_libraries(hst_example_support PUBLIC hst_cluster hst_program_support
                      PRIVATE GTest::gtest nlohmann_json::nlohmann_json)
