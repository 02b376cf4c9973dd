#include "hst/feed_service.h"

#include "feed/consumer_file.h"
#include "feed/feed_session.h"

namespace hst {
namespace {

bool consume_preface(Endpoint& endpoint, ConnectionHandle handle) {
  const ByteView input = endpoint.peek(handle);
  return !input.empty() && input.front() == feed::kPreface &&
         endpoint.get_info(handle)->consumed_offset == StreamOffset{} &&
         endpoint.consume(handle, 1) == Status::kOk;
}

}  // namespace

// The sessions are destroyed before the table, which they use.
struct FeedService::Sessions : feed::ConsumerTable, std::map<ConnectionHandle, feed::FeedSession> {
  explicit Sessions(LogFileSystem& file_system) : file(file_system) {
    restore_consumers(file.load_consumers());
  }

  void save_consumers() {
    if (auto consumers = take_unsaved_consumers()) file.save_consumers(*std::move(consumers));
  }

  feed::ConsumerFile file;
};

FeedService::FeedService(Endpoint& endpoint, LogSource& source)
    : endpoint_(endpoint), source_(source), sessions_(std::make_unique<Sessions>(source.file_system)) {}
FeedService::~FeedService() {
  sessions_->clear();
  sessions_->save_consumers();
}

bool FeedService::handle_event(const Event& event) {
  const bool is_readable = std::holds_alternative<Readable>(event.details);
  auto session = sessions_->find(event.handle);
  if (session == sessions_->end()) {
    if (!is_readable || !consume_preface(endpoint_, event.handle)) return false;
    session = sessions_->try_emplace(event.handle, source_, *sessions_).first;
  }
  if (is_readable) session->second.get_channel().receive_bytes(endpoint_, event.handle);
  if (std::holds_alternative<Closed>(event.details)) sessions_->erase(session);
  return !std::holds_alternative<Closed>(event.details);
}

void FeedService::serve_consumers(TimePoint now) {
  for (auto& [handle, session] : *sessions_) {
    feed::FrameChannel& channel = session.get_channel();
    // Sending makes capacity for more replies. If it leaves a remainder, Writable follows.
    for (bool has_sent_all = true; has_sent_all;) {
      if (!session.serve_requests(now)) {
        (void)endpoint_.abort(handle, {ReasonCode::kProtocolViolation, "invalid feed request"});
        break;
      }
      has_sent_all = !channel.get_output().empty();
      channel.send_bytes(endpoint_, handle);
      has_sent_all = has_sent_all && channel.get_output().empty();
    }
  }
  sessions_->save_consumers();
}

std::vector<FeedConsumerStatus> FeedService::list_consumers() const {
  return sessions_->list_consumers(source_.file_system.get_time());
}

Duration FeedService::get_retained_duration() const {
  const SystemTime time = source_.chunks.get_expired_time();
  return time == SystemTime{} ? Duration{} : feed::get_reported_age(time, source_.file_system.get_time());
}

TimePoint FeedService::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& [handle, session] : *sessions_) deadline = std::min(deadline, session.get_next_deadline());
  return deadline;
}

}  // namespace hst
