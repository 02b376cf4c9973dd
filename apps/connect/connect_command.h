#pragma once

#include "support/command.h"

namespace hst {

Command make_connect_command();

}  // namespace hst
