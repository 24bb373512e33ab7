"""A vaccine deletes a message's copies, counted or cached, only after its delivery."""

import math

from message_checks import CLOCK_SKEW_SECONDS


class VaccineChecker:
    def __init__(self, report):
        self._report = report
        self._message_ids = {}
        self._first_removals = {}

    def read_log(self, node_name, text):
        staged_ids = {}
        for kind, *fields in map(str.split, text.split("\n")[:-1]):
            if kind == "sealed":
                staged_ids[fields[0]] = fields[1]
            elif kind in ("commit", "open"):
                # The address of a seal that was lost before its commit is used again.
                self._message_ids.update(staged_ids if kind == "commit" else {})
                staged_ids = {}
            elif kind == "removed" and fields[0] == "VACCINATED":
                self._report.figures["copies_vaccinated"] += 1
                removal = (int(fields[2]) / 1000, node_name)
                first = self._first_removals.setdefault(fields[1], removal)
                self._first_removals[fields[1]] = min(first, removal)

    def check_vaccines(self, delivery_times):
        """delivery_times maps each delivered message's ID to the time of its delivery."""
        for address, (time, node_name) in self._first_removals.items():
            # Receipts and handshakes have no ID, and no client sees their delivery.
            if message_id := self._message_ids.get(address):
                self._report.figures["message_envelopes_vaccinated"] += 1
                if time + CLOCK_SKEW_SECONDS < delivery_times.get(message_id, math.inf):
                    self._report.add_violation(
                        "false_vaccine", f"{node_name} deleted message {message_id} at {time}"
                    )
