#pragma once

#include "support/command.h"

namespace hst::edge {

Command make_edge_command();

}  // namespace hst::edge
