#pragma once

#include "support/command.h"

namespace hst {

// The whole of main(): parses the arguments, runs `program` or the subcommand that they select, prints an
// exception and returns the exit status.
int run_command_line(const Command& program, int argument_count, const char* const* arguments);

std::string_view get_program_version();

}  // namespace hst
