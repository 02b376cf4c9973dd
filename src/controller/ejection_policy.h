// Which slow gateways lose their connections by a fence, and when they serve again.
#pragma once

#include "controller/gateway_history.h"

namespace hst::controller {

// An ejection is the last step, for a gateway that the handoffs of plan_moves() have not relieved.
std::vector<SetEjection> plan_ejections(const GatewaySurvey& survey);

}  // namespace hst::controller
