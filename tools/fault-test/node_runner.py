"""Runs one daemon through set-up, a fault phase and a calm phase.

Runners take no orders from each other. One that is started again with the same arguments, as after
a power loss, continues from its record.
"""

import json
import os
import random
import shutil
import signal
import socket
import threading
import time
import traceback

import disk
from clock import set_clock_offset
from daemon import Daemon, run_command
from group_load import GroupClient, list_group_state
from invitations import exchange_invitations
from links import LinkForwarder
from load import LoadClient
from plan import (
    GATEWAY_DAILY_MEGABYTES,
    GATEWAY_KEY_FILE,
    NETWORK_FILE,
    PORTS_PER_NODE,
    Plan,
    get_code_file,
    get_longitude,
    get_node_name,
)
from record import Record

START_TIMEOUT_SECONDS = 90
HANDOFF_TIMEOUT_SECONDS = 2
# The last exceeds the link timeout of about 10 s.
PAUSE_SECONDS = (0.5, 2, 2, 12)
PAUSE_PROBABILITY = 0.15
STARTUP_KILL_PROBABILITY = 0.15
HANDOFF_KILL_PROBABILITY = 0.6
FILL_PROBABILITY = 0.12
COPY_PROBABILITY = 0.3


class NodeRunner:
    def __init__(self, options):
        self._options = options
        self._plan = Plan.load(options.plan)
        self._index = options.index
        hosts = list(map(socket.gethostbyname, options.hosts.split(",")))
        self._addresses = [
            (hosts[index % len(hosts)], options.base_port + PORTS_PER_NODE * index)
            for index in range(self._plan.node_count)
        ]
        options.record.mkdir(parents=True, exist_ok=True)
        options.disk.mkdir(parents=True, exist_ok=True)
        self._record = Record(options.record)
        self._filler_path = options.disk / "filler"
        self._snapshot_directory = options.record / "snapshot"
        self._startup_seconds = 2
        self._clock_offset_seconds = self._plan.get_clock_offset_seconds(self._index)
        self._groups = self._plan.list_groups(self._index)
        self._daemon = Daemon(
            options.jar,
            options.disk / "node",
            options.record,
            self._record,
            self._build_link_options(),
            self._addresses[self._index][1] + 1,
        )

    def _build_link_options(self):
        options = ["--listen", "%s:%d" % self._addresses[self._index]]
        gateways = self._plan.list_gateways()
        if self._index in gateways:
            options += ["--gateway-key-file", self._options.plan / GATEWAY_KEY_FILE]
            options += ["--gateway-daily-megabytes", GATEWAY_DAILY_MEGABYTES]
            for other in gateways:
                host, port = self._addresses[other]
                if other <= self._index:
                    flag = "--gateway-listen" if other == self._index else "--gateway-peer"
                    options += [flag, f"{host}:{port + 2}"]
        return options

    def run_phases(self):
        threading.excepthook = _abort_process
        try:
            self._resume_or_set_up()
            self._start_load()
            while self._get_elapsed_seconds() < self._plan.fault_seconds:
                self._run_fault_cycle()
            self._release_file_system()
            self._sleep_until(self._plan.fault_seconds + self._plan.calm_seconds)
            self._finish_run()
        finally:
            self._daemon.end_process()

    def _get_elapsed_seconds(self):
        return time.time() - self._options.start_time

    def _sleep_until(self, elapsed_seconds):
        time.sleep(max(0, elapsed_seconds - self._get_elapsed_seconds()))

    def _sleep_in_fault_phase(self, seconds):
        self._sleep_until(min(self._get_elapsed_seconds() + seconds, self._plan.fault_seconds))

    def _resume_or_set_up(self):
        if self._record.events:
            if not self._record.find_last_event("set_up"):
                raise RuntimeError(f"{self._options.record} has a record with an unfinished set-up")
            last = self._record.find_last_event("start", "ready", "kill", "exit", "host_crash")
            self._record.append_event("host_crash", was_ready=last["kind"] == "ready")
            self._release_file_system()
            last = self._record.find_last_event("restore_begin", "restore_end")
            if last and last["kind"] == "restore_begin":
                self._restore_snapshot()
            self._start_daemon()
            return
        storage_bytes = self._plan.get_storage_bytes(self._index)
        if self._index in self._plan.list_gateways():
            source = ["--enrollment", self._options.plan / get_code_file(self._index)]
        else:
            source = ["--network", self._confirm_network_copy()]
        run_command(
            self._options.jar, "init", "--data-dir", self._daemon.data_directory,
            *source, "--no-encrypt", "--storage-bytes", storage_bytes,
            "--role", "relay" if self._plan.is_relay(self._index) else "phone",
            f"--position=0,{get_longitude(self._plan.get_home_zone(self._index))}",
        )  # fmt: skip
        self._start_daemon()
        exchange_invitations(self._plan, self._index, self._daemon, self._addresses)
        calm_time = self._options.start_time + self._plan.fault_seconds
        self._record.append_event(
            "set_up", capacity_bytes=storage_bytes, node_count=self._plan.node_count,
            calm_time=calm_time, end_time=calm_time + self._plan.calm_seconds,
            contacts=list(map(get_node_name, self._plan.list_contacts(self._index))),
            clock_offset_seconds=self._clock_offset_seconds, groups=self._groups,
            home_zone=self._plan.get_home_zone(self._index),
            separation_time=self._options.start_time + self._plan.get_connect_seconds(),
        )  # fmt: skip
        self._sleep_until(0)

    def _confirm_network_copy(self):
        """An operator's directory that was copied to this machine enrolls only once confirmed."""
        original = self._options.plan / NETWORK_FILE
        copy = shutil.copytree(original.parent, self._options.record / "network")
        run_command(self._options.jar, "network", "confirm", "--network-dir", copy)
        return copy / original.name

    def _start_load(self):
        clock = self._get_elapsed_seconds
        forwarder = LinkForwarder(self._plan, self._index, self._addresses, clock)
        client = LoadClient(self._plan, self._index, self._daemon, self._record, clock)
        for target in (
            forwarder.forward_packets,
            client.send_messages,
            client.receive_messages,
            GroupClient(self._plan, self._index, self._daemon, client, clock).use_groups,
            lambda: client.install_rotations(self._options.plan),
            lambda: client.update_links(forwarder),
        ):
            threading.Thread(target=target, daemon=True).start()

    def _start_daemon(self):
        set_clock_offset(self._daemon.data_directory, self._clock_offset_seconds)
        start = time.monotonic()
        self._daemon.start_process()
        if not self._daemon.wait_until_ready(START_TIMEOUT_SECONDS):
            # The checker reports the failure. The retry keeps the rest of the run meaningful.
            self._record.append_event("start_failure")
            self._daemon.end_process()
            self._release_file_system()
            self._daemon.start_process()
            if not self._daemon.wait_until_ready(START_TIMEOUT_SECONDS):
                raise RuntimeError("the daemon failed to start twice; see daemon.log")
        self._startup_seconds = time.monotonic() - start
        self._list_state()

    def _list_state(self):
        for path in ("/v1/outbox", "/v1/inbox", "/v1/status", "/v1/contacts"):
            self._daemon.call_api("GET", path)

    def _run_fault_cycle(self):
        """Runs the daemon, perhaps paused or on a full disk, then kills and restarts it."""
        if self._options.fill_disk and random.random() < FILL_PROBABILITY:
            self._record.append_event("disk_full")
            disk.fill_file_system(self._filler_path)
        self._sleep_in_fault_phase(random.uniform(0, 2 * self._plan.mean_uptime_seconds))
        if random.random() < PAUSE_PROBABILITY:
            self._wait_for_handoff()
            remaining_seconds = max(0, self._plan.fault_seconds - self._get_elapsed_seconds())
            self._daemon.pause_process(min(random.choice(PAUSE_SECONDS), remaining_seconds))
            self._sleep_in_fault_phase(1)
        if random.random() < 0.5:
            self._release_file_system()
        if random.random() < HANDOFF_KILL_PROBABILITY:
            self._wait_for_handoff()
        if self._get_elapsed_seconds() >= self._plan.fault_seconds:
            return
        self._daemon.end_process()
        if self._plan.is_restorable(self._index) and random.random() < COPY_PROBABILITY:
            self._release_file_system()
            self._copy_data_directory()
        if random.random() < STARTUP_KILL_PROBABILITY:
            self._daemon.start_process()
            time.sleep(random.uniform(0.5, 1) * self._startup_seconds)
            self._daemon.end_process()
        self._start_daemon()

    def _wait_for_handoff(self):
        """Returns as soon as the audit log shows a new handoff step, or after a timeout."""
        deadline = time.monotonic() + HANDOFF_TIMEOUT_SECONDS
        with open(self._daemon.audit_path, "rb") as audit_log:
            audit_log.seek(0, os.SEEK_END)
            while time.monotonic() < deadline and b"step " not in audit_log.read():
                time.sleep(0.002)
        time.sleep(random.choice((0, 0, 0.005, 0.05)))

    def _release_file_system(self):
        last = self._record.find_last_event("disk_full", "disk_free")
        self._filler_path.unlink(missing_ok=True)
        if last and last["kind"] == "disk_full":
            self._record.append_event("disk_free")

    def _copy_data_directory(self):
        """Alternates between taking a snapshot and restoring it."""
        last = self._record.find_last_event("snapshot", "restore_end")
        if last and last["kind"] == "snapshot":
            self._restore_snapshot()
        elif last or self._has_established_contacts():
            disk.replace_directory(self._daemon.data_directory, self._snapshot_directory)
            self._record.append_event("snapshot")

    def _has_established_contacts(self):
        """docs/promises.md: a backup recovers neither an unanswered invitation nor a later list."""
        name = get_node_name(self._index)
        expected_names = set(map(get_node_name, self._plan.list_contacts(self._index)))
        expected_names.update(group["name"] for group in self._groups if group["creator"] == name)
        for event in reversed(self._record.events):
            if event["kind"] == "response" and event["status"] == 200:
                if self._record.events[event["request"]]["path"] == "/v1/contacts":
                    contacts = event["body"]
                    return isinstance(contacts, list) and expected_names <= {
                        contact["name"] for contact in contacts if contact["state"] == "established"
                    }
        return False

    def _restore_snapshot(self):
        directory = self._daemon.data_directory
        if self._record.find_last_event("restore_begin", "snapshot")["kind"] == "snapshot":
            self._record.append_event("restore_begin")
        if self._record.find_last_event("restore_begin", "old_inbox")["kind"] == "restore_begin":
            # The restore erases the only evidence of the latest deliveries.
            output = run_command(self._options.jar, "inbox", "--json", "--data-dir", directory)
            messages = [json.loads(line) for line in output.split("\n") if line]
            self._record.append_event("old_inbox", messages=messages)
        disk.replace_directory(self._snapshot_directory, directory)
        set_clock_offset(directory, self._clock_offset_seconds)
        self._record.append_event("restore_end")

    def _finish_run(self):
        """Lists the final state after one more kill, so that it comes from the disk."""
        body = {"limit": 1_000_000, "include_possible_duplicates": True}
        self._daemon.call_api("POST", "/v1/receive", body)
        self._daemon.end_process()
        self._start_daemon()
        list_group_state(self._daemon, self._groups)
        self._daemon.end_process(signal.SIGTERM)
        # For the analysis of a violation. The original may be on a temporary file system.
        disk.replace_directory(self._daemon.data_directory, self._options.record / "final-data")
        self._record.append_event("finish")


def _abort_process(arguments):
    """A dead load thread would silently weaken the test."""
    traceback.print_exception(arguments.exc_value)
    os.kill(os.getpid(), signal.SIGTERM)
