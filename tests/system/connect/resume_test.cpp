// Each client interface against a real cluster whose gateway is killed and loses its disk.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <future>

#include "hst/client_driver.h"
#include "hst/cluster_credentials.h"
#include "hst/hst.h"
#include "tests/system/connect/piped_client.h"
#include "tests/system/connect/tcp_client.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::ContainsRegex;
using testing::HasSubstr;

TEST(ResumeTest, StandardStreamsContinueInTheMiddleOfATransfer) {
  const EchoCluster cluster;
  const std::string input = generate_input(8 << 20);
  PipedClient client(cluster, {"--resume"});
  auto writer = std::async(std::launch::async, [&] {
    constexpr std::size_t kChunkSize = 8 << 10;
    for (std::size_t offset = 0; offset < input.size(); offset += kChunkSize) {
      if (!client.try_write_input(std::string_view{input}.substr(offset, kChunkSize))) return;
      std::this_thread::sleep_for(1ms);
    }
  });
  ASSERT_TRUE(client.wait_for_output(1));
  cluster.destroy_node("gateway-0");
  writer.get();
  client.finish_input();
  const ProgramResult result = client.wait_for_result();
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_THAT(result.errors, ContainsRegex("resumed[^\n]* final_offset=[0-9]+\n"));
  EXPECT_TRUE(result.output == input);
  EXPECT_TRUE(cluster.run_command({"log", "--account", "alice", "--raw"}).output == input);
}

TEST(ResumeTest, EndOfStdinDuringTheOutageCompletesAtTheNewOwner) {
  const EchoCluster cluster({"--loss", "0.3", "--rtt", "10ms"});
  PipedClient client(cluster, {"--resume", "--failover-timeout", "500ms"});
  client.write_input("saved");
  ASSERT_TRUE(client.wait_for_output(5));
  cluster.destroy_node("gateway-0");
  client.write_input(" and resent");
  client.finish_input();
  EXPECT_THAT(client.wait_for_result(),
              testing::FieldsAre(0, "saved and resent", ContainsRegex("resumed[^\n]* final_offset=5\n")));
}

TEST(ResumeTest, WithoutTheOptionTheClientExitsWithTheExactFinalOffset) {
  const EchoCluster cluster({"--liveness-timeout", "3s"});
  PipedClient client(cluster);
  client.write_input("saved");
  ASSERT_TRUE(client.wait_for_output(5));
  cluster.destroy_node("gateway-0");
  client.write_input("lost");
  const ProgramResult result = client.wait_for_result();
  EXPECT_THAT(result, testing::FieldsAre(1, "saved", testing::EndsWith(" final_offset=5\n")));
  EXPECT_THAT(result.errors, testing::Not(HasSubstr("resumed")));
  EXPECT_THAT(run_program(cluster.make_connect_arguments({"--failover-timeout", "1s"})),
              testing::FieldsAre(2, "", HasSubstr("requires --resume")));
}

TEST(ResumeTest, BridgeKeepsEachTcpConnectionAndItsUnreadBytes) {
  const EchoCluster cluster;
  const RunningProgram bridge{cluster.make_connect_arguments({"--listen", "127.0.0.1:0", "--resume"})};
  TcpClient reading_client(wait_for_address(bridge));
  TcpClient paused_client(wait_for_address(bridge));
  const std::string input = generate_input(8 << 20);
  paused_client.send_text(input);
  EXPECT_TRUE(reading_client.exchange_text(input) == input);
  cluster.destroy_node("gateway-0");
  paused_client.finish_sending();
  EXPECT_EQ(reading_client.exchange_text("order"), "order");
  ASSERT_TRUE(wait_until([&] {
    const std::string errors = bridge.read_errors();
    return errors.find("resumed") != errors.rfind("resumed");
  })) << bridge.read_errors();
  EXPECT_TRUE(paused_client.read_until_end() == input) << bridge.read_errors();
}

TEST(ResumeTest, ConnectorResumesOnlyWhenItIsAsked) {
  const EchoCluster cluster;
  const ClusterConfig config = load_cluster_file(cluster.get_cluster_file());
  EventLoop loop;
  Endpoint endpoint({.credentials = load_terminal_credentials(config)}, read_clock());
  Client client(endpoint);
  const ClientDriver driver(loop, client);
  std::optional<Resumed> resumed;
  Connector connector(client,
                      {.servers = {{"", config.get_nodes(NodeRole::kAdmission).front().public_address}},
                       .token = issue_token(config, "alice", 1h),
                       .failover_timeout = 1s},
                      read_clock(), [&](const ConnectorEvent& event) {
                        if (const auto* details = std::get_if<Resumed>(&event)) resumed = *details;
                      });
  ASSERT_TRUE(run_until(loop, [&] { return connector.write(to_bytes("one")).size > 0; }));
  ASSERT_TRUE(run_until(loop, [&] { return connector.peek().size() == 3; }));
  cluster.destroy_node("gateway-0");
  EXPECT_EQ(connector.write(to_bytes("two")).size, 3);
  ASSERT_TRUE(run_until(loop, [&] { return connector.can_resume(); }));
  EXPECT_FALSE(run_until(loop, [&] { return resumed.has_value(); }, 300ms));
  EXPECT_EQ(connector.write(to_bytes("refused")).status, Status::kClosed);
  EXPECT_EQ(connector.consume(1), Status::kOk);

  EXPECT_EQ(connector.resume(), Status::kOk);
  EXPECT_EQ(connector.resume(), Status::kInvalidState);
  ASSERT_TRUE(run_until(loop, [&] {
    connector.resume();  // The first member may have refused.
    return resumed && connector.peek().size() >= 5;
  }));
  EXPECT_EQ(to_text(connector.peek()), "netwo");
  EXPECT_EQ(resumed->final_offset, StreamOffset{3});
}

