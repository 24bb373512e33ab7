"""The phases of a run, from the previous release to the final listings."""

import math
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import topology
from clients import CUSTODY, PROBE, Client
from deployment import Deployment
from faults import FaultInjector

ENCOUNTER_SECONDS = 5
CONNECT_TIMEOUT_SECONDS = 240
# A calm phase ends once the number of pending messages has not fallen for this long. It exceeds
# a gateway's longest delay before it redials a hub.
STALL_SECONDS = 70
MIN_CALM_SECONDS = 20
SET_UP_THREAD_COUNT = 5
CUSTODY_ROUND_COUNT = 5
CUSTODY_FAULT_SECONDS = 60


def run_in_parallel(function, items):
    with ThreadPoolExecutor(SET_UP_THREAD_COUNT) as executor:
        return list(executor.map(function, items))


def set_cut_off(nodes, is_cut_off):
    for node in nodes:
        node.is_cut_off = is_cut_off


def list_stored_state(client):
    """The daemon has been killed and has no peers, so its listings come from the disk."""
    client.node.start_daemon()
    client.advance_cursors()
    client.node.call_api_or_raise("GET", "/v1/alarms")
    client.node.kill_process()


class Loops:
    """Threads that each repeat one action until they are stopped."""

    def __init__(self):
        self._stop_event = threading.Event()
        self._threads = []

    def start_loop(self, action, get_delay_seconds=lambda: 0):
        def repeat_action():
            while not self._stop_event.wait(get_delay_seconds()):
                action()

        self._threads.append(threading.Thread(target=repeat_action, daemon=True))
        self._threads[-1].start()

    def stop_loops(self):
        self._stop_event.set()
        for thread in self._threads:
            thread.join()


