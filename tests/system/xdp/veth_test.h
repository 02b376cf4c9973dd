#pragma once

#include <gmock/gmock.h>

#include "tests/support/veth_pair.h"

namespace hst {

// The test starts on the server's side.
struct VethTest : testing::Test {
  using Side = VethPair::Side;
  static constexpr unsigned kQueueCount = 2;

  void SetUp() override {
    if (!veth_pair) GTEST_SKIP() << "AF_XDP on veth needs root, and a kernel that has both";
  }

  std::unique_ptr<VethPair> veth_pair = is_xdp_permitted() ? VethPair::try_create(kQueueCount) : nullptr;
};

}  // namespace hst
