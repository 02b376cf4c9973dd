// Checks that the `logs/` records cover every copy of a log. The rules are those of model/log_records.
#pragma once

#include <set>

#include "controller/node_client.h"
#include "hst/replicated_log.h"

namespace hst::sim {

// Every method throws Violation.
class RecordChecker {
 public:
  // Call it with the changes that the node `name` has saved.
  void observe_saved_records(const std::string& name, const controller::RecordMap& changes);
  // Call it when a process's `copies` differ from those after its previous step. `view` is on its disk.
  void check_copies(const std::string& name, const controller::View& view,
                    const std::vector<LogCopy>& previous_copies, const std::vector<LogCopy>& copies);
  // `store` is from a verified term, and has committed.
  void check_verified_store(const controller::View& store) const;

 private:
  struct GenerationHistory {
    std::vector<std::string> voter_names;
    bool is_established = false;
    // The nodes that have saved a proposal for the next generation, by its voters.
    std::map<std::vector<std::string>, std::set<std::string>> proposal_holders;
    std::vector<std::string> proposed_names;  // Of the proposal or withdrawal with the highest saved rank.
    LogRank proposal_rank;
  };
  struct LogHistory {
    std::map<std::uint64_t, GenerationHistory> generations;
    std::uint64_t last_generation = 0;  // That a node has held.
  };

  void check_new_generation(const LogCopy& copy, LogHistory& history);

  std::map<Incarnation, LogHistory> logs_;
  std::set<Incarnation> unfinished_logs_;  // Those with an established generation.
};

}  // namespace hst::sim
