#pragma once

#include "support/command.h"

namespace hst {

Command make_node_command();

}  // namespace hst
