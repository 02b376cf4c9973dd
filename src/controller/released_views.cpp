#include "controller/released_views.h"

#include "support/errors.h"

namespace hst::controller {

bool ReleasedViews::request_view(ClientLink& link) {
  const std::uint64_t digest = link.subscription.released_digest;
  if (views_.contains(digest)) return true;
  if (requests_.try_emplace(digest, link.channel.get_handle()).second)
    link.channel.send_message(RequestReleasedView{link.subscription.id});
  return false;
}

void ReleasedViews::add_view(const ClientLink& link, ImportedEntries view) {
  const std::uint64_t digest = link.subscription.released_digest;
  if (requests_.erase(digest) == 0) return;
  if (compute_entries_digest(view) != digest)
    throw_invalid_input("the view does not have released_digest={}", digest);
  views_[digest] = std::move(view);
}

void ReleasedViews::cancel_request(const ClientLink& link) {
  const auto request = requests_.find(link.subscription.released_digest);
  if (request != requests_.end() && request->second == link.channel.get_handle()) requests_.erase(request);
}

}  // namespace hst::controller
