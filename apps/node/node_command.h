#pragma once

#include "apps/common/command.h"

namespace hst {

Command make_node_command();

}  // namespace hst
