#include <gmock/gmock.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <future>
#include <map>

#include "hst/credentials.h"
#include "hst/hst.h"
#include "tests/support/temporary_directory.h"

namespace {

std::atomic<bool> is_disk_hung = false;

}  // namespace

// Replaces the C library's function.
extern "C" int fdatasync(int descriptor) {
  is_disk_hung.wait(true);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Secret kStatusSecrets[] = {{1}, {2}};

struct RecordedEvent {
  hst_event fields;
  std::string text;
  std::string application_state;
};

struct Host {
  ~Host() { stop_endpoint(); }

  hst_status start_endpoint() {
    config.context = this;
    config.event_callback = [](hst_endpoint*, const hst_event* event, void* context) {
      Host& host = *static_cast<Host*>(context);
      const ByteView state{event->application_state, event->application_state_size};
      host.last_events[event->type] = {*event, event->text, std::string(to_text(state))};
      host.connection = event->connection;
      if (host.event_handler) host.event_handler(*event);
    };
    const hst_status status = hst_create_endpoint(&config, &endpoint);
    if (status != HST_OK) return status;
    address = hst_get_local_address(endpoint);
    config.bind_address = address.c_str();
    return status;
  }
  void stop_endpoint() { hst_destroy_endpoint(std::exchange(endpoint, nullptr)); }

  std::string_view peek_text() const {
    const hst_input input = hst_peek(endpoint, connection);
    return to_text({input.data, input.size});
  }
  std::size_t write_text(std::string_view text) {
    std::size_t size = 0;
    EXPECT_EQ(hst_write(endpoint, connection, text.data(), text.size(), &size), HST_OK);
    return size;
  }
  hst_status consume_bytes(std::size_t size) {
    return hst_consume(endpoint, connection, size, peek_text().data(), size);
  }

  hst_config config{};
  std::string certificate_file;
  std::string log_directory;
  std::string address;
  hst_endpoint* endpoint = nullptr;
  hst_connection connection = 0;  // Of the last event.
  hst_status run_status = HST_OK;
  std::map<hst_event_type, RecordedEvent> last_events;
  std::function<void(const hst_event&)> event_handler;
};

std::vector<std::string> read_log(const Host& host) {
  const auto append_record = [](const hst_log_record* record, void* context) {
    static_cast<std::vector<std::string>*>(context)->push_back(
        std::to_string(record->begin_offset) + "-" + std::to_string(record->end_offset) + " " +
        std::string(to_text({record->payload, record->payload_size})));
  };
  std::vector<std::string> records;
  EXPECT_EQ(hst_replay_log(host.log_directory.c_str(), append_record, &records), HST_OK)
      << hst_get_error_message();
  return records;
}

// The client is connected to the source, which has not consumed the client's "onetwo".
class CApiTest : public testing::Test {
 protected:
  void SetUp() override {
    const CertifiedKey authority = create_authority("test", 1h);
    authority_file = directory.write_file("authority.pem", authority.certificate_pem);
    for (Host* host : hosts) {
      host->config = {
          .authority_file = authority_file.c_str(), .bind_address = "127.0.0.1:0", .send_buffer_size = 1000};
      if (host != &client) {
        const std::string name = host == &source ? "source" : "target";
        const CertifiedKey key = issue_certificate(authority, {PeerRole::kServer, name}, 1h);
        host->certificate_file =
            directory.write_file(name + ".pem", key.certificate_pem + key.private_key_pem);
        host->log_directory = directory.get_path() / name;
        host->config.certificate_file = host->certificate_file.c_str();
        host->config.log_directory = host->log_directory.c_str();
        host->config.status_secret = kStatusSecrets[host == &source].data();
      }
      ASSERT_EQ(host->start_endpoint(), HST_OK) << hst_get_error_message();
    }
    connect_client();
  }

  void connect_client() {
    ASSERT_EQ(hst_connect(client.endpoint, source.address.c_str(), "source", &client.connection), HST_OK);
    client.write_text("onetwo");
    run_until([&] { return source.peek_text() == "onetwo"; });
  }

  // Runs an endpoint only when its descriptor or its timeout asks for that.
  void run_until(const std::function<bool()>& is_done) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!is_done()) {
      if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("run_until timed out");
      std::vector<pollfd> descriptors;
      for (const Host* host : hosts)
        descriptors.push_back({host->endpoint ? hst_get_descriptor(host->endpoint) : -1, POLLIN});
      poll(descriptors.data(), descriptors.size(), 1);
      for (std::size_t index = 0; index < hosts.size(); ++index) {
        Host& host = *hosts[index];
        if (host.endpoint && (descriptors[index].revents != 0 || hst_get_timeout_ns(host.endpoint) == 0))
          host.run_status = hst_run_once(host.endpoint, 0);
      }
    }
  }

  RecordedEvent wait_for_event(Host& host, hst_event_type type) {
    run_until([&] { return host.last_events.contains(type); });
    return host.last_events.extract(type).mapped();
  }

  void offer_handoff() {
    const hst_handoff_target handoff_target{.name = "target", .peer_address = target.address.c_str()};
    EXPECT_EQ(hst_open_peer_link(source.endpoint, &handoff_target), HST_OK);
    EXPECT_EQ(hst_start_handoff(source.endpoint, source.connection, &handoff_target), HST_OK);
    EXPECT_EQ(wait_for_event(target, HST_EVENT_HANDOFF_OFFERED).text, "source");
  }

  // Returns the client's saved offset and final offset.
  std::pair<std::uint64_t, std::uint64_t> restart_source() {
    source.stop_endpoint();
    source.event_handler = nullptr;
    EXPECT_EQ(source.start_endpoint(), HST_OK) << hst_get_error_message();
    const hst_event closed = wait_for_event(client, HST_EVENT_CLOSED).fields;
    EXPECT_STREQ(hst_get_close_cause_name(closed.cause), "owner_lost");
    return {closed.saved_offset, wait_for_event(client, HST_EVENT_FINAL_OFFSET_RESOLVED).fields.final_offset};
  }

  TemporaryDirectory directory;
  std::string authority_file;
  Host client, source, target;
  const std::array<Host*, 3> hosts{&client, &source, &target};
};

