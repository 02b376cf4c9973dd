"""The last release without a controller. It upgrades like 2aa85e4."""

from test_2aa85e4 import AccountUpgradeTest, UpgradeTest

__all__ = ["AccountUpgradeTest", "UpgradeTest"]
