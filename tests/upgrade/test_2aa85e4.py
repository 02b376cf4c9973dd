"""The first release with log format 3. It has the same upgrade procedure as e07677a."""

from test_e07677a import UpgradeTest

__all__ = ["UpgradeTest"]
