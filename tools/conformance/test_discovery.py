"""Discovery by broadcast, between two network namespaces. run-tests creates the first one."""

import json
import shutil
import socket
import subprocess
import unittest

from encounter import CLAIM, EXTENDED_STAY, Encounter
from fixtures import TIMEOUT_SECONDS, DaemonTestCase
from link import MTU_BYTES, Link, create_beacon
from network_file import AD_HOC_KEY

DAEMON_HOST, BROADCAST_HOST = "10.71.0.1", "10.71.0.255"
# A node holds one encounter with each IP address, so each test has its own.
CLIENT_HOSTS = ["10.71.0.2", "10.71.0.3"]
DISCOVERY_PORT = 47480


def is_network_isolated():
    """Returns whether only the loopback interface has an address."""
    if not shutil.which("ip"):
        return False
    interfaces = json.loads(subprocess.check_output(["ip", "-json", "address"]))
    return all(each["ifname"] == "lo" or not each["addr_info"] for each in interfaces)


def run_ip(arguments, command_prefix=()):
    subprocess.run([*command_prefix, "ip", *arguments.split()], check=True)


@unittest.skipUnless(is_network_isolated(), "broadcasts need a network namespace of their own")
class DiscoveryTest(DaemonTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        # This process holds the daemon's namespace, and prints a line once that exists.
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; read line"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        )  # fmt: skip
        cls.addClassCleanup(holder.communicate)
        holder.stdout.readline()
        in_namespace = ["nsenter", "--net", "--target", str(holder.pid)]
        run_ip(f"link add name client0 type veth peer name daemon0 netns {holder.pid}")
        cls.addClassCleanup(run_ip, "link delete client0")
        for host in CLIENT_HOSTS:
            run_ip(f"address add {host}/24 broadcast + dev client0")
        run_ip("link set client0 up")
        run_ip(f"address add {DAEMON_HOST}/24 broadcast + dev daemon0", in_namespace)
        run_ip("link set daemon0 up", in_namespace)
        run_ip("link set lo up", in_namespace)
        cls.run_node_command("init")
        cls.start_process("--listen", f"{DAEMON_HOST}:0", command_prefix=in_namespace)

    def setUp(self):
        self.receiver = self.open_socket((BROADCAST_HOST, DISCOVERY_PORT))
        self.addCleanup(self.receiver.close)
        self.receiver.settimeout(TIMEOUT_SECONDS)

    def receive_beacon(self):
        """Returns the daemon's next beacon and its source address."""
        beacon, source = self.receiver.recvfrom(MTU_BYTES)
        self.assertEqual(source[0], DAEMON_HOST)
        self.assertEqual(beacon, create_beacon(AD_HOC_KEY, nonce=beacon[:8]))
        return beacon, source

    def test_each_beacon_has_a_new_nonce_and_a_new_port_that_accepts_a_handshake(self):
        (first_beacon, first_source), (beacon, source) = (self.receive_beacon() for _ in range(2))
        self.assertNotEqual(beacon, first_beacon)
        self.assertNotEqual(source, first_source)
        link = Link(self.open_socket((CLIENT_HOSTS[0], 0)), AD_HOC_KEY, source)
        self.assertEqual(Encounter(link).receive_record(CLAIM), EXTENDED_STAY)

    def test_daemon_answers_a_beacon(self):
        self.receive_beacon()
        udp_socket = self.open_socket((CLIENT_HOSTS[1], 0))
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, True)
        udp_socket.sendto(create_beacon(AD_HOC_KEY), (BROADCAST_HOST, DISCOVERY_PORT))
        link = Link(udp_socket, AD_HOC_KEY)
        self.assertEqual(Encounter(link).receive_record(CLAIM), EXTENDED_STAY)
