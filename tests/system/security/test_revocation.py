import json
import shutil
import subprocess
import textwrap

from secured_cluster import TIMEOUT, SecuredClusterTestCase

OPERATOR_OPTIONS = "-CA authority.pem -CAkey authority.key -addext extendedKeyUsage=clientAuth"


class RevocationTest(SecuredClusterTestCase):
    def wait_for_feed_warning(self, expected_text: str) -> None:
        command = ["timeout", str(TIMEOUT), "hst", "log", "--follow", "--cluster", str(self.cluster_file)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as feed:
            assert feed.stderr is not None
            self.assertTrue(any(expected_text in line for line in feed.stderr))
            feed.terminate()

    async def test_disconnect_and_revoke_affect_one_account(self) -> None:
        self.start_cluster()
        alice, bob = await self.log_on("alice"), await self.log_on("bob")
        self.assertEqual(json.loads(await self.run_ctl("--json disconnect alice")), {"disconnected_count": 1})
        await self.check_closed(alice, "an operator disconnected the account")
        alice = await self.log_on("alice")
        await self.run_ctl("revoke alice")
        await self.check_closed(alice, "the account is revoked")
        with self.assertRaisesRegex(Exception, "the account is revoked"):
            await self.log_on("alice")
        self.assertIn("the account is revoked", await self.run_ctl("locate alice"))
        await self.check_echo(bob)
        await self.run_ctl("unrevoke alice")
        await self.check_echo(await self.log_on("alice"))

    async def test_operators_are_named_logged_and_revoked(self) -> None:
        for name in ("carol", "dave"):
            self.issue_certificate(f"{name}.pem", f"-subj /CN={name} {OPERATOR_OPTIONS}")
        self.add_node_settings('operators = ["operator", "carol"]')
        self.start_cluster()
        operator_file = self.credentials / "operator.pem"
        shutil.copy(operator_file, self.credentials / "leaked.pem")
        self.assertIn("replace operator.pem", await self.run_ctl("revoke --certificate leaked.pem", 2))
        shutil.copy(self.credentials / "dave.pem", operator_file)
        self.assertIn("add that name to [node] operators", await self.run_ctl("status", 2))
        shutil.copy(self.credentials / "carol.pem", operator_file)
        await self.run_ctl("revoke --certificate leaked.pem")
        self.assertRegex(self.log_file.read_text(), "controller-0 .*command.*carol.*revocations")
        shutil.copy(self.credentials / "leaked.pem", operator_file)
        self.assertIn("certificate is revoked", await self.run_ctl("drain gateway-0", 1))
        self.wait_for_feed_warning("the client's certificate is revoked")
        self.assertIn("the client's certificate is revoked", await self.run_ctl("status", 1))
        shutil.copy(self.credentials / "carol.pem", operator_file)
        self.assertRegex(await self.run_ctl("status"), "gateway-0 +serving")

    async def test_a_revoked_node_receives_no_handoff(self) -> None:
        self.start_cluster()
        alice = await self.log_on("alice")
        for gateway in ("gateway-1", "gateway-0"):
            await self.run_ctl(f"move alice {gateway}")
        await self.run_ctl("revoke --certificate nodes/gateway-1.pem")
        await self.run_ctl("move alice gateway-1 --timeout 1s", 1)
        await self.check_echo(alice)
        self.assertIn("node=gateway-0", await self.run_ctl("locate alice"))
        self.assertIn("gateway-1 failed: the node's certificate is revoked", await self.run_ctl("status"))
        self.wait_for_feed_warning("the node's certificate is revoked")
        await self.run_ctl("unrevoke --certificate nodes/gateway-1.pem")
        await self.run_ctl("undrain gateway-1")
        await self.run_ctl("move alice gateway-1")
        await self.check_echo(alice)

    async def test_terminals_reject_a_certificate_that_their_authority_file_revokes(self) -> None:
        self.start_cluster()
        authority_file = self.credentials / "authority.pem"
        for name, expected_status, expected_text in (
            ("gateway-0", 0, "order"),
            ("admission-0", 1, "lists its key as revoked"),
        ):
            entry = self.run_openssl(f"x509 -in nodes/{name}.pem -addreject anyExtendedKeyUsage")
            authority_file.write_bytes(authority_file.read_bytes() + entry)
            self.assertIn(
                expected_text, self.run_command("connect --account alice", "order", expected_status)
            )

    async def test_an_unreadable_reject_entry_is_an_error(self) -> None:
        authority_file = self.credentials / "authority.pem"
        self.start_cluster()
        authority = authority_file.read_bytes()
        entry = self.run_openssl("x509 -in nodes/admission-0.pem -addreject anyExtendedKeyUsage").decode()
        for content in (textwrap.indent(entry, "  ").encode(), entry.encode("utf-16-le")):
            authority_file.write_bytes(authority + content)
            self.assertIn("unreadable entry", self.run_command("connect --account alice", "order", 1))

    async def test_locate_shows_the_path_and_the_attempts(self) -> None:
        self.start_cluster()
        await self.run_ctl("move alice gateway-0")
        alice = await self.log_on("alice")
        await self.run_ctl("move alice gateway-1")
        await self.check_echo(alice)
        location = json.loads(await self.run_ctl("--json locate alice"))
        self.assertGreater(location["connections"][0]["rtt_ms"], 0)
        attempts = [attempt for attempt in location["attempts"] if attempt["outcome"] == "committed"]
        self.assertEqual(attempts[0]["node"], "admission-0")
        self.assertEqual(attempts[-1]["target"], "gateway-1")
        self.assertGreater(min(attempts[-1]["prepare_ms"], attempts[-1]["freeze_ms"]), 0)
