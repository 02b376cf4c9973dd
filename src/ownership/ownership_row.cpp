#include "ownership/ownership_row.h"

namespace hst::replication {

OwnershipRow OwnershipRow::from_image(const Image& image, const std::optional<SessionRow>& session) {
  return {image.is_activated,
          image.is_fenced,
          image.end_offset,
          image.end_index,
          image.end_position,
          image.state ? std::make_unique<ResumableState>(*image.state) : nullptr,
          image.successor ? std::make_unique<Successor>(*image.successor) : nullptr,
          session ? std::make_unique<SessionRow>(*session) : nullptr};
}

OwnershipRow::Image OwnershipRow::to_image() const {
  Image image{is_activated, is_fenced, end_offset, end_index, end_position, {}, {}};
  if (state) image.state = state->to_image();
  if (successor) image.successor = *successor;
  return image;
}

}  // namespace hst::replication
