// Which gateways are warm, and how much load they give away. docs/operations/operations.md has the rules.
#pragma once

#include "controller/gateway_history.h"

namespace hst::controller {

struct LoadMoves {
  std::vector<SetWarmMark> marks;
  std::map<std::string, ShedLoad> shed_requests;  // By gateway name.
};

// Marks the gateways whose orders wait much longer than the others', and asks them to move their busiest
// accounts. A mark is one record, however many accounts move, and only keeps connections from arriving.
LoadMoves plan_moves(const GatewaySurvey& survey);

// Call it when the requests of `moves` have been sent. A further request needs new reports.
void note_shed_requests(const LoadMoves& moves, TimePoint now, GatewayHistories& histories);

}  // namespace hst::controller
