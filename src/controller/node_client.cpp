#include "controller/node_client.h"

#include "controller/record_kinds.h"
#include "controller/span_records.h"

namespace hst::controller {
namespace {

// A controller does not answer a request that it refuses, and the cause may end.
constexpr Duration kRequestRepeatInterval = std::chrono::seconds{1};

RecordMap select_private_records(const RecordMap& records) {
  RecordMap selection;
  for (const auto& entry : records) {
    if (find_private_kind(entry.first) != nullptr) selection.insert(selection.end(), entry);
  }
  return selection;
}

}  // namespace

NodeClient::NodeClient(NodeClientConfig config, Endpoint& endpoint, MetadataStore& store,
                       server::TimerQueue& timers)
    : name_(std::move(config.name)),
      wake_callback_(std::move(config.wake_callback)),
      timers_(timers),
      saved_view_{select_private_records(config.saved.view.records), config.saved.view.version},
      saver_({config.saved.head,
              [this, callback = std::move(config.apply_callback)](const RecordMap& changes,
                                                                  const Version& version) {
                applied_version_ = version;
                for (const RecordListener& listener : apply_listeners_) listener(changes);
                return callback(changes);
              },
              [this](const ConfirmVersion& confirmation) { client_.send_message(confirmation); },
              std::bind_front(&NodeClient::handle_save, this)},
             store, timers),
      client_({.controllers = std::move(config.controllers),
               .subscription = {.process = {name_, std::move(config.saved.incarnations),
                                            std::move(config.program_version)}},
               .view = std::move(config.saved.view),
               .update_callback = std::bind_front(&NodeClient::handle_update, this),
               .released_view = std::move(config.released_view),
               .lookup_callback =
                   [this](const RecordMap& records) {
                     for (const RecordListener& listener : lookup_listeners_) listener(records);
                   }},
              endpoint, timers) {}

void NodeClient::handle_update(RecordMap changes) {
  for (const RecordListener& listener : update_listeners_) listener(changes);
  saver_.add_update(std::move(changes), client_.get_view().version, client_.get_view().version_tag);
  if (std::exchange(subscription_id_, client_.get_subscription_id()) != client_.get_subscription_id())
    send_requests();
}

void NodeClient::handle_save(const RecordMap& changes, const Version& version) {
  const RecordMap records = select_private_records(changes);
  apply_record_changes(saved_view_.records, records);
  saved_view_.version = version;
  is_saved_view_fresh_ = true;
  for (const RecordListener& listener : save_listeners_) listener(records);
}

void NodeClient::submit_request(const std::string& key, Request request) {
  if (requests_.empty()) repeat_timer_.set_timeout(kRequestRepeatInterval);
  client_.send_message(SubmitRequest{requests_[key] = std::move(request)});
  wake_driver();
}

const Request* NodeClient::find_request(const std::string& key) const {
  const auto entry = requests_.find(key);
  return entry == requests_.end() ? nullptr : &entry->second;
}

void NodeClient::send_requests() {
  if (requests_.empty() || !client_.is_subscribed()) return;
  for (const auto& [key, request] : requests_) client_.send_message(SubmitRequest{request});
  repeat_timer_.set_timeout(kRequestRepeatInterval);
}

}  // namespace hst::controller
