#pragma once

#include "hst/runtime.h"
#include "support/command.h"

namespace hst {

// run_server() as the subcommand `name` of the hst program.
Command make_node_command(const std::string& name, const ApplicationFactory& factory);

}  // namespace hst
