#pragma once

#include "support/command.h"

namespace hst::terminals {

Command make_terminals_command();

}  // namespace hst::terminals
