#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class SessionListTest : public ServerFixture {
 protected:
  SessionPage read_page(const SessionsRequest& request) {
    return std::get<SessionPage>(send_request(get_gateway(0), request));
  }
};

TEST_F(SessionListTest, PagesAreBoundedAndHaveEachRemainingSessionOnce) {
  start_cluster(1);
  std::vector<std::string> expected_accounts;
  for (int index = 0; index < 60; ++index)
    log_on(expected_accounts.emplace_back("Jos\xe9-" + std::to_string(index)));

  const SessionPage first_page = read_page({});
  ASSERT_EQ(first_page.sessions.size(), 50);
  send_request(get_gateway(0), DisconnectRequest{first_page.sessions.front().account});
  run_for(1s);
  const SessionPage last_page = read_page({.first_index = first_page.next_index});
  EXPECT_EQ(last_page.next_index, 0);
  std::vector<std::string> accounts;
  for (const SessionPage* page : {&first_page, &last_page}) {
    for (const ListedSession& session : page->sessions) accounts.push_back(session.account);
  }
  EXPECT_THAT(accounts, testing::UnorderedElementsAreArray(expected_accounts));
  EXPECT_EQ(read_page({.account_prefix = "Jos\xe9-1"}).sessions.size(), 11);
  EXPECT_THAT(read_page({.first_index = UINT64_MAX}), testing::FieldsAre(testing::IsEmpty(), 0));
}

}  // namespace
}  // namespace hst::server
