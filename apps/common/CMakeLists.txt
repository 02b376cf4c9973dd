find_package(nlohmann_json REQUIRED GLOBAL)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)

hst_add_module(hst_common hst::hst absl::strings fmt::fmt nlohmann_json::nlohmann_json)
target_link_libraries(hst_common PRIVATE spdlog::spdlog tomlplusplus::tomlplusplus)
