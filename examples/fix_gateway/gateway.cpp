#include "gateway.h"

#include <fmt/core.h>

namespace fix {
namespace {

// The venue's logon reply, for which `hst connect` waits before it carries FIX (docs/venue-protocol.md).
constexpr std::array<std::uint8_t, 24> kVenueLogonReply{/*size=*/24,   0, 0,         0,
                                                        /*version=*/1, 0, /*type=*/2};

// An admission node's application state starts with format version 1, the account's size and the account.
std::optional<std::string> parse_admitted_account(std::string_view state) {
  if (state.size() < 2 || state[0] != 1) return std::nullopt;
  return std::string{state.substr(2, state[1])};
}

}  // namespace

Gateway::Gateway(hst::EventLoop& loop, GatewayConfig config)
    : loop_(loop),
      config_(std::move(config)),
      log_(config_.log_directory),
      endpoint_({.credentials = config_.credentials,
                 .delivery_store = &log_,
                 .status_secret = config_.status_secret},
                hst::read_clock()),
      driver_(loop, endpoint_, {.bind_address = config_.listen_address},
              [this](const hst::Event& event) { handle_event(event); }) {
  // No acknowledgement, execution report or handoff state leaves before the orders are durable.
}

void Gateway::handle_event(const hst::Event& event) {
  const hst::ConnectionHandle handle = event.handle;
  std::visit(
      hst::Overloaded{[&](const hst::Accepted&) { endpoint_.abort(handle, "log on at an admission node"); },
                      [&](const hst::HandoffOffered&) { endpoint_.accept_handoff(handle); },
                      [&](const hst::HandoffActivated& activated) {
                        activate_session(handle, hst::to_text(activated.application_state));
                      },
                      [&](const hst::Readable&) { read_messages(handle); },
                      [&](const hst::Writable&) { read_messages(handle); },
                      [&](const hst::FreezeRequested& request) {
                        endpoint_.freeze(handle, request.epoch,
                                         hst::to_bytes(clients_.at(handle).session.encode_state()));
                      },
                      [&](const hst::Closed&) {
                        if (const auto client = clients_.extract(handle))
                          loop_.cancel_timer(client.mapped().heartbeat_timer);
                      },
                      [](const auto&) {}},  // After an aborted handoff, the session continues here unchanged.
      event.details);
}

void Gateway::activate_session(hst::ConnectionHandle handle, std::string_view application_state) {
  try {
    if (const std::optional<std::string> account = parse_admitted_account(application_state)) {
      const std::string connection_id =
          fmt::format("{:016x}", endpoint_.get_info(handle).value().id.get_value());
      clients_.emplace(handle, Client{{config_.name, *account, connection_id}});
      write_reply(handle, hst::to_text(kVenueLogonReply));
    } else {
      clients_.emplace(handle, Client{Session::decode_state(config_.name, application_state)});
      restart_heartbeat_timer(handle);
    }
  } catch (const ProtocolError& error) {
    endpoint_.abort(handle, fmt::format("the application state is invalid: {}", error.what()));
  }
}

// An incomplete message is not consumed, so it moves with the connection.
void Gateway::read_messages(hst::ConnectionHandle handle) {
  while (can_reply(handle)) {
    const auto response = clients_.at(handle).session.handle_input(hst::to_text(endpoint_.peek(handle)));
    if (!response) {
      if (!endpoint_.is_peer_finished(handle)) return;
      if (endpoint_.peek(handle).empty()) {
        endpoint_.finish(handle);
      } else {
        endpoint_.close(handle, "the stream ends inside a FIX message");
      }
      return;
    }
    consume_input(handle, *response);
    if (!response->reply.empty()) write_reply(handle, response->reply);
    if (response->is_order_accepted) endpoint_.start_handoff(handle, config_.next_gateway);
  }
  endpoint_.request_writable(handle);
}

// The log must cover every consumed byte. Only orders get a payload, because a Logon may contain a password.
void Gateway::consume_input(hst::ConnectionHandle handle, const Session::Response& response) {
  const std::size_t size = response.consumed_size;
  std::string payload;
  if (response.is_order_accepted) {
    const std::string& account = clients_.at(handle).session.get_account();
    // The format that `hst log` reads.
    payload =
        fmt::format("{:c}{}{}", account.size(), account, hst::to_text(endpoint_.peek(handle).first(size)));
  }
  endpoint_.consume(handle, size, hst::to_bytes(payload));
}

// False while the connection is frozen, so the sequence numbers never advance beyond the state that was sent.
bool Gateway::can_reply(hst::ConnectionHandle handle) const {
  return endpoint_.get_send_capacity(handle) >= Session::kMaxReplySize;
}

void Gateway::write_reply(hst::ConnectionHandle handle, std::string_view reply) {
  std::ignore = endpoint_.write(handle, hst::to_bytes(reply));
  restart_heartbeat_timer(handle);
}

void Gateway::restart_heartbeat_timer(hst::ConnectionHandle handle) {
  Client& client = clients_.at(handle);
  loop_.cancel_timer(client.heartbeat_timer);
  const std::chrono::seconds interval = client.session.get_heartbeat_interval();
  if (interval.count() == 0) return;
  client.heartbeat_timer = loop_.add_timer(loop_.get_time() + interval, [this, handle, &client] {
    if (can_reply(handle)) {
      write_reply(handle, client.session.create_heartbeat());
    } else {
      restart_heartbeat_timer(handle);
    }
  });
}

}  // namespace fix
