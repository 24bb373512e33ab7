"""Proxies for the UDP links and the hubs' TCP connections. A cut link is silent, and not reset."""

import asyncio
import contextlib
import os
import random
import threading
from pathlib import Path

LOSS_PROBABILITY = 0.01
MAX_DELAY_SECONDS = 0.03
POLL_SECONDS = 0.1


class DatagramProxy(asyncio.DatagramProtocol):
    """Carries the link that one node dials to one peer."""

    def __init__(self, node, peer):
        self._node = node
        self._peer = peer
        self._dialer_address = None
        self._transport = None

    def connection_made(self, transport):
        self._transport = transport

    def datagram_received(self, data, addr):
        destination = ("127.0.0.1", self._peer.udp_port)
        if addr == destination:
            destination = self._dialer_address
        else:
            self._dialer_address = addr
        if self._node.is_cut_off or self._peer.is_cut_off or random.random() < LOSS_PROBABILITY:
            return
        delay_seconds = random.uniform(0.8, 1) * MAX_DELAY_SECONDS
        loop = asyncio.get_running_loop()
        loop.call_later(delay_seconds, self._transport.sendto, data, destination)


class Links:
    def __init__(self, nodes):
        self._nodes = nodes
        self._dial_addresses = {}
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def get_dial_address(self, node, peer):
        key = node.name, peer.name
        if key not in self._dial_addresses:
            transport, _ = self._run_coroutine(
                self._loop.create_datagram_endpoint(
                    lambda: DatagramProxy(node, peer), local_addr=("127.0.0.1", 0)
                )
            )
            self._dial_addresses[key] = "%s:%d" % transport.get_extra_info("sockname")
        return self._dial_addresses[key]

    def add_hub(self, hub):
        def handle_connection(reader, writer):
            return self._forward_connection(hub, reader, writer)

        self._run_coroutine(asyncio.start_server(handle_connection, "127.0.0.1", hub.public_port))

    def _run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _forward_connection(self, hub, gateway_reader, gateway_writer):
        ends = [hub, *self._find_dialers(gateway_writer.get_extra_info("peername")[1])]
        with contextlib.closing(gateway_writer), contextlib.suppress(OSError):
            hub_reader, hub_writer = await asyncio.open_connection("127.0.0.1", hub.tcp_port)
            await asyncio.gather(
                copy_stream(ends, gateway_reader, hub_writer),
                copy_stream(ends, hub_reader, gateway_writer),
            )

    def _find_dialers(self, port):
        """Returns the gateway whose process owns the local TCP port, or an empty list."""
        rows = [
            line.split()
            for table in Path("/proc/net").glob("tcp*")
            for line in table.read_text().splitlines()[1:]
        ]
        sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
        gateways = [node for node in list(self._nodes.values()) if node.role == "gateway"]
        return [node for node in gateways if sockets & list_open_files(node.process)]


def list_open_files(process):
    targets = set()
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{process.pid}/fd").iterdir() if process else []:
            with contextlib.suppress(OSError):
                targets.add(os.readlink(descriptor))
    return targets


async def copy_stream(ends, reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while True:
            data = await reader.read(4096)
            while any(node.is_cut_off for node in ends):
                await asyncio.sleep(POLL_SECONDS)
            if not data:
                return
            writer.write(data)
            await writer.drain()
