"""P2, judged from the audit logs: counts survive restarts, and each handoff keeps its bound."""

import collections
import dataclasses

MAX_COUNT_CAP = 255
STEP_ORDER = ("PROVISIONAL_ADD", "SUBTRACT", "FINAL_ADD")
REMOVALS_OUTSIDE_HANDOFFS = ("EXPIRED", "EVICTED", "RESTORED", "VACCINATED", "WITHDRAWN")


@dataclasses.dataclass
class Change:
    """A staged count, and the step or the removal reason that the log gives for it."""

    address: str
    count: int
    is_message: bool
    step: str | None = None
    handoff_id: str | None = None
    label_count: int | None = None
    given_count: int = 0
    removal: str | None = None


def parse_audit_log(text):
    """Yields ("load", counts), ("commit", changes) and ("interrupt", changes).

    A load is omitted if the process may have died while it listed the counts. The changes of an
    interrupt were staged and may have been committed.
    """
    lines = text.split("\n")[:-1]
    if lines and lines[0] != "version 2":
        raise ValueError(f"expected an audit log of version 2, but it starts with {lines[0]!r}")
    staged, loaded, counted_address, sealed_address = [], None, None, None
    for kind, *fields in map(str.split, lines[1:]):
        if kind == "loaded":
            # A new network file reloads the copies without reopening the store.
            loaded = loaded or {}
            loaded[fields[0]] = int(fields[1])
            continue
        if loaded is not None:
            yield "load", loaded
            loaded = None
        if kind == "sealed":
            sealed_address = fields[0]
        elif kind == "count":
            staged.append(Change(fields[0], int(fields[1]), fields[0] == sealed_address))
            sealed_address = None
        elif kind == "step":
            change = staged[-1]
            change.step, change.handoff_id, change.given_count = *fields[:2], int(fields[2])
        elif kind == "capped":
            staged[-1].label_count = int(fields[0])
        elif kind == "removed" and fields[1] == counted_address:
            # The removal of a cache copy follows no count.
            staged[-1].removal = fields[0]
        elif kind in ("commit", "open"):
            yield "commit" if kind == "commit" else "interrupt", staged
            staged, loaded = [], {} if kind == "open" else None
        counted_address = fields[0] if kind == "count" else None
    yield "interrupt", staged


class HandoffChecker:
    def __init__(self, report):
        self.report = report
        self.steps = collections.defaultdict(list)
        self.authors = {}
        self.exempt_addresses = set()
        self.withdrawals = set()
        self.capped_counts = set()
        # The largest first count, which the cap must not be below.
        self.max_assigned_count = 0
        self._nodes = []

    def add_node(self, name):
        self._nodes.append(NodeCounts(name, self))
        return self._nodes[-1]

    def check_handoffs(self):
        """Call it once all nodes have replayed their logs."""
        for handoff_id, steps in self.steps.items():
            self._check_handoff(handoff_id, steps)
        self._check_cap()
        for address, name in self.withdrawals:
            if self.authors.get(address, name) != name:
                self.report.add_violation("count", f"{name} withdrew the foreign copy {address}")
        held = {address for node in self._nodes for address, count in node.counts.items() if count}
        self.report.figures["envelopes"] = len(self.authors)
        for address in self.authors.keys() - held:
            if address in self.exempt_addresses:
                self.report.figures["envelopes_ended_outside_handoffs"] += 1
            else:
                self.report.add_violation("last_copy", f"no node holds envelope {address}")
        for address in held - self.authors.keys() - self.exempt_addresses:
            self.report.add_violation("count", f"no node created envelope {address}")

    def _check_cap(self):
        """The network's settings determine one cap, for each label of every node."""
        cap = min(self.capped_counts, default=MAX_COUNT_CAP)
        self.report.figures["count_cap"] = cap if self.capped_counts else 0
        if len(self.capped_counts) > 1 or not self.max_assigned_count <= cap <= MAX_COUNT_CAP:
            self.report.add_violation(
                "count", f"caps of {self.capped_counts}, but a count of {self.max_assigned_count}"
            )

    def _check_handoff(self, handoff_id, steps):
        names = sorted((change.step for change, _ in steps), key=STEP_ORDER.index)
        description = f"handoff {handoff_id} has the durable steps and differences {steps}"
        identities = {(change.address, change.given_count) for change, _ in steps}
        if tuple(names) != STEP_ORDER[: len(names)] or len(identities) > 1:
            self.report.add_violation("handoff_order", description)
        # The exchange could have stopped after any step, so each prefix must keep the bound.
        bound = (steps[0][0].given_count + 1) // 2
        total = 0
        for _, difference in sorted(steps, key=lambda step: STEP_ORDER.index(step[0].step)):
            total += difference
            if abs(total) > bound:
                self.report.add_violation("handoff_bound", description)
        # Copies on other nodes can hide this from the final totals, but neither side knows of them.
        is_custody = any(change.step == "SUBTRACT" and change.count == 0 for change, _ in steps)
        if is_custody and steps[0][0].given_count + total <= 0:
            self.report.add_violation("last_copy", description)
        self.report.figures["handoffs"] += 1
        self.report.figures[f"handoffs_ended_after_{names[-1].lower()}"] += 1


