"""The documented procedures of the operator and the offices."""

import base64
import threading

from bridge import Bridge
from links import Links
from node import PORTS_PER_NODE, Node, run_command
from topology import (
    BRIDGED_OFFICE,
    DEPARTING_WORKER,
    RELAYS_CSV,
    STAFF,
    VILLAGE_LONGITUDES,
    get_group_names,
    get_staff_id,
)


class Deployment:
    def __init__(self, options, record):
        self.nodes = {}
        self.links = Links(self.nodes)
        self.bridge = None
        self.record = record
        self.operator_jar = options.previous_jar
        self.has_departure = False
        self.has_replacement = False
        self.directory = options.out
        self._base_port = options.base_port
        self._network_directory = options.out / "net"
        self._operator_lock = threading.RLock()

    def list_nodes(self, *roles):
        nodes = [node for node in list(self.nodes.values()) if not node.is_destroyed]
        return [node for node in nodes if not roles or node.role in roles]

    def run_operator_command(self, *arguments):
        with self._operator_lock:
            self.record.append_event("operator", arguments=list(map(str, arguments)))
            return run_command(
                self.operator_jar, *arguments, "--network-dir", self._network_directory
            )

    def create_network(self):
        relays_path = self.directory / "relays.csv"
        relays_path.write_text(RELAYS_CSV)
        run_command(
            self.operator_jar, "network", "create", relays_path, "--out", self._network_directory,
            "--no-encrypt", "--set", "privacy_delay_seconds=2",
        )  # fmt: skip

    def publish_network_file(self):
        """Gives the file to one node. All others must get it through encounters and hubs."""
        with self._operator_lock:
            content = (self._network_directory / "network.dpn").read_bytes()
        body = {"file": base64.b64encode(content).decode()}
        self.nodes[BRIDGED_OFFICE].call_api_or_raise("PUT", "/v1/network", body)

    def add_node(self, name, role, village):
        base_port = self._base_port + PORTS_PER_NODE * len(self.nodes)
        directory = self.directory / "nodes" / name
        node = Node(name, role, village, self.operator_jar, directory, base_port, self.record)
        node.append_event("node", role=role, village=village)
        self.nodes[name] = node
        return node

    def enroll_node(self, node):
        """Writes the node's code, or a relay's bundle."""
        if node.role == "relay":
            self.run_operator_command("relay", "provision", node.village, "--out", node.directory)
            (node.directory / f"{node.village.lower()}.bundle").replace(node.directory / "code")
            return
        arguments = [node.village]
        if node.role == "gateway":
            arguments = ["--courier", node.name, "--gateway", "--route", node.village]
        elif node.role == "hub":
            arguments = ["--hub", node.name, "--address", f"127.0.0.1:{node.public_port}"]
            self.links.add_hub(node)
        self.run_operator_command("network", "enroll", "--out", node.directory / "code", *arguments)

    def initialize_node(self, node):
        """A hub creates its node at its first start."""
        code_path = node.directory / "code"
        if node.role == "relay":
            node.run_command("relay", "install", code_path)
        elif node.role != "hub":
            position = f"--position=0,{VILLAGE_LONGITUDES[node.village]}"
            node.run_command("init", "--enrollment", code_path, "--no-encrypt", position)

    def install_node(self, node):
        self.enroll_node(node)
        self.initialize_node(node)
        node.start_daemon()

    def add_office(self, office):
        key = office.call_api_or_raise("GET", "/v1/office")["key"]
        self.run_operator_command("network", "add-office", office.name, key)
        self.publish_network_file()

    def list_staff(self, office_name):
        departed = DEPARTING_WORKER if self.has_departure else None
        return [name for name in STAFF[office_name] if name != departed]

    def sync_staff(self, office):
        team_name, list_name = get_group_names(office.name)
        with office.lock:
            workers = self.list_staff(office.name)
            rows = ["id,name,village,team,supervisor,lists"]
            for name in workers:
                supervisor_id = "" if name == workers[0] else get_staff_id(workers[0])
                cells = [get_staff_id(name), name, self.nodes[name].village, team_name]
                rows.append(",".join([*cells, supervisor_id, list_name]))
            sheet_path = office.directory / "staff.csv"
            sheet_path.write_text("\n".join(rows) + "\n")
            cards_directory = office.directory / "cards"
            output = office.run_command(
                "staff", "sync", sheet_path, "--cards", cards_directory, "--yes"
            )
            office.append_event("sync", workers=workers, output=output)

    def get_card(self, office, worker_name):
        rows = office.call_api_or_raise("GET", "/v1/staff")
        return next(row["card"] for row in rows if row["name"] == worker_name)

    def replace_card(self, office, worker_name):
        office.call_api_or_raise("POST", "/v1/replacements", {"name": worker_name})
        self.sync_staff(office)
        return self.get_card(office, worker_name)

    def start_bridge(self):
        office = self.nodes[BRIDGED_OFFICE]
        with office.lock:
            self.bridge = Bridge(office)
            self.bridge.start_process()

    def kill_processes(self):
        if self.bridge:
            self.bridge.kill_process()
        for node in list(self.nodes.values()):
            node.kill_process()
