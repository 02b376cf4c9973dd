#pragma once

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <iostream>

#include "tests/support/program.h"

namespace hst::runner {

class RunFixture : public testing::Test {
 protected:
  // A run is invalid if its terminals wait 100 ms for a core, so it precedes the concurrent tests. Without
  // CAP_SYS_NICE the priority stays as it is. A much higher priority would starve those tests.
  RunFixture() { ::setpriority(PRIO_PROCESS, 0, /*prio=*/-5); }

  std::string get_path(const std::string& name) const { return directory_.get_path() / name; }

  // The arguments of `hst run` for a scenario with this text.
  std::vector<std::string> make_arguments(const std::string& scenario,
                                          const std::string& output_name = "output") const {
    return {"run", directory_.write_file("test.toml", scenario), "--output-directory", get_path(output_name)};
  }

  // The scenario's [expect] table holds the assertions.
  ProgramResult expect_pass(const std::string& scenario) const {
    ProgramResult result = RunningProgram(make_arguments(scenario)).wait_for_result();
    EXPECT_EQ(result.exit_status, 0) << result.errors;
    std::cout << result.output;  // After a pass, it shows the margin of each expectation.
    return result;
  }

  TemporaryDirectory directory_;
};

}  // namespace hst::runner
