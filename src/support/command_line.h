#pragma once

#include <vector>

#include "support/command.h"

namespace hst {

// Parses the arguments, runs the command that they select and returns the exit status.
int run_command_line(const std::vector<Command>& commands, int argument_count, char** arguments);

}  // namespace hst
