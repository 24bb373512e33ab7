"""Real networks and daemons, made with the packaged jar's commands."""

import base64
import http.client
import json
import os
import pathlib
import secrets
import socket
import subprocess
import sys
import tempfile
import time
import unittest

from encounter import ENVELOPE_BYTES_BY_CLASS, HEADER_BYTES, Encounter, encode_header
from link import Link
from network_file import NetworkFile

ROOT = pathlib.Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tools/fault-test"))
from daemon import build_command, run_command  # noqa: E402

JAR = os.environ.get("DRIFTPOST_JAR", ROOT / "cli/target/driftpost.jar")
RELAYS_CSV = ROOT / "docs/examples/relays.csv"
# The positions of two relays of RELAYS_CSV, which are in adjoining zones.
FORD, MARKET = (-3.33, 36.74), (-3.37, 36.68)
TIMEOUT_SECONDS = 30


def wait_until(get_result):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after {TIMEOUT_SECONDS} s")
        time.sleep(0.02)
    return result


def create_envelopes(count, zone, lifetime_hours=24):
    """Returns envelopes of several size classes, with random addresses and ciphertexts."""
    expiry_hour, envelopes = int(time.time()) // 3600 + lifetime_hours, []
    for index in range(count):
        header = encode_header(index % 15, secrets.randbits(64), expiry_hour, zone)
        envelopes.append(header + os.urandom(ENVELOPE_BYTES_BY_CLASS[index % 15] - HEADER_BYTES))
    return envelopes


class DaemonTestCase(unittest.TestCase):
    """The tests of a subclass share one daemon, which its `setUpClass` starts."""

    @classmethod
    def setUpClass(cls):
        directory = tempfile.TemporaryDirectory(prefix="driftpost-conformance-")
        cls.addClassCleanup(directory.cleanup)
        cls.network_directory = pathlib.Path(directory.name, "network")
        cls.data_directory = pathlib.Path(directory.name, "node")

    @classmethod
    def create_network(cls, *options):
        run_command(JAR, "network", "create", RELAYS_CSV, "--out", cls.network_directory,
                    "--office", "Ford", *options)  # fmt: skip

    @classmethod
    def read_network_file(cls):
        return NetworkFile((cls.network_directory / "network.dpn").read_bytes())

    @classmethod
    def run_operator_command(cls, *arguments):
        return run_command(JAR, *arguments, "--network-dir", cls.network_directory)

    @classmethod
    def run_node_command(cls, *arguments):
        return run_command(JAR, *arguments, "--data-dir", cls.data_directory)

    @classmethod
    def start_phone(cls, *network_options):
        """Creates a network, and starts the operator's node, a phone whose home is at FORD."""
        cls.create_network(*network_options)
        cls.data_directory = cls.network_directory / "node"
        cls.start_daemon()

    @classmethod
    def start_process(cls, *options, command_prefix=()):
        command = build_command(JAR, "run", "--data-dir", cls.data_directory, "--exit-with-stdin",
                                *options)  # fmt: skip
        process = subprocess.Popen(
            [*command_prefix, *command], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        cls.addClassCleanup(process.communicate, timeout=TIMEOUT_SECONDS)

    @classmethod
    def start_daemon(cls, *options):
        cls.start_process(*options)
        address_path = cls.data_directory / "api-address"
        api_address = wait_until(lambda: address_path.exists() and address_path.read_text().strip())
        cls._api_port = int(api_address.rpartition(":")[2])
        status = cls.call_api("GET", "status")
        cls.daemon_address = "127.0.0.1", int(status["listen_address"].rpartition(":")[2])
        cls.zone = status["current_zone"]
        cls.network = NetworkFile(base64.b64decode(cls.call_api("GET", "network")["file"]))

    @classmethod
    def call_api(cls, method, path, **fields):
        token = (cls.data_directory / "api-token").read_text().strip()
        connection = http.client.HTTPConnection("127.0.0.1", cls._api_port, TIMEOUT_SECONDS)
        try:
            body = json.dumps(fields) if fields else None
            connection.request(method, f"/v1/{path}", body, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            result = json.loads(response.read())
        finally:
            connection.close()
        assert response.status == 200, f"{method} {path} returned {response.status}: {result}"
        return result

    def find_zone(self, position):
        return self.network.find_zone(self.network.project_position(*position))

    def open_socket(self, address=("127.0.0.1", 0)):
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        # The daemon keeps an encounter until its timeout, so a later test must not get the port.
        self.addClassCleanup(udp_socket.close)
        udp_socket.bind(address)
        return udp_socket

    def open_link(self, network_key=None):
        return Link(self.open_socket(), network_key or self.network.key, self.daemon_address)

    def start_encounter(self, **options):
        return Encounter(self.open_link(), **options)

    def store_envelopes(self, envelopes, copy_count=1):
        """Hands `envelopes` to the daemon in an encounter of their own."""
        stored = self.start_encounter().hand_off_envelopes(envelopes, copy_count)
        self.assertEqual(stored, envelopes)
        return envelopes
