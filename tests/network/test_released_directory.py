import pathlib
import shutil

from isolated_cluster import IsolatedClusterTestCase, run_init

# Release 0.1.0 wrote it, and it is never regenerated: `hst init`, `hst up`, `hst ctl move alice gateway-1`,
# one line from alice, and `hst ctl drain gateway-2`. The certificates were then deleted, because they expire.
ARCHIVE = pathlib.Path(__file__).with_name("released_cluster.tar.gz")


class ReleasedDirectoryTest(IsolatedClusterTestCase):
    async def test_logs_overrides_and_drain_marks_are_kept(self) -> None:
        await self.create_cluster()
        shutil.unpack_archive(ARCHIVE, self.directory)
        self.cluster_file = self.directory / "released_cluster/cluster.toml"
        await run_init(self.cluster_file.parent)
        await self.start_nodes("admission-0", "gateway-0", "gateway-1", "gateway-2")
        await self.check_connect_command()
        self.assertRegex(
            await self.run_command("ctl", "--reply-timeout", "20s", "status"), "gateway-2 +drain"
        )
        self.assertEqual(await self.run_command("log", "--name", "gateway-1", "--raw"), "first\norder")
        self.assertIn("first\n", await self.run_command("log", "--raw"))
