"""The random faults of one node."""

import random
import shutil
import time

from topology import BRIDGED_OFFICE, REPLACED_WORKER, REPLACEMENT_PHONE

# Each node draws from these without replacement, so that it meets every kind. A fault that does not
# apply to the node, or not yet, becomes a kill.
FAULTS = ["kill", "kill_in_start", "pause", "cut", "copy", "copy", "copy", "empty_disk"]
# The longest exceed the timeouts of a link and of a hub's connection.
OUTAGE_SECONDS = (0.5, 2, 5, 12, 25)


class FaultInjector:
    def __init__(self, deployment, node, current_jar, mean_uptime_seconds):
        self._deployment = deployment
        self._node = node
        self._current_jar = current_jar
        self._mean_uptime_seconds = mean_uptime_seconds
        self._snapshot_path = node.directory / "snapshot"
        self._snapshot_precedes_replacement = False
        self._next_faults = []
        self.may_lose_data = True

    def get_uptime_seconds(self):
        return random.uniform(0, 2 * self._mean_uptime_seconds)

    def inject_random_fault(self):
        node = self._node
        self._next_faults = self._next_faults or random.sample(FAULTS, len(FAULTS))
        fault = self._next_faults.pop()
        if fault in ("copy", "empty_disk") and not self.may_lose_data:
            fault = "kill"
        if fault == "cut":
            self._record_fault(fault)
            node.is_cut_off = True
            time.sleep(random.choice(OUTAGE_SECONDS))
            node.is_cut_off = False
            return
        with node.lock:
            if node.is_destroyed:
                return
            if fault == "pause":
                self._record_fault(fault)
                node.pause_process(random.choice(OUTAGE_SECONDS))
            elif fault == "copy" and node.is_restorable and node.snapshot_run is None:
                self.take_snapshot()
            elif fault == "copy" and node.is_restorable and node.jar == self._current_jar:
                self.restore_snapshot()
            elif fault == "empty_disk" and not node.has_messages() and self._has_hubs():
                self.replace_disk()
            else:
                self._record_fault("kill")
                node.kill_process()
                time.sleep(random.choice((0, 0, 0, 3, 10)))
                if fault == "kill_in_start":
                    self._kill_during_start()
                node.start_daemon()

    def upgrade_node(self):
        """Every second upgrade is killed while it may be converting the store."""
        with self._node.lock:
            self._record_fault("upgrade")
            self._node.list_state()
            self._node.kill_process()
            self._node.jar = self._current_jar
            self._node.is_cut_off = False
            if random.random() < 0.5:
                self._kill_during_start()
            self._node.start_daemon()

    def take_snapshot(self):
        node = self._node
        with node.lock:
            self._stop_processes()
            shutil.rmtree(self._snapshot_path, ignore_errors=True)
            self._snapshot_path.mkdir()
            if node.has_messages() and random.random() < 0.5:
                node.run_command("backup", "export", *self._get_backup_arguments())
            else:
                shutil.copytree(node.data_directory, self._snapshot_path / "data")
            node.snapshot_run = node.run
            self._snapshot_precedes_replacement = not self._deployment.has_replacement
            self._record_fault("snapshot")
            node.start_daemon()
            self._start_bridge()

    def restore_snapshot(self):
        node = self._node
        with node.lock:
            self._stop_processes()
            node.erase_data_directory()
            if (self._snapshot_path / "data").exists():
                shutil.copytree(self._snapshot_path / "data", node.data_directory)
            else:
                node.run_command("backup", "restore", *self._get_backup_arguments())
            node.parent_run = node.snapshot_run
            # Some snapshots are restored more than once.
            if random.random() < 0.7:
                node.snapshot_run = None
            self._record_fault("restore")
            node.start_daemon()
            if node.role == "office":
                self._recover_office()
            self._start_bridge()

    def replace_disk(self):
        node = self._node
        with node.lock:
            self._record_fault("empty_disk")
            node.kill_process()
            node.erase_data_directory()
            if node.role == "relay":
                self._deployment.run_operator_command("relay", "revoke", node.village)
                self._deployment.enroll_node(node)
                node.snapshot_run = None
            self._deployment.initialize_node(node)
            node.start_daemon()

    def kill_bridge(self):
        with self._node.lock:
            self._node.append_event("fault", fault="kill", role="bridge")
            self._deployment.bridge.kill_process()
            self._deployment.bridge.start_process()

    def _recover_office(self):
        """Follows docs/office.md, "After a restore"."""
        has_lost_phone = self._deployment.has_replacement and self._snapshot_precedes_replacement
        if self._node.name != BRIDGED_OFFICE or not has_lost_phone:
            self._deployment.sync_staff(self._node)
            return
        card = self._deployment.replace_card(self._node, REPLACED_WORKER)
        phone = self._deployment.nodes[REPLACEMENT_PHONE]
        with phone.lock:
            phone.call_api_or_raise("POST", "/v1/contacts", {"uri": card})
            phone.snapshot_run = None

    def _kill_during_start(self):
        self._record_fault("kill_in_start")
        self._node.start_process()
        time.sleep(random.uniform(0.4, 2))
        self._node.kill_process()

    def _has_hubs(self):
        return bool(self._deployment.list_nodes("hub"))

    def _has_bridge(self):
        return self._node.name == BRIDGED_OFFICE and self._deployment.bridge

    def _stop_processes(self):
        self._node.kill_process()
        if self._has_bridge():
            self._deployment.bridge.kill_process()

    def _start_bridge(self):
        if self._has_bridge():
            self._deployment.bridge.start_process()

    def _get_backup_arguments(self):
        passphrase_path = self._snapshot_path / "passphrase"
        passphrase_path.write_text("a passphrase for the test")
        return self._snapshot_path / "backup", "--passphrase-file", passphrase_path

    def _record_fault(self, fault):
        self._node.append_event("fault", fault=fault, role=self._node.role)
