#include "apps/venue/book_accounts.h"

#include "hst/state_codec.h"

namespace hst::venue {
namespace {

// The fills of this many orders use about half of a book's outbox for one trader.
constexpr std::uint64_t kMaxUnfilledOrderCount = 8192;

}  // namespace

Book::Book(ByteView state) {
  if (!state.empty()) decode_state(state, order_count_);
}

void Book::handle_message(std::string_view sender, ByteView message) {
  if (message.size() < sizeof(BookTicket) ||
      send_message(sender, message.first(sizeof(BookTicket))) != Status::kOk)
    return Account::handle_message(sender, message);
  constexpr std::array<std::uint8_t, 1> kOneOrder{1};
  apply_change(kOneOrder, 0);
  record_change(kOneOrder);
}

void Book::apply_change(ByteView change, std::uint32_t) { order_count_ += change[0]; }

Bytes Book::save_state() const { return encode_state(order_count_); }

BookTrader::BookTrader(Server& server, ByteView state) : server_(server) {
  if (state.empty()) return;
  StateReader reader(state);
  reader.read_fields(order_count_, fill_count_);
  while (!reader.is_at_end()) {
    ConnectionFills& connection = connections_[reader.read_field<ConnectionId>()];
    reader.read_fields(connection.answered_count);
    for (auto tickets = reader.read_field<ByteView>(); !tickets.empty();
         tickets = tickets.subspan(sizeof(BookTicket))) {
      const BookTicket ticket = parse_ticket(tickets).value();
      connection.fills.emplace(ticket.order_index, ticket);
    }
  }
}

Bytes BookTrader::save_state() const {
  Bytes state = encode_state(order_count_, fill_count_);
  for (const auto& [id, connection] : connections_) {
    Bytes tickets;
    for (const auto& [order_index, ticket] : connection.fills) append_ticket(tickets, ticket);
    StateWriter(state).write_fields(id, connection.answered_count, tickets);
  }
  return state;
}

bool BookTrader::try_send_order(std::string_view book, BookTicket ticket, ByteView order) {
  if (order_count_ - fill_count_ >= kMaxUnfilledOrderCount) return false;
  ticket.order_number = order_count_ + 1;
  buffer_.clear();
  append_ticket(buffer_, ticket);
  buffer_.insert(buffer_.end(), order.begin(), order.end());
  if (send_message(book, buffer_) != Status::kOk) return false;
  if (ticket.order_index == 0) make_change(ChangeKind::kStart, ticket);
  make_change(ChangeKind::kOrder, ticket);
  return true;
}

std::uint32_t BookTrader::get_answered_count(ConnectionId connection) const {
  const auto entry = connections_.find(connection);
  return entry == connections_.end() ? 0 : entry->second.answered_count;
}

std::optional<BookTicket> BookTrader::take_next_fill(ConnectionId connection) {
  const auto entry = connections_.find(connection);
  if (entry == connections_.end()) return std::nullopt;
  const auto fill = entry->second.fills.find(entry->second.answered_count);
  if (fill == entry->second.fills.end()) return std::nullopt;
  const BookTicket ticket = fill->second;
  make_change(ChangeKind::kAnswer, ticket);
  return ticket;
}

void BookTrader::handle_message(std::string_view, ByteView message) {
  const BookTicket ticket = parse_ticket(message).value();
  make_change(ChangeKind::kFill, ticket);
  if (ticket.order_index == get_answered_count(ticket.connection)) wake_sessions();
}

void BookTrader::handle_session_end(ConnectionId connection, const SessionEnd&) {
  make_change(ChangeKind::kEnd, {connection});
}

void BookTrader::make_change(ChangeKind kind, const BookTicket& ticket) {
  buffer_.assign(1, static_cast<std::uint8_t>(kind));
  if (kind == ChangeKind::kFill) {
    append_ticket(buffer_, ticket);
  } else if (kind != ChangeKind::kOrder) {
    StateWriter(buffer_).write_fields(ticket.connection);
  }
  apply_change(buffer_, 0);
  record_change(buffer_);
}

void BookTrader::apply_change(ByteView change, std::uint32_t) {
  StateReader reader(change);
  switch (reader.read_field<ChangeKind>()) {
    case ChangeKind::kStart:
      connections_.try_emplace(reader.read_field<ConnectionId>());
      break;
    case ChangeKind::kEnd:
      connections_.erase(reader.read_field<ConnectionId>());
      break;
    case ChangeKind::kOrder:
      ++order_count_;
      break;
    case ChangeKind::kFill: {
      const BookTicket ticket = parse_ticket(change.subspan(1)).value();
      if (const auto entry = connections_.find(ticket.connection); entry != connections_.end())
        entry->second.fills.emplace(ticket.order_index, ticket);
      ++fill_count_;
      break;
    }
    case ChangeKind::kAnswer: {
      ConnectionFills& connection = connections_[reader.read_field<ConnectionId>()];
      connection.fills.erase(connection.answered_count++);
    }
  }
}

// A turn may run again after a failure, so only a session's own handler writes the replies.
void BookTrader::wake_sessions() const {
  for (Session* session : server_.find_sessions(get_name())) session->request_writable();
}

}  // namespace hst::venue
