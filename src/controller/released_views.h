#pragma once

#include "controller/publisher.h"

namespace hst::controller {

// Collects what the nodes have read from the files of a release without a controller. Most nodes have the
// same entries, so it asks only one node for each digest.
class ReleasedViews {
 public:
  // Returns whether the view of `link` is present. If not, one link with that digest has been asked for it.
  bool request_view(ClientLink& link);
  // Throws Error unless `view` has the digest of the link's subscription.
  void add_view(const ClientLink& link, ImportedEntries view);
  // Call it before a link's subscription ends.
  void cancel_request(const ClientLink& link);
  // Requires that request_view() has returned true for `subscription`.
  const ImportedEntries& get_view(const Subscribe& subscription) const {
    return views_.at(subscription.released_digest);
  }

 private:
  std::map<std::uint64_t, ImportedEntries> views_{{0, {}}};
  std::map<std::uint64_t, ConnectionHandle> requests_;
};

}  // namespace hst::controller
