#include "apps/cli/commands.h"
#include "support/command_line.h"

int main(int argument_count, char** arguments) {
  const hst::Command program{
      .name = "hst",
      .summary = "Runs and operates an order-entry venue on the Handoff Stream Transport.",
      .details = "Exit status: 0 success, 1 failure or violated expectation, 2 invalid arguments or file.",
      .subcommands = hst::make_commands()};
  return hst::run_command_line(program, argument_count, arguments);
}
