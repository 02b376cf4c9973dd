#pragma once

#include "support/command.h"

namespace hst {

Command make_init_command();

}  // namespace hst
