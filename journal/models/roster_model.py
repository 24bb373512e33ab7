"""Enumerates the histories of one team member's roster entry; see journal/group-roster.md.

A history is a sequence of the creator's changes, backups and restores, the member's leaves, and
the creator's merges of any entry issued so far. Another phone may then get any subset of the
entries (loss) in any order (reordering), each any number of times (duplication), and finally
exchanges entries with a phone that got the rest.

Usage: python3 roster_model.py [DEPTH]
"""

import collections
import itertools
import sys

Entry = collections.namedtuple("Entry", "kind version names device")
State = collections.namedtuple("State", "own backup device issued")
ACTIVE, REMOVED, LEFT = "active", "removed", "left"


def rank_by_named_removal(entry):
    if entry.kind == ACTIVE:
        return entry.names, entry.version
    return entry.version, 0


def select_rank(rule, history):
    """Returns the sort key of an entry under `rule`, or None if the last arrival wins."""

    def get_term(entry):
        if entry.kind != ACTIVE:
            return history[entry]
        ends = [end for end in history if end.kind != ACTIVE and end.version == entry.names]
        return history[ends[0]] + 1 if ends else 0

    return {
        "arrival": None,
        "version": lambda entry: (entry.version, entry.kind == LEFT),
        "term": lambda entry: (get_term(entry), entry.kind != ACTIVE, entry.version),
        "named": rank_by_named_removal,
    }[rule], get_term


def merge(rank, current, entry):
    return entry if current is None or rank is None or rank(entry) > rank(current) else current


def list_successors(rule, state, step):
    """`issued` pairs each entry with the term that it ends. `step` is the clock."""
    issued = dict(state.issued)
    rank, get_term = select_rank(rule, issued)
    own = state.own

    def issue(entry, term, **changes):
        return state._replace(issued=state.issued + ((entry, term),), **changes)

    if own is None or own.kind != ACTIVE:
        entry = Entry(ACTIVE, step, own.version if own else 0, state.device)
        yield issue(entry, 0, own=entry)
    else:
        entry = Entry(REMOVED, step, 0, own.device)
        yield issue(entry, get_term(own), own=entry)
        entry = Entry(ACTIVE, step, own.names, step)
        yield issue(entry, 0, own=entry, device=step)
    yield state._replace(backup=(own, state.device))
    yield state._replace(own=state.backup[0], device=state.backup[1])
    for entry in issued:
        yield state._replace(own=merge(rank, own, entry))
        if entry.kind == ACTIVE and entry._replace(kind=LEFT) not in issued:
            yield issue(entry._replace(kind=LEFT), get_term(entry))


def compute_expected(entries):
    """The latest removal or leave stands unless an entry names it; then the latest device holds."""
    end = max((entry.version for entry in entries if entry.kind != ACTIVE), default=0)
    active = [entry for entry in entries if entry.kind == ACTIVE and entry.names == end]
    return max(active, key=lambda entry: entry.version).device if active else None


def violates(rule, issued):
    rank, _ = select_rank(rule, dict(issued))
    entries = [entry for entry, _ in issued]
    expected = compute_expected(entries)
    # The entries that two phones can hold after each subset, in any order and with duplicates.
    reached = {(frozenset(), None)}
    frontier = list(reached)
    while frontier:
        subset, current = frontier.pop()
        for entry in entries:
            successor = (subset | {entry}, merge(rank, current, entry))
            if successor not in reached:
                reached.add(successor)
                frontier.append(successor)
    for (first_set, first), (second_set, second) in itertools.product(reached, repeat=2):
        if first and second and len(first_set | second_set) == len(entries):
            result = merge(rank, first, second)
            if (result.device if result.kind == ACTIVE else None) != expected:
                return True
    return False


def main():
    depth = int(sys.argv[1]) if len(sys.argv) > 1 else 7
    for rule in ("arrival", "version", "term", "named"):
        states = {State(None, (None, 0), 0, ())}
        histories = set()
        for step in range(1, depth + 1):
            states = {new for state in states for new in list_successors(rule, state, step)}
            histories |= {state.issued for state in states}
        failed = sum(violates(rule, issued) for issued in histories)
        print(f"{rule}: {failed} of {len(histories)} histories end in a wrong roster")


if __name__ == "__main__":
    main()
