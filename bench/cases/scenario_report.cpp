#include "bench/cases/scenario_report.h"

#include "support/errors.h"

namespace hst::bench {

ScenarioReport::ScenarioReport(const std::string& scenario, const RunOptions& options) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  ChildProcess process(
      {.arguments = {options.hst_program, "run",
                     directory.write_file("scenario.toml", scenario + "\n[node]\n" + options.node_settings),
                     "--json", "--seed", std::to_string(options.seed), "--output-directory", path / "output"},
       .output_path = path / "stdout",
       .error_path = path / "stderr"});
  process.wait_for_exit(options.duration + std::chrono::minutes{10});
  json_ = nlohmann::json::parse(read_file(path / "stdout"), nullptr, /*allow_exceptions=*/false);
  if (json_.is_discarded() || get_number("/violation_count") > 0 || get_number("/orders/lost") > 0)
    throw std::runtime_error("hst run failed:\n" + read_file(path / "stderr") + read_file(path / "stdout"));
  print_failures();
}

double ScenarioReport::get_number(const std::string& pointer) const {
  const nlohmann::json& value = json_.at(nlohmann::json::json_pointer(pointer));
  return value.is_null() ? kInfinity : value.get<double>();
}

// The report is deleted with its directory, so this is the only record of why a run is invalid.
void ScenarioReport::print_failures() const {
  for (const nlohmann::json& error : json_.at("errors"))
    fmt::print(stderr, "hst run: error: {}\n", error.get<std::string>());
  for (const nlohmann::json& expectation : json_.at("expectations")) {
    if (!expectation.at("passed").get<bool>())
      fmt::print(stderr, "hst run: failed expectation: {}\n", expectation.dump());
  }
}

}  // namespace hst::bench
