import pathlib
import shutil

from isolated_cluster import IsolatedClusterTestCase, run_init

FIXTURE_DIRECTORY = pathlib.Path(__file__).parents[2] / "fixtures"
ARCHIVE = FIXTURE_DIRECTORY / "9cff477_stopped.tar.gz"
REPLICATED_ARCHIVE = FIXTURE_DIRECTORY / "e07677a_crashed.tar.gz"


def format_lines(account: str) -> str:
    return "".join(f"{account} {number}\n" for number in range(1, 101))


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

    async def test_replicated_logs_cursor_credentials_and_directory_are_kept(self) -> None:
        await self.create_cluster()
        shutil.unpack_archive(REPLICATED_ARCHIVE, self.directory)
        self.cluster_file = self.directory / "replicated_cluster/cluster.toml"
        await run_init(self.cluster_file.parent)
        await self.start_nodes("admission-0", "gateway-0", "gateway-1", "gateway-2")
        for account in ("alice", "bob"):
            self.assertEqual(
                await self.run_command("log", "--raw", "--account", account), format_lines(account)
            )
        cursor_file, token_file = (
            str(self.cluster_file.with_name(name)) for name in ("cursor", "alice.token")
        )
        self.assertEqual(
            await self.run_command("log", "--raw", "--cursor-file", cursor_file), format_lines("bob")
        )
        self.assertEqual(
            await self.run_command("connect", "--token-file", token_file, input_text="order"), "order"
        )
        self.assertEqual(await self.run_command("log", "--raw", "--cursor-file", cursor_file), "order")
        self.assertIn("revoked", await self.run_command("connect", "--account", "mallory", expected_status=1))
        self.assertRegex(
            await self.run_command("ctl", "--reply-timeout", "20s", "status"), "gateway-2 +drain"
        )

    async def check_refusal(self, name: str, log_directory: pathlib.Path) -> None:
        def read_files() -> dict[str, bytes]:
            return {path.name: path.read_bytes() for path in log_directory.iterdir() if path.stem != "view"}

        expected_files = read_files()
        errors = await self.run_command("node", "--name", name, expected_status=1)
        self.assertIn("belongs to another cluster or node", errors)
        self.assertEqual(read_files(), expected_files)

    async def test_replicated_directory_of_another_cluster_is_refused(self) -> None:
        await self.create_cluster()
        shutil.unpack_archive(REPLICATED_ARCHIVE, self.directory)
        await self.start_controller()
        for name in self.hosts:
            (self.directory / "replicated_cluster/logs" / name).rename(self.directory / "logs" / name)
            await self.check_refusal(name, self.directory / "logs" / name)

    async def test_replicated_directory_of_another_node_is_refused(self) -> None:
        await self.create_cluster()
        shutil.unpack_archive(REPLICATED_ARCHIVE, self.directory)
        self.cluster_file = self.directory / "replicated_cluster/cluster.toml"
        await run_init(self.cluster_file.parent)
        log_directory = self.cluster_file.parent / "logs/gateway-0"
        shutil.rmtree(log_directory)
        log_directory.with_name("gateway-2").rename(log_directory)
        await self.check_refusal("gateway-0", log_directory)
