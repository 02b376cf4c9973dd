#pragma once

#include "hst/connector.h"

namespace hst::terminals {

// The part of Connector that a terminal uses, over UDP or through an edge. Offsets count the logon request.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual std::size_t write(ByteView data) = 0;
  virtual ByteView peek() const = 0;
  virtual void consume(std::size_t size) = 0;
  virtual void finish() = 0;
  virtual void abort(const Reason& reason) = 0;
  virtual bool try_resume() = 0;
  virtual std::optional<ConnectionInfo> get_info() const = 0;
  virtual LoggedOffsets get_logged_offsets() const = 0;
  virtual std::size_t get_server_index() const = 0;
};

class UdpTransport final : public Transport {
 public:
  UdpTransport(Client& client, LogonOptions options, TimePoint now, Connector::EventHandler handler)
      : connector_(client, std::move(options), now, std::move(handler)) {}

  std::size_t write(ByteView data) override { return connector_.write(data).size; }
  ByteView peek() const override { return connector_.peek(); }
  void consume(std::size_t size) override { connector_.consume(size); }
  void finish() override { connector_.finish(); }
  void abort(const Reason& reason) override { connector_.abort(reason); }
  bool try_resume() override { return connector_.resume() == Status::kOk; }
  std::optional<ConnectionInfo> get_info() const override { return connector_.get_info(); }
  LoggedOffsets get_logged_offsets() const override { return connector_.get_logged_offsets(); }
  std::size_t get_server_index() const override { return connector_.get_server_index(); }

 private:
  Connector connector_;
};

}  // namespace hst::terminals
