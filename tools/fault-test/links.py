"""Forwards a daemon's outgoing links, with delay, loss, duplication and partitions."""

import heapq
import random
import selectors
import socket
import time

MAX_DELAY_SECONDS = 0.03
LOSS_PROBABILITY = 0.02
DUPLICATE_PROBABILITY = 0.01
POLL_SECONDS = 0.1


class LinkForwarder:
    """Has one UDP socket per peer. The daemon dials that socket instead of the peer."""

    def __init__(self, plan, index, node_addresses, get_elapsed_seconds):
        self._plan = plan
        self._index = index
        self._node_addresses = node_addresses
        self._get_elapsed_seconds = get_elapsed_seconds
        self._selector = selectors.DefaultSelector()
        self._sockets = []
        self._dialer_addresses = {}
        self._queue = []
        for peer in range(plan.node_count):
            peer_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            peer_socket.bind((node_addresses[index][0], 0))
            self._selector.register(peer_socket, selectors.EVENT_READ, peer)
            self._sockets.append(peer_socket)

    def get_dial_address(self, peer):
        return "%s:%d" % self._sockets[peer].getsockname()

    def forward_packets(self):
        """Runs until the process ends."""
        while True:
            timeout = self._queue[0][0] - time.monotonic() if self._queue else POLL_SECONDS
            for key, _ in self._selector.select(timeout):
                self._receive_packet(key.data)
            while self._queue and self._queue[0][0] <= time.monotonic():
                _, peer, packet, destination = heapq.heappop(self._queue)
                self._sockets[peer].sendto(packet, destination)

    def _receive_packet(self, peer):
        packet, source = self._sockets[peer].recvfrom(65536)
        if source == self._node_addresses[peer]:
            destination = self._dialer_addresses.get(peer)
        else:
            self._dialer_addresses[peer] = source
            destination = self._node_addresses[peer]
        elapsed_seconds = self._get_elapsed_seconds()
        side = self._plan.get_partition_side(elapsed_seconds)
        if destination is None or (peer in side) != (self._index in side):
            return
        copy_count = 1
        if elapsed_seconds < self._plan.fault_seconds:
            copy_count += random.random() < DUPLICATE_PROBABILITY
            copy_count -= random.random() < LOSS_PROBABILITY
        for _ in range(copy_count):
            due = time.monotonic() + random.uniform(0.8, 1) * MAX_DELAY_SECONDS
            heapq.heappush(self._queue, (due, peer, packet, destination))
