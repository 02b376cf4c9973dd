import asyncio
import subprocess

import hst
from isolated_cluster import (
    DEFAULT_HOSTS,
    TIMEOUT,
    IsolatedClusterTestCase,
    kill_process,
    wait_until,
    write_hosts,
)


class NameTest(IsolatedClusterTestCase):
    async def test_shutdown_moves_connections_to_a_gateway_with_a_new_address(self) -> None:
        await self.create_cluster()
        await self.start_nodes()
        await self.move_account("gateway-0")
        reader, writer = await hst.log_on([("admission-0.test", 7000)], self.config, self.token)
        self.processes["gateway-1"].terminate()
        await self.processes["gateway-1"].wait()
        write_hosts(DEFAULT_HOSTS | {"gateway-1": "127.0.2.3"})
        await self.start_nodes("gateway-1")
        self.processes["gateway-0"].terminate()
        self.assertEqual(await self.processes["gateway-0"].wait(), 0, self.read_log("gateway-0"))
        await self.check_echo(reader, writer)
        self.assertEqual(writer.get_extra_info("peername"), ("127.0.2.3", 7002))

    async def test_unresolved_name_affects_only_its_node(self) -> None:
        await self.create_cluster()
        write_hosts({name: ip for name, ip in DEFAULT_HOSTS.items() if name != "gateway-1"})
        await self.start_nodes("admission-0", "gateway-0")
        await self.check_connect_command()
        self.assertRegex(
            await self.run_command("ctl", "status"), "gateway-0 .*serving.*\ngateway-1 .*unreachable"
        )
        # The systemd unit restarts a node after any status but 2.
        self.assertIn(
            "gateway-1.test", await self.run_command("node", "--name", "gateway-1", expected_status=1)
        )
        write_hosts(DEFAULT_HOSTS)
        await self.start_nodes("gateway-1")
        reader, writer = await hst.log_on([("admission-0.test", 7000)], self.config, self.token)
        await self.move_account("gateway-1")
        await self.check_echo(reader, writer)
        self.assertEqual(writer.get_extra_info("peername"), ("127.0.1.3", 7002))

    async def test_feed_follows_nodes_to_new_addresses(self) -> None:
        await self.create_cluster()
        await self.start_nodes()
        await self.run_command("connect", "--account", "alice", input_text="first\n")
        await self.start_process("feed", "hst", "log", "--follow", "--raw")
        for index, name in enumerate(DEFAULT_HOSTS):
            await self.restart_node_at(name, f"127.0.2.{index + 1}")
        await self.run_command("connect", "--account", "alice", input_text="second\n")
        output = self.processes["feed"].stdout
        assert output is not None
        self.assertEqual(await asyncio.wait_for(output.readline(), TIMEOUT), b"second\n")

    async def test_names_that_are_published_to_etcd_are_resolved_again(self) -> None:
        await self.create_cluster()
        await self.use_etcd()
        await self.start_nodes()
        await self.check_connect_command()
        await self.restart_node_at("gateway-1", "127.0.2.3")
        await self.move_account("gateway-0")
        reader, writer = await hst.log_on([("admission-0.test", 7000)], self.config, self.token)
        await self.move_account("gateway-1")
        await self.check_echo(reader, writer)
        self.assertEqual(writer.get_extra_info("peername"), ("127.0.2.3", 7002))

    async def test_nodes_follow_the_controller_to_a_new_address(self) -> None:
        await self.create_cluster()
        self.cluster_file.write_text(
            self.cluster_file.read_text().replace("127.0.1.200", "controller-0.test")
        )
        write_hosts(DEFAULT_HOSTS | {"controller-0": "127.0.1.200"})
        await self.start_nodes()
        await kill_process(self.processes["controller-0"])
        write_hosts(DEFAULT_HOSTS | {"controller-0": "127.0.2.200"})
        await self.start_controller()
        await self.run_command("ctl", "--reply-timeout", "40s", "revoke", "alice")

    async def test_generated_cluster_file_keeps_host_names(self) -> None:
        await self.create_cluster()
        text = await self.generate_cluster_file("--hosts", "gateway-0.test")
        self.assertIn('\naddress = "gateway-0.test:7000"\nmetrics_address', text)

    async def test_bridge_follows_a_new_address_and_keeps_it_during_an_outage(self) -> None:
        await self.create_cluster()
        await self.start_process(
            "bridge", "hst", "connect", "--account", "alice", "--listen", "127.0.0.1:9000"
        )
        write_hosts(DEFAULT_HOSTS | {"admission-0": "127.0.2.1"})
        await self.start_nodes()
        await wait_until(lambda: "127.0.2.1" in self.read_log("bridge"))
        write_hosts()
        await self.check_echo(*await asyncio.open_connection("127.0.0.1", 9000))

    async def test_bridge_logons_that_start_with_the_old_address_succeed(self) -> None:
        await self.create_cluster()
        await self.start_process(
            "bridge", "hst", "connect", "--account", "alice", "--listen", "127.0.0.1:9000"
        )
        streams = [await asyncio.open_connection("127.0.0.1", 9000) for _ in range(3)]
        write_hosts(DEFAULT_HOSTS | {"admission-0": "127.0.2.1"})
        await self.start_nodes()
        for reader, writer in streams:
            await self.check_echo(reader, writer)


class AddressFamilyTest(IsolatedClusterTestCase):
    async def test_clients_without_ipv4_log_on_move_and_resume(self) -> None:
        await self.create_cluster("peer_address = '[2001:db8::1{index}]:700{index}'")
        ipv4_hosts = {name: f"192.0.2.1{index}" for index, name in enumerate(DEFAULT_HOSTS)}
        ipv6_hosts = {name: f"2001:db8::1{index}" for index, name in enumerate(DEFAULT_HOSTS)}
        for name in DEFAULT_HOSTS:
            subprocess.check_call(["ip", "address", "add", ipv4_hosts[name], "dev", "lo"])
            subprocess.check_call(["ip", "address", "add", ipv6_hosts[name], "dev", "lo", "nodad"])
        write_hosts(ipv4_hosts, ipv6_hosts)
        await self.start_nodes()
        await self.move_account("gateway-0")
        await self.check_connect_command()
        for ip in ipv4_hosts.values():
            subprocess.check_call(["ip", "address", "delete", f"{ip}/32", "dev", "lo"])

        await self.check_connect_command()
        _, writer = await hst.open_connection("admission-0.test", 7000, self.config)
        writer.transport.abort()
        reader, writer = await hst.log_on(
            [("admission-0.test", 7000)],
            self.config,
            self.token,
            failover_timeout=1,
            resume_callback=lambda _: True,
        )
        await self.move_account("gateway-1")
        await self.check_echo(reader, writer)
        await self.wait_for_replication()
        await kill_process(self.processes["gateway-1"])
        await self.check_echo(reader, writer)
