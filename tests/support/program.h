// Runs the hst program. Link hst_program_support, which also builds the program.
#pragma once

#include <string>
#include <vector>

#include "support/child_process.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {

std::vector<std::string> prepend_arguments(std::initializer_list<std::string> prefix,
                                           std::vector<std::string> arguments);

struct ProgramResult {
  int exit_status = -1;  // -1 if the timeout expired.
  std::string output;
  std::string errors;
};

// `EXECUTABLE ARGUMENTS` in the background, with `input` as its stdin. Destruction kills it.
class RunningProgram {
 public:
  explicit RunningProgram(std::vector<std::string> arguments, std::string_view input = {},
                          const std::string& executable = HST_PROGRAM_PATH);

  ChildProcess& get_process() { return process_; }
  std::string read_output() const;
  std::string read_errors() const;
  ProgramResult wait_for_result(Duration timeout = kTestTimeout);

 private:
  TemporaryDirectory directory_;
  ChildProcess process_;
};

ProgramResult run_program(std::vector<std::string> arguments, std::string_view input = {});

// `hst up OPTIONS` in a temporary directory. The constructor waits for "ready", or throws Error.
class LocalCluster {
 public:
  explicit LocalCluster(std::vector<std::string> options = {});
  ~LocalCluster();

  const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  std::string get_cluster_file() const { return get_directory() / "cluster.toml"; }
  RunningProgram& get_program() { return program_; }
  // Runs `hst ARGUMENTS --cluster FILE`.
  ProgramResult run_command(std::vector<std::string> arguments, std::string_view input = {}) const;

 private:
  TemporaryDirectory directory_;
  RunningProgram program_;
};

}  // namespace hst