class NodeCounts:
    """The durable counts of one node, as its audit logs imply them."""

    def __init__(self, name, checker):
        self.counts = {}
        self._name = name
        self._checker = checker
        self._report = checker.report
        self._interrupted = []
        self._is_restored = False
        self._awaits_restored_load = False
        self._stale_addresses = set()
        # The addresses that this node had used before its latest restore.
        self._lost_addresses = set()

    def handle_restore(self):
        self._checker.exempt_addresses.update(self.counts)
        self._checker.exempt_addresses.update(change.address for change in self._interrupted)
        authors = self._checker.authors
        self._lost_addresses = {address for address in authors if authors[address] == self._name}
        self._is_restored = self._awaits_restored_load = True

    def replay_log(self, text):
        for kind, content in parse_audit_log(text):
            if kind == "load":
                self._check_load(content)
            elif kind == "commit":
                self._apply_changes(content)
            elif content:
                self._interrupted = content

    def handle_ready(self):
        """The daemon served requests, so it has finished with any restore."""
        if self._stale_addresses:
            self._add_violation("restore", f"kept {len(self._stale_addresses)} restored envelopes")
        self._is_restored, self._stale_addresses = False, set()

    def _add_violation(self, check, description):
        self._report.add_violation(check, f"{self._name} {description}")

    def _check_load(self, loaded):
        self._report.figures["store_loads"] += 1
        interrupted, self._interrupted = self._interrupted, []
        if self._awaits_restored_load:
            self._awaits_restored_load = False
            self._stale_addresses = set(loaded)
        elif loaded == self.counts:
            self._report.figures["interrupted_commits_lost"] += bool(interrupted)
        else:
            self._apply_changes(interrupted)
            self._report.figures["interrupted_commits_kept"] += bool(interrupted)
            if differences := sorted(loaded.items() ^ self.counts.items()):
                self._add_violation(
                    "durability", f"loaded {len(differences)} wrong counts: {differences[:4]}"
                )
        self.counts = loaded

    def _apply_changes(self, changes):
        for change in changes:
            previous = self.counts.get(change.address, 0)
            if change.removal:
                self._check_removal(change, previous)
                self.counts[change.address] = change.count
                if change.count == 0:
                    del self.counts[change.address]
                continue
            self.counts[change.address] = change.count
            if change.step in STEP_ORDER:
                self._checker.steps[change.handoff_id].append((change, change.count - previous))
            elif not self._is_valid_outside_handoff(change, previous):
                self._add_violation("count", f"changed a count of {previous}: {change}")

    def _is_valid_outside_handoff(self, change, previous):
        if change.step == "CAP":
            if change.label_count is None:
                return False
            self._checker.capped_counts.add(change.label_count)
            return previous > change.count >= change.label_count
        self._checker.max_assigned_count = max(self._checker.max_assigned_count, change.count)
        is_new = change.address not in self._checker.authors
        self._checker.authors[change.address] = self._name
        return previous == 0 if is_new else self._may_reuse_address(change)

    def _may_reuse_address(self, change):
        """A handshake's repeat keeps its address, and a restore forgets the resets of its day."""
        is_repeat = (change.address, self._name) in self._checker.withdrawals
        figure = "handshakes_repeated" if is_repeat else "addresses_reused_after_restore"
        self._report.figures[figure] += 1
        return not change.is_message and (is_repeat or change.address in self._lost_addresses)

    def _check_removal(self, change, previous):
        self._stale_addresses.discard(change.address)
        self._report.figures["evictions"] += change.removal == "EVICTED"
        if change.removal == "RESTORED" and not self._is_restored:
            self._add_violation("restore", f"dropped {change.address} without a restore")
        if change.removal == "WITHDRAWN":
            self._checker.withdrawals.add((change.address, self._name))
        removed_count = previous - change.count
        if removed_count > 0 and change.removal in REMOVALS_OUTSIDE_HANDOFFS:
            self._checker.exempt_addresses.add(change.address)
        elif removed_count:
            self._add_violation("count", f"removed {removed_count} copies: {change}")