class Scenario:
    def __init__(self, options, record):
        self._options = options
        self._record = record
        self._deployment = Deployment(options, record)
        self._nodes = self._deployment.nodes
        self._clients = {}
        self._injectors = {}
        self._only_peer = None
        self._send_loops, self._fault_loops, self._read_loops = Loops(), Loops(), Loops()
        self._link_loops = Loops()

    def run_phases(self):
        try:
            self._set_up_previous_release()
            self._upgrade_network()
            self._roll_out_offices()
            self._run_incidents()
            self._run_calm_phases()
            self._run_custody_phase()
            self._list_final_state()
        finally:
            self._deployment.kill_processes()

    def _begin_phase(self, phase):
        print(time.strftime("%H:%M:%S"), phase, flush=True)
        self._record.append_event("phase", phase=phase)

    def _wait_until(self, description, is_done):
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while not is_done():
            if time.monotonic() > deadline:
                self._record.append_event("timeout", description=description)
                return
            time.sleep(1)

    def _set_up_previous_release(self):
        self._begin_phase("set_up")
        deployment = self._deployment
        deployment.create_network()
        nodes = [deployment.add_node(*row) for row in topology.INITIAL_NODES]
        key_path = self._options.out / "gateway.key"
        key_path.write_bytes(os.urandom(32))
        listener, *_ = gateways = deployment.list_nodes("gateway")
        for gateway in gateways:
            flag = "--gateway-listen" if gateway is listener else "--gateway-peer"
            address = f"127.0.0.1:{listener.tcp_port}"
            gateway.extra_options = ["--gateway-key-file", key_path, flag, address]
            deployment.enroll_node(gateway)
        for gateway in gateways:
            deployment.initialize_node(gateway)
        run_in_parallel(lambda gateway: gateway.start_daemon(), gateways)
        run_in_parallel(deployment.install_node, [node for node in nodes if node not in gateways])
        for node in nodes:
            self._start_encounters(node)
        for inviter, invitee in topology.INVITED_PAIRS:
            body = {"name": invitee}
            uri = self._nodes[inviter].call_api_or_raise("POST", "/v1/invitations", body)["uri"]
            body = {"name": inviter, "uri": uri}
            self._nodes[invitee].call_api_or_raise("POST", "/v1/contacts", body)
        self._wait_until(
            "the invitations are answered",
            lambda: all(self._has_contacts(pair[0], pair[1:]) for pair in topology.INVITED_PAIRS),
        )
        for name, (creator, *members) in topology.INVITED_GROUPS.items():
            body = {"name": name, "members": members, "announce_only": name.startswith("list-")}
            self._nodes[creator].call_api_or_raise("POST", "/v1/groups", body)
            for member in members:
                self._wait_until(
                    f"{member} has accepted {name}",
                    lambda: self._nodes[member].call_api(
                        "POST", "/v1/contacts/accept", {"name": name}
                    ),
                )
        self._begin_phase("previous_release")
        for node in nodes:
            self._start_clients_and_faults(node)
        # These snapshots are first restored under the current release.
        for node in deployment.list_nodes("phone", "gateway", "relay"):
            time.sleep(self._options.fault_seconds / 60)
            self._injectors[node.name].take_snapshot()

    def _upgrade_network(self):
        """Follows CHANGELOG.md, while the load and the faults continue."""
        self._begin_phase("upgrade")
        deployment = self._deployment
        deployment.run_operator_command("network", "update", "--set", "protocol_version=4", "--yes")
        deployment.publish_network_file()
        time.sleep(ENCOUNTER_SECONDS)
        # This leaves messages pending: first with carriers, and then with their senders.
        for nodes in (deployment.list_nodes("gateway"), deployment.list_nodes()):
            set_cut_off(nodes, True)
            time.sleep(2 * ENCOUNTER_SECONDS)
        random.shuffle(nodes)
        run_in_parallel(lambda node: self._injectors[node.name].upgrade_node(), nodes)
        deployment.operator_jar = self._options.jar
        deployment.run_operator_command("network", "update", "--yes")
        for name in topology.HUB_NAMES:
            self._add_node(name, "hub", None)
        deployment.publish_network_file()

    def _add_node(self, name, role, village):
        node = self._deployment.add_node(name, role, village)
        self._deployment.install_node(node)
        if role != "hub":
            self._start_encounters(node)
        self._start_clients_and_faults(node)
        return node

    def _roll_out_offices(self):
        self._begin_phase("roll_out")
        names = [topology.BRIDGED_OFFICE, topology.LOST_OFFICE]
        for name in names:
            self._deployment.add_office(self._nodes[name])
        run_in_parallel(self._hand_out_cards, names)
        # Both villages now have a file that names the hubs, on which the gateways depend from their
        # next start.
        for gateway in self._deployment.list_nodes("gateway"):
            gateway.extra_options = []
        bridged_client = self._clients[topology.BRIDGED_OFFICE]
        self._deployment.start_bridge()
        bridge = self._deployment.bridge
        self._send_loops.start_loop(lambda: bridged_client.send_through_bridge(bridge))
        injector = self._injectors[topology.BRIDGED_OFFICE]
        self._fault_loops.start_loop(injector.kill_bridge, injector.get_uptime_seconds)
        run_in_parallel(self._wait_for_staff, names)

    def _hand_out_cards(self, office_name):
        office = self._nodes[office_name]
        self._wait_until(
            f"{office_name} has the network file that names it",
            lambda: (office.call_api("GET", "/v1/office") or {}).get("state") == "active",
        )
        self._deployment.sync_staff(office)
        for name in topology.STAFF[office_name]:
            body = {"uri": self._deployment.get_card(office, name)}
            self._nodes[name].call_api_or_raise("POST", "/v1/contacts", body)

    def _wait_for_staff(self, office_name):
        """No backup recovers a card that was used after it, so the snapshots start here."""
        workers = topology.STAFF[office_name]
        expected_names = [office_name, *workers, *topology.get_group_names(office_name)]
        self._wait_until(
            f"the staff of {office_name} is connected",
            lambda: all(self._has_contacts(name, expected_names) for name in workers),
        )
        for name in (office_name, *workers):
            self._nodes[name].is_restorable = True

    def _has_contacts(self, node_name, expected_names):
        contacts = self._nodes[node_name].call_api("GET", "/v1/contacts") or []
        names = {contact["name"] for contact in contacts if contact["state"] == "established"}
        return set(expected_names) - {node_name} <= names

    def _run_incidents(self):
        self._begin_phase("incidents")
        seconds = self._options.fault_seconds
        end_time = time.monotonic() + seconds
        office = self._nodes[topology.BRIDGED_OFFICE]
        injector = self._injectors[office.name]
        with office.lock:
            injector.take_snapshot()
            office.is_restorable = False

        def run_incident(incident):
            time.sleep(random.uniform(0, 0.3) * seconds)
            incident()

        with ThreadPoolExecutor() as executor:
            results = executor.map(run_incident, [self._replace_office, self._revoke_gateway])
            run_in_parallel(run_incident, [self._remove_worker, self._replace_phone])
            # The office forgets both the departure and the replacement.
            injector.restore_snapshot()
            office.is_restorable = True
            list(results)
        time.sleep(max(0, end_time - time.monotonic()))

    def _remove_worker(self):
        office = self._nodes[topology.BRIDGED_OFFICE]
        with office.lock:
            self._nodes[topology.DEPARTING_WORKER].append_event("incident", incident="departure")
            self._deployment.has_departure = True
            self._deployment.sync_staff(office)

    def _replace_phone(self):
        """The worker starts with an empty disk. The stolen phone keeps running."""
        office, name = self._nodes[topology.BRIDGED_OFFICE], topology.REPLACED_WORKER
        with office.lock:
            self._nodes[name].append_event("incident", incident="theft")
            self._deployment.has_replacement = True
            card = self._deployment.replace_card(office, name)
        phone = self._add_node(topology.REPLACEMENT_PHONE, "worker", self._nodes[name].village)
        phone.call_api_or_raise("POST", "/v1/contacts", {"uri": card})
        expected_names = [office.name, "worker-1", *topology.get_group_names(office.name)]
        self._wait_until(
            f"{phone.name} is connected", lambda: self._has_contacts(phone.name, expected_names)
        )
        phone.is_restorable = True

    def _replace_office(self):
        """The office loses its disk, and has no backup."""
        old_office = self._nodes[topology.LOST_OFFICE]
        with old_office.lock:
            old_office.append_event("incident", incident="office_loss")
            old_office.kill_process()
            old_office.erase_data_directory()
            old_office.is_destroyed = True
        for name in topology.STAFF[old_office.name]:
            with self._nodes[name].lock:
                self._nodes[name].is_restorable = False
                self._nodes[name].snapshot_run = None
        self._deployment.run_operator_command("network", "revoke", old_office.name)
        office = self._add_node(topology.REPLACEMENT_OFFICE, "office", old_office.village)
        self._deployment.add_office(office)
        self._hand_out_cards(office.name)
        self._wait_for_staff(office.name)

    def _revoke_gateway(self):
        self._nodes[topology.REVOKED_GATEWAY].append_event("incident", incident="revocation")
        self._deployment.run_operator_command("network", "revoke", topology.REVOKED_GATEWAY)
        self._deployment.publish_network_file()

    def _run_calm_phases(self):
        self._fault_loops.stop_loops()
        self._send_loops.stop_loops()
        self._deployment.bridge.has_faults = False
        self._begin_phase("calm")
        self._deployment.publish_network_file()
        self._wait_for_delivery()
        self._begin_phase("probes")
        for client in self._list_clients():
            client.send_to_all(PROBE)
        self._wait_for_delivery()

    def _run_custody_phase(self):
        """The senders meet only their gateway, and are then cut off."""
        self._begin_phase("custody")
        first_gateway, exit_gateway = self._nodes["gateway-1"], self._nodes["gateway-2"]
        hubs = self._deployment.list_nodes("hub")
        carriers = self._deployment.list_nodes("phone", "worker", "office", "relay")
        northern = [node for node in carriers if node.village == first_gateway.village]
        # A gateway acts at once on only the first few losses of an exit.
        self._injectors[first_gateway.name].replace_disk()
        self._wait_until(
            f"{first_gateway.name} has reached the hubs",
            lambda: first_gateway.call_api_or_raise("GET", "/v1/status")["links"].get(
                "gateway_connections"
            ),
        )
        set_cut_off([*hubs, *carriers], True)
        for node in filter(lambda node: node.has_messages(), northern):
            for _ in range(CUSTODY_ROUND_COUNT):
                self._clients[node.name].send_to_all(CUSTODY)
        self._only_peer = first_gateway
        time.sleep(2 * ENCOUNTER_SECONDS)
        set_cut_off(northern, False)
        time.sleep(5 * ENCOUNTER_SECONDS)
        set_cut_off(northern, True)
        self._only_peer = None
        set_cut_off(hubs, False)
        fault_loops = Loops()
        for node in (first_gateway, exit_gateway, *hubs):
            injector = self._injectors[node.name]
            injector.may_lose_data = node in hubs
            fault_loops.start_loop(injector.inject_random_fault, lambda: random.uniform(0, 6))
        time.sleep(CUSTODY_FAULT_SECONDS / 2)
        self._injectors[exit_gateway.name].replace_disk()
        set_cut_off([node for node in carriers if node not in northern], False)
        time.sleep(CUSTODY_FAULT_SECONDS / 2)
        fault_loops.stop_loops()
        time.sleep(STALL_SECONDS)
        self._begin_phase("calm_final")
        set_cut_off(northern, False)
        self._wait_for_delivery()

    def _list_final_state(self):
        self._read_loops.stop_loops()
        time.sleep(MIN_CALM_SECONDS)
        self._link_loops.stop_loops()
        for node in self._deployment.list_nodes():
            node.call_api("GET", "/v1/status")
        self._begin_phase("final")
        self._deployment.bridge.kill_process()
        for node in self._deployment.list_nodes():
            node.kill_process()
        run_in_parallel(list_stored_state, self._list_clients())
        for path in sorted(self._options.out.glob("nodes/*/*.log")):
            self._record.append_event("log", node=path.parent.name, text=path.read_text())
        self._begin_phase("finished")

    def _list_clients(self):
        return [client for client in self._clients.values() if not client.node.is_destroyed]

    def _wait_for_delivery(self):
        excluded_names = (topology.DEPARTING_WORKER, topology.REPLACED_WORKER)
        clients = [each for each in self._list_clients() if each.node.name not in excluded_names]
        min_pending_count = math.inf
        start_time = progress_time = time.monotonic()
        while time.monotonic() < progress_time + STALL_SECONDS:
            time.sleep(ENCOUNTER_SECONDS)
            self._accept_used_cards()
            pending_count = sum(client.resend_messages() for client in clients)
            if pending_count < min_pending_count:
                min_pending_count, progress_time = pending_count, time.monotonic()
            if pending_count == 0 and time.monotonic() > start_time + MIN_CALM_SECONDS:
                break
        for client in self._list_clients():
            client.node.list_state()

    def _accept_used_cards(self):
        """docs/office.md: a card that was unused in a backup needs `contact accept`."""
        for office in self._deployment.list_nodes("office"):
            for contact in office.call_api_or_raise("GET", "/v1/contacts"):
                if contact["problem"] == "reconnect_requested":
                    body = {"contact_id": contact["contact_id"]}
                    office.call_api("POST", "/v1/contacts/accept", body)

    def _start_encounters(self, node):
        def choose_peer():
            if not node.is_ready:
                return
            others = [each for each in self._deployment.list_nodes() if each is not node]
            candidates = [each for each in others if each.village == node.village]
            peer = self._only_peer if self._only_peer in candidates else random.choice(candidates)
            address = self._deployment.links.get_dial_address(node, peer)
            node.call_api("PUT", "/v1/peers", {"peers": [address]})

        self._link_loops.start_loop(
            choose_peer, lambda: random.uniform(0.5, 1.5) * ENCOUNTER_SECONDS
        )

    def _start_clients_and_faults(self, node):
        options = self._options
        injector = FaultInjector(self._deployment, node, options.jar, options.mean_uptime_seconds)
        self._injectors[node.name] = injector
        self._fault_loops.start_loop(injector.inject_random_fault, injector.get_uptime_seconds)
        if node.has_messages():
            sends_per_second = options.sends_per_second * random.choice((0.2, 0.2, 0.5, 1, 3))
            client = self._clients[node.name] = Client(node, options.jar, sends_per_second)
            self._send_loops.start_loop(client.send_random_messages)
            self._read_loops.start_loop(client.read_messages)
            self._read_loops.start_loop(client.acknowledge_alarms)
