#pragma once

#include "apps/node/mover.h"
#include "apps/node/recorder.h"
#include "apps/node/role.h"

namespace hst::node {

// Verifies each logon and hands the connection to a gateway. The bytes after the logon stay unread.
class Admission final : public Role {
 public:
  // `token_keys` must outlive this object, and may change between calls.
  Admission(const Context& context, Recorder& recorder, Mover& mover, const std::vector<Secret>& token_keys)
      : context_(context), recorder_(recorder), mover_(mover), token_keys_(token_keys) {}

  void start_session(Session& session) override;
  void serve_session(Session& session) override;
  void pause_reading(TimePoint end_time) override { pause_end_time_ = std::max(pause_end_time_, end_time); }

 private:
  void set_timer(Session& session, TimePoint deadline, void (Admission::*handler)(Session&));
  void handle_logon_timeout(Session& session);
  void handle_logon(Session& session, const venue::LogonRequest& request, std::size_t message_size);

  Context context_;
  Recorder& recorder_;
  Mover& mover_;
  const std::vector<Secret>& token_keys_;
  TimePoint pause_end_time_;
};

}  // namespace hst::node
