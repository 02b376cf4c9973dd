#pragma once

#include "support/command.h"

namespace hst {

Command make_up_command();

}  // namespace hst
