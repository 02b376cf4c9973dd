#pragma once

#include "support/command.h"

namespace hst {

Command make_proxy_command();

}  // namespace hst
