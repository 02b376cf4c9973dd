hst_add_test(wireshark_test hst_simulator hst_runtime hst_program_support)
target_sources(wireshark_test PRIVATE ../../simulation/testbed.cpp)
target_compile_definitions(wireshark_test PRIVATE DISSECTOR_PATH="${PROJECT_SOURCE_DIR}/wireshark/hst.lua")