TEST(ResumeTest, CApiReportsTheFailureAndThenTheResume) {
  struct Record {
    std::vector<hst_event_type> event_types;
    std::uint64_t final_offset = 0;
  } record;
  const auto handle_event = [](hst_endpoint* endpoint, const hst_event* event, void* context) {
    static_cast<Record*>(context)->event_types.push_back(event->type);
    if (event->type == HST_EVENT_RESUMED) static_cast<Record*>(context)->final_offset = event->final_offset;
    if (event->can_resume) {
      EXPECT_EQ(hst_resume(endpoint, event->connection), HST_OK);
    }
  };
  const EchoCluster cluster;
  const ClusterConfig cluster_config = load_cluster_file(cluster.get_cluster_file());
  const std::string authority_file = cluster.get_directory() / "credentials/authority.pem";
  const hst_config config{
      .event_callback = handle_event, .context = &record, .authority_file = authority_file.c_str()};
  hst_endpoint* endpoint = nullptr;
  ASSERT_EQ(hst_create_endpoint(&config, &endpoint), HST_OK);
  const std::unique_ptr<hst_endpoint, void (*)(hst_endpoint*)> owner{endpoint, hst_destroy_endpoint};
  const std::string address =
      to_string(cluster_config.get_nodes(NodeRole::kAdmission).front().public_address);
  const std::string token = issue_token(cluster_config, "alice", 1h);
  const hst_server server{.address = address.c_str()};
  const hst_logon_options options{
      .servers = &server, .server_count = 1, .token = token.c_str(), .failover_timeout_ms = 1000};
  hst_connection connection = 0;
  ASSERT_EQ(hst_log_on(endpoint, &options, &connection), HST_OK);
  const auto exchange_text = [&](std::string_view text) {
    const std::size_t expected_size = hst_peek(endpoint, connection).size + text.size();
    return wait_until([&] {
      std::size_t size = 0;
      hst_write(endpoint, connection, text.data(), text.size(), &size);
      text.remove_prefix(size);
      return hst_run_once(endpoint, 0) == HST_OK && hst_peek(endpoint, connection).size >= expected_size;
    });
  };

  ASSERT_TRUE(exchange_text("one"));
  cluster.destroy_node("gateway-0");
  record.event_types.clear();
  ASSERT_TRUE(exchange_text("two"));
  const hst_input input = hst_peek(endpoint, connection);
  EXPECT_EQ(to_text({input.data, input.size}), "onetwo");
  EXPECT_EQ(record.final_offset, 3);
  EXPECT_THAT(record.event_types,
              testing::IsSupersetOf({HST_EVENT_CLOSED, HST_EVENT_FINAL_OFFSET_RESOLVED, HST_EVENT_RESUMED}));
}

TEST(ResumeTest, BlockedStderrDoesNotStopTheResumedStreams) {
  const EchoCluster cluster;
  const TemporaryDirectory directory;
  const ProcessOptions options{
      .arguments = prepend_arguments({HST_PROGRAM_PATH}, cluster.make_connect_arguments({"--resume"})),
      .input_path = directory.get_path() / "input",
      .output_path = directory.write_file("output", ""),
      .error_path = directory.get_path() / "errors"};
  for (const auto& path : {options.input_path, options.error_path}) ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const OwnedDescriptor input = open_descriptor(options.input_path, O_RDWR);
  const OwnedDescriptor errors = open_descriptor(options.error_path, O_RDWR | O_NONBLOCK);
  while (write(errors.get(), "x", 1) == 1) continue;
  const ChildProcess client(options);
  const auto exchange_byte = [&] {
    const auto expected_size = file_size(options.output_path) + 1;
    return write(input.get(), "x", 1) == 1 &&
           wait_until([&] { return file_size(options.output_path) == expected_size; });
  };
  ASSERT_TRUE(exchange_byte());
  cluster.destroy_node("gateway-0");
  ASSERT_TRUE(exchange_byte());
  EXPECT_TRUE(exchange_byte());
}

}  // namespace
}  // namespace hst
