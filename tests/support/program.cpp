#include "tests/support/program.h"

#include <csignal>

#include "support/files.h"

namespace hst {

std::vector<std::string> prepend_arguments(std::initializer_list<std::string> prefix,
                                           std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), prefix);
  return arguments;
}

RunningProgram::RunningProgram(std::vector<std::string> arguments, std::string_view input,
                               const std::string& executable)
    : process_({.arguments = prepend_arguments({executable}, std::move(arguments)),
                .input_path = directory_.write_file("stdin", input),
                .output_path = directory_.get_path() / "stdout",
                .error_path = directory_.get_path() / "stderr"}) {}

std::string RunningProgram::read_output() const { return read_file(directory_.get_path() / "stdout"); }

std::string RunningProgram::read_errors() const { return read_file(directory_.get_path() / "stderr"); }

ProgramResult RunningProgram::wait_for_result(Duration timeout) {
  return {process_.wait_for_exit(timeout).value_or(-1), read_output(), read_errors()};
}

ProgramResult run_program(std::vector<std::string> arguments, std::string_view input) {
  return RunningProgram{std::move(arguments), input}.wait_for_result();
}

LocalCluster::LocalCluster(std::vector<std::string> options)
    : program_(prepend_arguments({"up", "--directory", directory_.get_path()}, std::move(options))) {
  const auto is_ready = [this] { return program_.read_output() == "ready\n"; };
  if (!wait_until([&] { return is_ready() || program_.get_process().poll_exit(); }) || !is_ready()) {
    throw Error(ErrorKind::kSystem, "hst up did not become ready: " + program_.read_errors());
  }
}

LocalCluster::~LocalCluster() {
  program_.get_process().send_signal(SIGINT);
  program_.get_process().wait_for_exit(kTestTimeout);
}

ProgramResult LocalCluster::run_command(std::vector<std::string> arguments, std::string_view input) const {
  arguments.insert(arguments.begin() + 1, {"--cluster", get_cluster_file()});
  return run_program(std::move(arguments), input);
}

}  // namespace hst
