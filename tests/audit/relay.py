"""Stands in for `hst proxy` where a test must cut links and redirect a node's addresses on demand."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from .cluster import Cluster

Address = tuple[str, int]
CLIENTS = "clients"


class Relay:
    def __init__(self, cluster: Cluster) -> None:
        self.host = cluster.host
        self.listen_addresses = {node: cluster.get_address(node, "address") for node in cluster.nodes}
        self.senders = {address: node for node, address in self.listen_addresses.items()}
        self.cut_links: set[tuple[str, str]] = set()  # (sender, receiver), each a node or CLIENTS.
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
            if (node, sender) not in self.cut_links:
                listener.sendto(reply, source)

        if (listener, source) not in self.aliases:
            self.aliases[listener, source] = self.open_socket((self.host, 0), forward_reply)
        if (sender, node) not in self.cut_links:
            self.aliases[listener, source].sendto(datagram, self.listen_addresses[node])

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
