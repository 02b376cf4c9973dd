#pragma once

#include "hst/control.h"

namespace hst {

struct GatewayLoad {
  std::string name;
  double weight = 1;
  double order_rate = 0;
  std::vector<AccountLoad> accounts;  // Those that may move. Their rates are part of `order_rate`.
  Duration order_delay{};
  bool is_warm = false;  // The controller's mark.
};

struct AccountMove {
  AccountLoad load;
  std::string source;
  std::string target;
};

// Plans few moves that bring each gateway's order rate per weight to at most (1 + `tolerance`) times the
// mean, as far as whole accounts allow. An account moves at most once, and no move raises the highest load.
// By the controller's DelayLimits, a gateway without room gets no account, and a slow one counts with a lower
// weight.
std::vector<AccountMove> plan_load_leveling(std::vector<GatewayLoad> gateways, double tolerance);

}  // namespace hst
