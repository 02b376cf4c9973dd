"""Stands in for `hst proxy` where a test must cut links and redirect a node's addresses on demand."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from .cluster import Cluster

Address = tuple[str, int]
Link = tuple[str, str]  # (sender, receiver), each a node or CLIENTS.
CLIENTS = "clients"


class Relay:
    def __init__(self, cluster: Cluster) -> None:
        self.host = cluster.host
        self.listen_addresses = {node: cluster.get_address(node, "address") for node in cluster.nodes}
        self.senders = {address: node for node, address in self.listen_addresses.items()}
        self.cut_links: set[Link] = set()
        self.held_links: dict[Link, list[Callable[[], None]]] = {}  # The sends that await release_link().
        self.delay_s = 0.0  # In each direction of every link.
        self.extra_delays_s: dict[Link, float] = {}
        self.sockets: list[socket.socket] = []
        self.aliases: dict[tuple[socket.socket, Address], socket.socket] = {}
        for node in cluster.nodes:
            for key in ("public_address", "peer_address"):
                self.open_socket(cluster.get_address(node, key), partial(self.forward_request, node))

    def open_socket(
        self, address: Address, handle_datagram: Callable[[socket.socket, bytes, Address], None]
    ) -> socket.socket:
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        udp_socket.bind(address)

        def receive_datagrams() -> None:
            with suppress(BlockingIOError):
                while True:
                    handle_datagram(udp_socket, *udp_socket.recvfrom(1 << 16))

        asyncio.get_running_loop().add_reader(udp_socket, receive_datagrams)
        self.sockets.append(udp_socket)
        return udp_socket

    def forward_request(self, node: str, listener: socket.socket, datagram: bytes, source: Address) -> None:
        sender = self.senders.get(source, CLIENTS)

        def forward_reply(_alias: socket.socket, reply: bytes, _node_address: Address) -> None:
            self.forward_datagram((node, sender), listener, reply, source)

        if (listener, source) not in self.aliases:
            self.aliases[listener, source] = self.open_socket((self.host, 0), forward_reply)
        self.forward_datagram(
            (sender, node), self.aliases[listener, source], datagram, self.listen_addresses[node]
        )

    def forward_datagram(
        self, link: Link, udp_socket: socket.socket, datagram: bytes, address: Address
    ) -> None:
        def send_datagram() -> None:
            if udp_socket in self.sockets:
                udp_socket.sendto(datagram, address)

        if link in self.cut_links:
            return
        if link in self.held_links:
            self.held_links[link].append(send_datagram)
        elif delay_s := self.delay_s + self.extra_delays_s.get(link, 0):
            asyncio.get_running_loop().call_later(delay_s, send_datagram)
        else:
            send_datagram()

    def release_link(self, link: Link) -> None:
        for send_datagram in self.held_links.pop(link):
            send_datagram()

    def redirect_node(self, node: str, address: Address) -> None:
        self.listen_addresses[node] = address
        self.senders[address] = node

    def cut_peers(self, node: str) -> None:
        for peer in self.listen_addresses:
            self.cut_links |= {(node, peer), (peer, node)}

    def close_sockets(self) -> None:
        for udp_socket in self.sockets:
            asyncio.get_running_loop().remove_reader(udp_socket)
            udp_socket.close()
        self.sockets.clear()
