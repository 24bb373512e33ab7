"""A vaccine deletes a message's copies, counted or cached, only after its delivery."""

import math

from message_checks import CLOCK_SKEW_SECONDS


class VaccineChecker:
    def __init__(self, report):
        self._report = report
        # By address: the IDs of the messages in its latest committed envelope.
        self._message_ids = {}
        self._first_removals = {}
        # By node: the seals of an interrupted commit, which the next load may show to be durable.
        self._interrupted_ids = {}

    def read_log(self, node_name, text):
        staged_ids = {}
        interrupted_ids = self._interrupted_ids.setdefault(node_name, {})
        for kind, *fields in map(str.split, text.split("\n")[:-1]):
            if kind not in ("version", "open", "loaded"):
                # The address of a seal that was lost before its commit is used again.
                interrupted_ids.clear()
            if kind == "sealed":
                staged_ids.setdefault(fields[0], set()).add(fields[1])
            elif kind == "removed" and fields[0] == "WITHDRAWN":
                # A bundle that has not left is sealed again at its address.
                staged_ids.pop(fields[1], None)
            elif kind == "loaded" and fields[0] in interrupted_ids:
                # An address that had an envelope before may still have that one.
                ids = interrupted_ids[fields[0]]
                self._message_ids[fields[0]] = ids & self._message_ids.get(fields[0], ids)
            elif kind in ("commit", "open"):
                (self._message_ids if kind == "commit" else interrupted_ids).update(staged_ids)
                staged_ids = {}
            elif kind == "removed" and fields[0] == "VACCINATED":
                self._report.figures["copies_vaccinated"] += 1
                removal = (int(fields[2]) / 1000, node_name)
                first = self._first_removals.setdefault(fields[1], removal)
                self._first_removals[fields[1]] = min(first, removal)
        interrupted_ids.update(staged_ids)

    def check_vaccines(self, delivery_times):
        """delivery_times maps each delivered message's ID to the time of its delivery."""
        for address, (time, node_name) in self._first_removals.items():
            # Receipts and handshakes have no ID, and no client sees their delivery.
            for message_id in sorted(self._message_ids.get(address, ())):
                self._report.figures["message_envelopes_vaccinated"] += 1
                if time + CLOCK_SKEW_SECONDS < delivery_times.get(message_id, math.inf):
                    self._report.add_violation(
                        "false_vaccine", f"{node_name} deleted message {message_id} at {time}"
                    )
