find_package(nlohmann_json REQUIRED)

hst_add_module(hst_node_results hst::hst fmt::fmt nlohmann_json::nlohmann_json)
