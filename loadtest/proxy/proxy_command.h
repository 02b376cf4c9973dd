#pragma once

#include "apps/common/command.h"

namespace hst {

Command make_proxy_command();

}  // namespace hst
