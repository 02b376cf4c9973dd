#pragma once

#include "support/command.h"

namespace hst {

Command make_controller_command();

}  // namespace hst
