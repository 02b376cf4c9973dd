#pragma once

#include <vector>

#include "support/command.h"

namespace hst {

// The subcommands of `hst`, in the order of --help.
std::vector<Command> make_commands();

}  // namespace hst
