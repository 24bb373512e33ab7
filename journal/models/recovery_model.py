"""Enumerates the interleavings of recovery by generations; see ../recovery-generations.md.

The network is the set of all packets ever sent. Any of them can arrive at any time, or never,
which covers loss, duplication and reordering. A restore picks any time for its generation, which
covers wrong clocks. From every reachable state, the model then runs a network without faults and
counts the round trips until both ends send on one confirmed session.

usage: recovery_model.py RESTORES REKEYS CLONES [RULE_TO_OMIT]
"""

import sys
from collections import Counter, namedtuple

RESTORE_COUNT, REKEY_COUNT, CLONE_COUNT = map(int, sys.argv[1:4])
OMITTED_RULE = sys.argv[4] if len(sys.argv) > 4 else None
DEADLINE_ROUND_TRIPS = 8
# Two live copies can exceed each other for as long as the network withholds every confirmation.
MAX_EXCEED_COUNT = 2

ORIGINAL = (0, 0)
NO_VERSION = (ORIGINAL, 0)
# A generation is (time, random bits), a version is (generation, serial), and a session is the pair
# of versions whose shares key it.
Device = namedtuple(
    "Device", "side version peer session pending catching_up contests exceeded stopped"
)
Reset = namedtuple("Reset", "side version peer has_share combined")
Data = namedtuple("Data", "side session")


def create_reset(device, has_share=True):
    combined = has_share and device.session is not None
    return Reset(device.side, device.version, device.peer, has_share, combined)


def draw_share(device, generation):
    return device._replace(version=(generation, device.version[1] + 1), session=None, pending=True)


def handle_higher_generation(device, higher):
    own = device.version[0]
    outbid = higher == (own[0] + 1, device.exceeded) and OMITTED_RULE != "outbid"
    contests = device.contests and OMITTED_RULE != "contest"
    if not device.catching_up and (outbid or not contests):
        return device._replace(stopped=True, pending=False, session=None), None
    device = draw_share(device, (higher[0] + 1, own[1]))._replace(exceeded=higher[1])
    return device, create_reset(device)


def handle_packet(device, packet):
    """Returns the next state of the device, and the packet that it sends or None."""
    if device.stopped or packet.side == device.side:
        return device, None
    if isinstance(packet, Data):
        if packet.session == device.session:
            device = device._replace(pending=False, catching_up=False)
        return device, None
    if packet.peer[0] > device.version[0]:
        return handle_higher_generation(device, packet.peer[0])
    if not packet.has_share:
        return device, None
    if packet.version < device.peer:
        is_lower = packet.version[0] < device.peer[0] and OMITTED_RULE != "highest"
        return device, create_reset(device, has_share=False) if is_lower else None
    replaces = device.session and packet.version[0] > device.peer[0] and OMITTED_RULE != "redraw"
    if packet.version > device.peer and (replaces or not device.pending):
        device = draw_share(device, device.version[0])
    if not device.pending:
        return device, Data(device.side, device.session)
    answers = packet.combined and packet.peer == device.version
    if answers or packet.version > device.peer:
        versions = (device.version, packet.version)
        session = versions if device.side == 0 else versions[::-1]
        device = device._replace(peer=packet.version, session=session)
    if answers:
        device = device._replace(pending=False, catching_up=False)
        return device, Data(device.side, device.session)
    return device, create_reset(device)


def list_successors(state):
    devices, network, restores, rekeys, clones = state

    def replace(index, device, packet, *budgets):
        changed = devices[:index] + (device,) + devices[index + 1 :]
        return (changed, network | {packet} if packet else network) + budgets

    for index, device in enumerate(devices):
        for packet in network:
            changed, reply = handle_packet(device, packet)
            if not CLONE_COUNT or changed.version[0][0] % 10 <= MAX_EXCEED_COUNT:
                yield replace(index, changed, reply, restores, rekeys, clones)
        if rekeys and not device.stopped:
            changed = draw_share(device, device.version[0])
            yield replace(index, changed, create_reset(changed), restores, rekeys - 1, clones)
        # The random bits are distinct, and lie above or below those of earlier restores.
        bits = RESTORE_COUNT - restores + 1
        for generation in ((10, -bits), (10, bits), (20, bits)) if restores else ():
            peer = device.peer if OMITTED_RULE == "forget" else NO_VERSION
            new = Device(device.side, (generation, 1), peer, None, True, True, True, None, False)
            yield replace(index, new, create_reset(new), restores - 1, rekeys, clones)
            if clones:
                yield replace(len(devices), new, create_reset(new), restores - 1, rekeys, clones - 1)


def count_round_trips(devices):
    """Runs lossless rounds, each of which delivers the repeats and the last round's replies."""
    replies = []
    for round_count in range(2 * DEADLINE_ROUND_TRIPS + 1):
        live = [device for device in devices if not device.stopped]
        if sorted(device.side for device in live) == [0, 1]:
            if live[0].session == live[1].session and not live[0].pending and not live[1].pending:
                return round_count / 2
        packets = replies + [create_reset(device) for device in live if device.pending]
        if not packets:
            # A copy that missed its notice is silent, and no session includes it.
            pairs = [(a, b) for a in live for b in live if a.side < b.side and a.session == b.session]
            return round_count / 2 if len(pairs) == 1 else None
        replies, devices = [], list(devices)
        for packet in dict.fromkeys(packets):
            for index in range(len(devices)):
                devices[index], reply = handle_packet(devices[index], packet)
                replies += [reply] if reply else []
    return None


def main():
    first = [
        Device(side, NO_VERSION, NO_VERSION, "first", False, False, False, None, False)
        for side in (0, 1)
    ]
    start = (tuple(first), frozenset(), RESTORE_COUNT, REKEY_COUNT, CLONE_COUNT)
    visited, stack = {start}, [start]
    while stack:
        for successor in list_successors(stack.pop()):
            if successor not in visited:
                visited.add(successor)
                stack.append(successor)
    results = Counter()
    for devices, has_clone in {(state[0], state[4] < CLONE_COUNT) for state in visited}:
        if not has_clone and any(device.stopped for device in devices):
            results["only device stopped"] += 1
        else:
            round_trips = count_round_trips(devices)
            results["missed deadline" if round_trips is None else f"{round_trips} round trips"] += 1
    print(sys.argv[1:], len(visited), "states;", dict(sorted(results.items())))


main()