TEST_F(CApiTest, FinishOfAFrozenConnectionIsPassedOnWithoutAGuarantee) {
  offer_handoff();
  EXPECT_EQ(hst_accept_handoff(target.endpoint, target.connection), HST_OK);
  wait_for_event(source, HST_EVENT_FREEZE_REQUESTED);
  EXPECT_EQ(hst_freeze(source.endpoint, source.connection, 2, "a", 1), HST_OK);
  EXPECT_EQ(hst_finish(source.endpoint, source.connection), HST_ERROR_FROZEN);
  run_until([&] { return hst_peek(client.endpoint, client.connection).is_finished; });
}

TEST_F(CApiTest, ConnectionContinuesAfterAChildProcessDestroysTheEndpoints) {
  const pid_t child = fork();
  if (child == 0) {
    alarm(10);
    for (Host* host : hosts) host->stop_endpoint();
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  client.write_text("three");
  run_until([&] { return source.peek_text() == "onetwothree"; });
}

TEST_F(CApiTest, HandoffMovesTheApplicationStateAndTheUnreadBytes) {
  EXPECT_EQ(source.consume_bytes(3), HST_OK);
  offer_handoff();
  EXPECT_EQ(hst_accept_handoff(target.endpoint, target.connection), HST_OK);
  wait_for_event(source, HST_EVENT_FREEZE_REQUESTED);
  source.write_text("1");
  EXPECT_EQ(hst_freeze(source.endpoint, source.connection, 2, "a\0b", 3), HST_OK);
  std::size_t written_size = 0;
  EXPECT_EQ(hst_write(source.endpoint, source.connection, "2", 1, &written_size), HST_ERROR_FROZEN);

  EXPECT_EQ(wait_for_event(target, HST_EVENT_HANDOFF_ACTIVATED).application_state, std::string("a\0b", 3));
  EXPECT_EQ(wait_for_event(client, HST_EVENT_HANDOFF_PREPARING).text, target.address);
  EXPECT_EQ(wait_for_event(source, HST_EVENT_CLOSED).fields.cause, HST_CLOSE_HANDED_OFF);
  hst_connection_info info;
  ASSERT_EQ(hst_get_info(client.endpoint, client.connection, &info), HST_OK);
  EXPECT_EQ(info.peer_address, target.address);
  EXPECT_EQ(info.epoch, 2);
  EXPECT_EQ(info.saved_offset, 3);

  EXPECT_EQ(target.consume_bytes(3), HST_OK);
  target.write_text("2");
  EXPECT_EQ(hst_finish(target.endpoint, target.connection), HST_OK);
  run_until([&] { return hst_peek(client.endpoint, client.connection).is_finished; });
  EXPECT_EQ(client.peek_text(), "12");
  EXPECT_EQ(client.consume_bytes(2), HST_OK);
  EXPECT_EQ(hst_finish(client.endpoint, client.connection), HST_OK);
  EXPECT_EQ(wait_for_event(client, HST_EVENT_CLOSED).fields.cause, HST_CLOSE_COMPLETED);
  run_until([&] { return hst_is_quiescent(client.endpoint); });
  EXPECT_THAT(read_log(source), ElementsAre("0-3 one"));
  EXPECT_THAT(read_log(target), ElementsAre("3-6 two"));
}

TEST_F(CApiTest, ARefusedOrCancelledHandoffLeavesTheConnectionAtTheSource) {
  offer_handoff();
  EXPECT_EQ(hst_refuse_handoff(target.endpoint, target.connection, "at capacity"), HST_OK);
  const RecordedEvent refusal = wait_for_event(source, HST_EVENT_HANDOFF_FINISHED);
  EXPECT_EQ(refusal.fields.outcome, HST_HANDOFF_REFUSED);
  EXPECT_EQ(refusal.text, "at capacity");

  offer_handoff();
  EXPECT_EQ(hst_cancel_handoff(source.endpoint, source.connection), HST_OK);
  EXPECT_EQ(wait_for_event(source, HST_EVENT_HANDOFF_FINISHED).fields.outcome, HST_HANDOFF_ABORTED);
  EXPECT_EQ(source.peek_text(), "onetwo");
}

TEST_F(CApiTest, ReasonCodesAndRetryDelaysReachThePeer) {
  offer_handoff();
  EXPECT_EQ(hst_refuse_handoff_with_reason(target.endpoint, target.connection,
                                           {HST_REASON_OVERLOADED, "busy", 250}),
            HST_OK);
  const hst_event refusal = wait_for_event(source, HST_EVENT_HANDOFF_FINISHED).fields;
  EXPECT_STREQ(hst_get_reason_code_name(refusal.reason_code), "overloaded");
  EXPECT_EQ(refusal.retry_delay_ms, 250);
  EXPECT_EQ(hst_close_with_reason(source.endpoint, source.connection, {1234, nullptr, 7}), HST_OK);
  const hst_event closed = wait_for_event(client, HST_EVENT_CLOSED).fields;
  EXPECT_EQ(closed.reason_code, 1234);
  EXPECT_EQ(closed.retry_delay_ms, 7);
}

TEST_F(CApiTest, ATargetRefusesAnotherApplicationProtocolAndAStateThatItCannotDecode) {
  target.stop_endpoint();
  target.config.state_validator = [](const hst_event* event, hst_reason* reason, void*) {
    reason->text = "expected a";
    return to_text({event->application_state, event->application_state_size}) == "a";
  };
  ASSERT_EQ(target.start_endpoint(), HST_OK);
  offer_handoff();
  EXPECT_EQ(hst_accept_handoff(target.endpoint, target.connection), HST_OK);
  const std::uint64_t epoch = wait_for_event(source, HST_EVENT_FREEZE_REQUESTED).fields.epoch;
  EXPECT_EQ(hst_freeze(source.endpoint, source.connection, epoch - 1, "a", 1), HST_ERROR_INVALID_STATE);
  EXPECT_EQ(hst_freeze(source.endpoint, source.connection, epoch, "b", 1), HST_OK);
  const RecordedEvent refusal = wait_for_event(source, HST_EVENT_HANDOFF_FINISHED);
  EXPECT_EQ(refusal.fields.reason_code, HST_REASON_INVALID_STATE);
  EXPECT_EQ(refusal.text, "expected a");
  EXPECT_EQ(source.peek_text(), "onetwo");

  target.stop_endpoint();
  target.config.bind_address = "127.0.0.1:0";
  target.config.application_protocol = "other";
  ASSERT_EQ(target.start_endpoint(), HST_OK);
  const hst_handoff_target handoff_target{.peer_address = target.address.c_str()};
  EXPECT_EQ(hst_start_handoff(source.endpoint, source.connection, &handoff_target), HST_OK);
  EXPECT_EQ(wait_for_event(source, HST_EVENT_HANDOFF_FINISHED).fields.reason_code,
            HST_REASON_INCOMPATIBLE_APPLICATION);
}

TEST_F(CApiTest, AClientCanReadItsUnreadBytesAfterAFailure) {
  source.write_text("reply");
  run_until([&] { return client.peek_text() == "reply"; });
  std::vector<std::string> inputs;
  client.event_handler = [&](const hst_event& event) {
    if (event.type != HST_EVENT_READABLE) inputs.emplace_back(client.peek_text());
  };
  EXPECT_EQ(hst_abort(source.endpoint, source.connection, nullptr), HST_OK);
  EXPECT_FALSE(wait_for_event(client, HST_EVENT_FINAL_OFFSET_RESOLVED).fields.can_resume);
  EXPECT_THAT(inputs, ElementsAre("reply", "reply"));
  EXPECT_EQ(client.peek_text(), "");
  EXPECT_EQ(hst_resume(client.endpoint, client.connection), HST_ERROR_CLOSED);
}

TEST_F(CApiTest, ABackgroundCommitReleasesTheReply) {
  source.config.commit_in_background = true;
  restart_source();
  connect_client();
  EXPECT_EQ(source.consume_bytes(6), HST_OK);
  source.write_text("reply");
  run_until([&] { return client.peek_text() == "reply"; });
  client.write_text("three");
  EXPECT_THAT(restart_source(), testing::Pair(6, 6));
}

TEST_F(CApiTest, AServerThatWaitsForAHungSyncAnswersAndDefersItsInput) {
  const hst_connection server_connection = source.connection;
  const hst_connection client_connection = client.connection;
  is_disk_hung = true;
  EXPECT_EQ(source.consume_bytes(6), HST_OK);
  source.last_events.clear();
  client.last_events.clear();
  auto server_run = std::async(std::launch::async, hst_run_once, source.endpoint, 0);
  const auto wait_for_handshake = [&] {
    hst_connection connection = 0;
    EXPECT_EQ(hst_connect(client.endpoint, source.address.c_str(), "source", &connection), HST_OK);
    const auto deadline = std::chrono::steady_clock::now() + 20s;
    while (!client.last_events.contains(HST_EVENT_CONNECTED) && std::chrono::steady_clock::now() < deadline)
      hst_run_once(client.endpoint, 1'000'000);
    EXPECT_EQ(client.last_events.erase(HST_EVENT_CONNECTED), 1);
  };
  wait_for_handshake();
  client.connection = client_connection;
  client.write_text("three");
  wait_for_handshake();
  EXPECT_EQ(server_run.wait_for(0s), std::future_status::timeout);
  is_disk_hung = false;
  is_disk_hung.notify_all();
  EXPECT_EQ(server_run.get(), HST_OK);
  EXPECT_FALSE(source.last_events.contains(HST_EVENT_READABLE));
  EXPECT_EQ(wait_for_event(source, HST_EVENT_READABLE).fields.connection, server_connection);
}

TEST_F(CApiTest, TheFinalOffsetIncludesBytesWhoseAcknowledgementWasNotReceived) {
  EXPECT_EQ(source.consume_bytes(3), HST_OK);
  EXPECT_EQ(hst_abort(client.endpoint, client.connection, nullptr), HST_OK);
  EXPECT_EQ(hst_run_once(source.endpoint, 0), HST_OK);
  source.stop_endpoint();
  ASSERT_EQ(source.start_endpoint(), HST_OK);
  const hst_event closed = wait_for_event(client, HST_EVENT_CLOSED).fields;
  EXPECT_EQ(closed.saved_offset, 0);
  EXPECT_EQ(closed.sent_offset, 6);
  EXPECT_EQ(wait_for_event(client, HST_EVENT_FINAL_OFFSET_RESOLVED).fields.final_offset, 3);
}

TEST_F(CApiTest, TheFinalOffsetIsUnknownAfterTheLossOfTheLog) {
  source.stop_endpoint();
  std::filesystem::remove_all(source.log_directory);
  client.write_text("three");
  EXPECT_THAT(restart_source(), testing::Pair(0, HST_UNKNOWN_OFFSET));
}

TEST_F(CApiTest, ReplayFailsOnlyForACopyThatWasMadeWhileTheLogWasOpen) {
  const auto replay_copy = [&](const char* suffix) {
    const std::string copy = source.log_directory + suffix;
    std::filesystem::copy(source.log_directory, copy);
    return hst_replay_log(copy.c_str(), [](const hst_log_record*, void*) {}, nullptr);
  };
  EXPECT_EQ(replay_copy("-open"), HST_ERROR_STORAGE);
  EXPECT_THAT(hst_get_error_message(), HasSubstr("may lack later commits"));
  source.stop_endpoint();
  EXPECT_EQ(replay_copy("-closed"), HST_OK);
}

TEST_F(CApiTest, NothingIsAcknowledgedAfterAStorageFailure) {
  EXPECT_EQ(source.consume_bytes(3), HST_OK);
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original_limit;
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit zero_limit{0, original_limit.rlim_max};
  setrlimit(RLIMIT_FSIZE, &zero_limit);
  const hst_status status = hst_run_once(source.endpoint, 0);
  setrlimit(RLIMIT_FSIZE, &original_limit);

  EXPECT_EQ(status, HST_ERROR_STORAGE);
  EXPECT_EQ(hst_run_once(source.endpoint, 0), HST_ERROR_STORAGE);
  EXPECT_EQ(hst_finish(source.endpoint, source.connection), HST_ERROR_STORAGE);
  EXPECT_THAT(hst_get_error_message(), HasSubstr("File too large"));
  client.write_text("three");
  EXPECT_THAT(restart_source(), testing::Pair(0, 0));
}

TEST_F(CApiTest, AnExceptionFromTheCallbackBecomesAStatus) {
  source.event_handler = [](const hst_event&) { throw std::bad_alloc(); };
  client.write_text("three");
  run_until([&] { return source.run_status != HST_OK; });
  EXPECT_EQ(source.run_status, HST_ERROR_SYSTEM);
}

TEST_F(CApiTest, TheCallbackCanDestroyTheEndpointButNotRunIt) {
  source.event_handler = [&](const hst_event&) {
    EXPECT_EQ(hst_run_once(source.endpoint, 0), HST_ERROR_INVALID_STATE);
    EXPECT_EQ(hst_close(source.endpoint, source.connection, "maintenance"), HST_OK);
    source.stop_endpoint();
  };
  client.write_text("three");
  EXPECT_EQ(wait_for_event(client, HST_EVENT_CLOSED).text, "maintenance");
  EXPECT_EQ(source.start_endpoint(), HST_OK) << "the port and the log must have been released";
}

TEST_F(CApiTest, ADeferredAcknowledgementReleasesTheSendBuffer) {
  source.stop_endpoint();
  client.stop_endpoint();
  source.config.defer_acknowledgement = true;
  ASSERT_EQ(source.start_endpoint(), HST_OK);
  ASSERT_EQ(client.start_endpoint(), HST_OK);
  connect_client();
  EXPECT_EQ(client.write_text(std::string(2000, 'x')), 994);
  EXPECT_EQ(source.consume_bytes(6), HST_OK);
  EXPECT_EQ(hst_acknowledge(source.endpoint, source.connection, 7), HST_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(hst_acknowledge(source.endpoint, source.connection, 4), HST_OK);
  wait_for_event(client, HST_EVENT_WRITABLE);
  EXPECT_EQ(hst_get_send_capacity(client.endpoint, client.connection), 4);
  EXPECT_EQ(hst_request_writable(client.endpoint, client.connection), HST_OK);
  EXPECT_EQ(hst_acknowledge(source.endpoint, source.connection, 6), HST_OK);
  wait_for_event(client, HST_EVENT_WRITABLE);
}

TEST_F(CApiTest, AnInvalidCallChangesNothing) {
  hst_connection connection;
  std::size_t size;
  EXPECT_EQ(hst_connect(client.endpoint, "127.0.0.1", nullptr, &connection), HST_ERROR_INVALID_ARGUMENT);
  EXPECT_THAT(hst_get_error_message(), HasSubstr("127.0.0.1"));
  EXPECT_EQ(hst_write(client.endpoint, client.connection, nullptr, 1, &size), HST_ERROR_INVALID_ARGUMENT);
  EXPECT_STREQ(hst_get_error_message(), "data must not be NULL");
  EXPECT_EQ(hst_write(client.endpoint, 0, "x", 1, &size), HST_ERROR_CLOSED);
  EXPECT_EQ(hst_accept_handoff(client.endpoint, client.connection), HST_ERROR_INVALID_STATE);
  EXPECT_EQ(hst_consume(source.endpoint, source.connection, 7, "x", 1), HST_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(hst_reload_credentials(source.endpoint), HST_OK);
  std::ofstream(source.certificate_file) << "not PEM";
  EXPECT_EQ(hst_reload_credentials(source.endpoint), HST_ERROR_CREDENTIALS);

  EXPECT_EQ(source.consume_bytes(6), HST_OK);
  EXPECT_EQ(hst_run_once(source.endpoint, INT64_MAX), HST_OK);
  EXPECT_THAT(read_log(source), ElementsAre("0-6 onetwo"));
}

TEST_F(CApiTest, AnInvalidConfigurationIsNamed) {
  struct TestCase {
    hst_config config;
    hst_status expected_status;
    std::string expected_message;
  };
  const char* authority = authority_file.c_str();
  const std::string large_file = directory.write_file("large.pem", std::string((1 << 20) + 1, '\n'));
  const TestCase test_cases[] = {
      {{}, HST_ERROR_INVALID_ARGUMENT, "authority_file must not be NULL"},
      {{.authority_file = source.log_directory.c_str()}, HST_ERROR_CREDENTIALS, "Is a directory"},
      {{.authority_file = large_file.c_str()}, HST_ERROR_CREDENTIALS, "exceeds 1 MiB"},
      {{.authority_file = authority, .max_mtu = 1}, HST_ERROR_INVALID_ARGUMENT, "max_mtu=1"},
      {{.authority_file = authority, .bind_address = source.address.c_str()},
       HST_ERROR_SYSTEM,
       source.address},
      {source.config, HST_ERROR_STORAGE, source.log_directory},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.expected_message);
    Host host{.config = test_case.config};
    EXPECT_EQ(host.start_endpoint(), test_case.expected_status);
    EXPECT_THAT(hst_get_error_message(), HasSubstr(test_case.expected_message));
    EXPECT_EQ(host.endpoint, nullptr);
  }
}

}  // namespace
}  // namespace hst
