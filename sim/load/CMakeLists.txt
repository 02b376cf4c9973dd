find_package(CLI11 REQUIRED)

hst_add_module(hst_sim_load hst_simulator hst_server hst_client hst_controller)

add_executable(hst_load main.cpp)
set_target_properties(hst_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(hst_load PRIVATE CLI11::CLI11 hst_sim_load)

add_test(NAME simulator_load COMMAND hst_load venue --gateways 3 --terminals 40 --load 0.05 --seeds 1)
