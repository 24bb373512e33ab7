"""Extends device_fact_model.py to leaves, blocks, lists, migration, several issuers and competing replacements.

Usage: fact_extension_model.py MAX_STEP_COUNT

Each search runs the built rule, and controls that omit one part of it.
"""
import sys
from collections import Counter, namedtuple

from device_fact_model import BIND, REMOVE, RETIRE, Fact, awaits_device, find_active_device, list_heads, list_retirements

RULE = "proposed"
# A provisional fact has the incarnation -1, and no issuer names it.
PROVISIONAL = -1

# `leaves` holds the indexes of the Bind facts that have a Leave.
Disk = namedtuple("Disk", "facts leaves device retired is_blocked block_stream")
# `last_exclusion` is None unless the last command that a disk or a fact records excludes the member.
World = namedtuple("World", "disk backup stream facts leaves last_addition last_exclusion")


def search(name, start, list_successors, check, max_step_count):
    frontier, visited, counts, examples = [(start, ())], {start}, Counter(), {}
    for _ in range(max_step_count):
        next_frontier = []
        for state, history in frontier:
            for step, successor in list_successors(state):
                if successor not in visited:
                    visited.add(successor)
                    next_frontier.append((successor, history + (step,)))
                    for result in check(successor):
                        counts[result] += 1
                        examples.setdefault(result, history + (step,))
        frontier = next_frontier
    print(f"{name}: {len(visited)} states")
    for result, count in sorted(counts.items()):
        print(f"  {count:7} {result}: {', '.join(examples[result])}")


def select_facts(facts):
    """Any numbered fact supersedes the provisional ones."""
    return frozenset(fact for fact in facts if fact.stream != PROVISIONAL) or facts


def list_overlooked_leaves(facts, leaves, options):
    """Returns the left Bind facts whose device a later incarnation has retired, with no command since."""

    def is_undone(retire, bind):
        later = [fact for fact in facts if (fact.stream, fact.index) > (retire.stream, retire.index)]
        left = leaves & {fact.index for fact in later + [bind]}
        return any(fact.kind == REMOVE for fact in later) or any(
            fact.kind == BIND and fact.parents & left for fact in facts
        )

    retirements = facts if "lasting_leave" in options else list_heads(facts, RULE)
    return {
        bind.index
        for retire in retirements
        if retire.kind == RETIRE
        for bind in facts
        if bind.index in retire.parents & leaves and bind.stream < retire.stream and not is_undone(retire, bind)
    }


def get_status(disk, options):
    facts = select_facts(disk.facts)
    if list_overlooked_leaves(facts, disk.leaves, options):
        return "out"
    quantifier = all if "all_leaves" in options else any
    if find_active_device(facts, RULE):
        return "left" if quantifier(head.index in disk.leaves for head in list_heads(facts, RULE)) else "active"
    has_left = any(head.index in disk.leaves for head in list_heads(facts, RULE))
    return "awaiting" if awaits_device(facts, RULE) and not has_left else "out"


def sign_fact(world, kind, device):
    facts = frozenset(fact for fact in world.disk.facts if fact.stream != PROVISIONAL)
    parents = {fact.index for fact in list_heads(facts, RULE)}
    if kind == BIND:
        parents |= {fact.index for fact in list_retirements(facts, device, RULE)}
        parents |= list_overlooked_leaves(facts, world.disk.leaves, ["lasting_leave"])
    fact = Fact(len(world.facts), kind, device, world.stream, frozenset(parents), 0)
    return world._replace(disk=world.disk._replace(facts=world.disk.facts | {fact}), facts=world.facts | {fact})


def is_added_since_restore(world):
    disk = world.disk
    own = sorted(fact for fact in disk.facts if fact.stream == world.stream > 0)
    removals = {fact.index for fact in disk.facts if fact.kind == REMOVE}
    retirements = {fact.index for fact in disk.facts if fact.kind == RETIRE}
    is_migrated = any(fact.stream == PROVISIONAL for fact in disk.facts)
    return (
        any(
            fact.kind != REMOVE and (fact.parents & removals or not (fact.parents or is_migrated))
            or fact.kind == BIND
            and not fact.parents & retirements
            and len({bind.device for bind in disk.facts if bind.index in fact.parents}) == 1
            for fact in own
        )
        and own[-1].kind == BIND
        and own[-1].index not in disk.leaves
        and not disk.is_blocked
    )


def reconcile_member(world, options, is_caught_up):
    disk = world.disk
    facts, status = select_facts(disk.facts), get_status(disk, options)
    predates_block = "block_stream" in options and all(
        head.stream < disk.block_stream for head in list_heads(facts, RULE)
    )
    if status in ("active", "awaiting") and (disk.is_blocked or predates_block):
        return sign_fact(world, REMOVE, None)
    active = find_active_device(facts, RULE)
    if status == "active" and active in disk.retired:
        return reconcile_member(sign_fact(world, RETIRE, active), options, is_caught_up)
    is_complete = all(fact.parents <= {other.index for other in facts} for fact in facts)
    is_complete |= all(head.stream == world.stream > 0 for head in list_heads(facts, RULE))
    is_repeated = status != "active" and "repeat" in options and is_added_since_restore(world)
    needs_bind = is_repeated or (status == "awaiting" and is_complete)
    if needs_bind and not list_retirements(facts, disk.device, RULE):
        return sign_fact(world, BIND, disk.device)
    if facts and all(fact.stream == PROVISIONAL for fact in facts) and is_caught_up:
        return sign_fact(world, BIND, active) if status == "active" else sign_fact(world, REMOVE, None)
    return world


def receive_fact(world, fact, options):
    was_present = get_status(world.disk, options) in ("active", "awaiting") or is_added_since_restore(world)
    world = world._replace(disk=world.disk._replace(facts=world.disk.facts | {fact}))
    return sign_fact(world, REMOVE, None) if "list" in options and fact.kind == BIND and not was_present else world


def list_member_steps(world, options):
    disk, now = world.disk, len(world.facts)
    if get_status(disk, options) in ("active", "awaiting"):
        yield "remove", sign_fact(world, REMOVE, None)._replace(last_exclusion=now)
    elif not disk.is_blocked:
        yield "add", sign_fact(world, BIND, disk.device)._replace(last_exclusion=None, last_addition=now)
    yield "time out", world
    if disk.is_blocked:
        yield "unblock", world._replace(disk=disk._replace(is_blocked=False))
    else:
        blocked = disk._replace(is_blocked=True, block_stream=world.stream or PROVISIONAL)
        blocked = world._replace(disk=blocked, last_exclusion=("block", world.stream))
        # A disk without facts stands for a backup from before the group.
        is_precautionary = "precaution" in options and world.stream > 0 and disk.facts
        yield "block", sign_fact(blocked, REMOVE, None) if is_precautionary else blocked
        if disk.device == "A":
            yield "replace", world._replace(disk=disk._replace(device="B", retired=frozenset("A")))
    if world.backup != disk:
        yield "backup", world._replace(backup=disk)
        # A block that only the lost disk had is K59.
        lost = isinstance(world.last_exclusion, tuple)
        yield "restore", world._replace(
            disk=world.backup, stream=world.stream + 1, last_exclusion=None if lost else world.last_exclusion
        )
    for fact in sorted(world.facts):
        if fact not in disk.facts:
            yield f"receive {fact.index}", receive_fact(world, fact, options)
        if fact.kind == BIND and fact.stream != PROVISIONAL and fact.index not in world.leaves:
            yield f"leave {fact.index}", world._replace(leaves=world.leaves | {fact.index})
        if fact in disk.facts and fact.index in world.leaves - disk.leaves:
            yield f"receive leave {fact.index}", world._replace(disk=disk._replace(leaves=disk.leaves | {fact.index}))


def check_member(world, options):
    def catch_up(facts):
        state = world._replace(disk=world.disk._replace(leaves=world.leaves))
        for fact in sorted(facts - state.disk.facts):
            state = receive_fact(state, fact, options)
        return reconcile_member(state, options, True)

    final = catch_up(world.facts)
    is_active = get_status(final.disk, options) == "active"
    if is_active and world.last_exclusion is not None:
        yield "removed or blocked member is active"
    binds = [fact for fact in select_facts(final.facts) if fact.kind == BIND]
    # A Leave may be a thief's unless only a restored disk has retired its Bind. A provisional member leaves again by itself.
    retired = {fact.device for fact in final.facts if fact.kind == RETIRE}
    suspects = {
        bind.index
        for bind in binds
        for fact in final.facts
        if fact.kind == RETIRE and fact.device == bind.device and (fact.stream <= bind.stream or bind.index not in fact.parents)
    }
    left = [bind.index for bind in binds if bind.index in world.leaves - suspects]
    uncommanded = {index for index in left if index >= world.last_addition}
    if is_active and uncommanded:
        is_repeated = any(bind.parents & uncommanded for bind in binds)
        yield "cost: a leave crosses a repeated addition" if is_repeated else "member that left is active"
    is_added = any(
        fact.index == world.last_addition and fact.stream == world.stream > 0 and fact.kind == BIND
        for fact in world.facts
    )
    if is_added and not is_active and world.last_exclusion is None and not world.leaves and not retired:
        yield "addition after the restore is undone"
    if is_active and find_active_device(select_facts(final.disk.facts), RULE) in final.disk.retired:
        yield "replaced device is active"
    if reconcile_member(final, options, True) != final:
        yield "reconciler is not idempotent"
    if "few_witnesses" in options and world.last_exclusion is not None and get_status(world.disk, options) == "out":
        if get_status(catch_up(frozenset(fact for fact in world.facts if fact.kind == BIND)).disk, options) == "active":
            yield "member that withholds its removal is active"


def search_member(options, max_step_count):
    facts = frozenset([Fact(0, BIND, "A", PROVISIONAL, frozenset(), 0)] if "migrated" in options else [])
    disk = Disk(facts, frozenset(), "A", frozenset(), False, PROVISIONAL)
    start = reconcile_member(World(disk, disk, 0, facts, frozenset(), 0, None), options, True)
    search(
        " + ".join(options) or "no option",
        start,
        lambda world: (
            (step, reconcile_member(successor, options, successor.stream == 0 or step == "time out"))
            for step, successor in list_member_steps(world, options)
        ),
        lambda world: set(check_member(world, options)),
        max_step_count,
    )


# Two creators are members of each other's teams, which both have device A. Each log alternates
# between Bind (even length) and a retirement (odd length), so lengths stand for the logs.
# `firsthand` marks the creators whose present retirement follows their own `contact replace`.
Creators = namedtuple("Creators", "lengths known is_replaced firsthand known_firsthand")


def set_item(values, index, value):
    return values[:index] + (value,) + values[index + 1 :]


def reconcile_creator(state, index, has_suspend):
    is_reported = state.known[index] % 2 == 1 and (state.known_firsthand[index] or not has_suspend)
    is_replaced = index == 0 and state.is_replaced
    if (state.lengths[index] % 2 == 1) == (is_reported or is_replaced):
        return state
    return state._replace(
        lengths=set_item(state.lengths, index, state.lengths[index] + 1),
        firsthand=set_item(state.firsthand, index, is_replaced),
    )


def deliver_log(state, index):
    return state._replace(
        known=set_item(state.known, index, state.lengths[1 - index]),
        known_firsthand=set_item(state.known_firsthand, index, state.firsthand[1 - index]),
    )


def reconcile_both(state, has_suspend):
    return reconcile_creator(reconcile_creator(state, 0, has_suspend), 1, has_suspend)


def search_creators(has_suspend, max_step_count):
    def list_successors(state):
        step = "reconnect" if state.is_replaced else "replace"
        yield step, reconcile_both(state._replace(is_replaced=not state.is_replaced), has_suspend)
        for index in (0, 1):
            yield f"deliver to {index}", reconcile_both(deliver_log(state, index), has_suspend)

    def check(state):
        for _ in range(8):
            previous, state = state, reconcile_both(deliver_log(deliver_log(state, 0), 1), has_suspend)
        if state != previous:
            yield "the creators sign for ever"
        elif any((length % 2 == 1) != state.is_replaced for length in state.lengths):
            yield "a retirement outlasts its cause"

    start = Creators((0, 0), (0, 0), False, (False, False), (False, False))
    search(f"two creators{' + suspend' * has_suspend}", start, list_successors, check, max_step_count)


# One person's phones are numbered, and all before `phone` are lost. `log` has the phones that a
# team's creator has bound in turn, of which a member knows `known_count`. The member's contact has
# `device`, or None. Its latest replacement has meant the phones below `excluded_below`.
Person = namedtuple("Person", "phone log known_count device former excluded_below")


def search_replacements(options, max_step_count):
    def bind_device(state, device):
        return state._replace(device=device, former=(state.former | {state.device}) - {device, None})

    def list_successors(state):
        if state.phone < 3:
            yield "lose", state._replace(phone=state.phone + 1)
        if state.log[-1] != state.phone:
            yield "creator binds", state._replace(log=state.log + (state.phone,))
        if state.known_count < len(state.log):
            yield "deliver", state._replace(known_count=state.known_count + 1)
        if state.device not in (None, state.phone):
            yield "replace", bind_device(state, None)._replace(excluded_below=state.phone)
        if state.device is None or state.log[state.known_count - 1] == state.phone:
            yield "connect or accept", bind_device(state, state.phone)

    def check(state):
        *retired, bound = state.log[: state.known_count]
        is_contested = "contest" in options and state.former & set(retired) and state.device not in retired
        if bound < state.excluded_below and bound not in state.former and not is_contested:
            yield "team message for a phone that the replacement has meant"
        if bound == state.phone != state.device and is_contested:
            yield "cost: the present phone waits for the owner's answer"

    start = Person(0, (0,), 1, 0, frozenset(), 0)
    search(f"replacements{''.join(' + ' + option for option in options)}", start, list_successors, check, max_step_count)


# Before an upgrade, a creator has given one subject the devices in `history`, with None for a
# removal. Three members each have one version of it, and `is_ended` if another's word has ended that.
Rosters = namedtuple("Rosters", "history versions is_ended")


def search_stated_ends(options, max_step_count):
    def list_successors(state):
        last = len(state.history) - 1
        if last < 3 and not any(state.is_ended):
            for device in {"A", "B", None} - {state.history[-1]}:
                yield f"sign {device}", state._replace(history=state.history + (device,))
        for index in range(3):
            if not any(state.is_ended):
                yield f"deliver to {index}", state._replace(versions=set_item(state.versions, index, last))
            for sender in range(3):
                yield f"{sender} tells {index}", state_end(state, sender, index)

    def get_device(state, index):
        return None if state.is_ended[index] else state.history[state.versions[index]]

    def state_end(state, sender, index):
        is_later = state.versions[sender] >= state.versions[index] or "version" not in options
        ends = "state" in options and is_later and get_device(state, sender) not in ("A", get_device(state, index))
        return state._replace(is_ended=set_item(state.is_ended, index, True)) if ends else state

    def check(state):
        for sender, index in [(sender, index) for sender in range(3) for index in range(3)] * 2:
            state = state_end(state, sender, index)
        latest = max(state.versions)
        for index in range(3):
            if get_device(state, index) not in (None, state.history[latest]):
                is_first = state.history[latest] == "A"
                yield "cost: a return to the first device is not stated" if is_first else "excluded device is active"
            if state.versions[index] == latest and get_device(state, index) != state.history[latest]:
                yield "outdated word ends a member"

    start = Rosters(("A",), (0, 0, 0), (False, False, False))
    name = f"stated ends{''.join(' + ' + option for option in options)}"
    search(name, start, list_successors, lambda state: set(check(state)), max_step_count)


if __name__ == "__main__":
    step_count = int(sys.argv[1])
    for is_built in (True, False):
        search_creators(is_built, step_count)
    for selected in (["contest"], []):
        search_replacements(selected, 2 * step_count)
    for selected in (["state", "version"], ["state"], []):
        search_stated_ends(selected, step_count)
    built = ["precaution", "block_stream", "repeat", "lasting_leave"]
    omissions = [[option for option in built if option != omitted] for omitted in built]
    additions = ([], ["all_leaves"], ["migrated"], ["list", "few_witnesses"], ["few_witnesses"])
    for selected in [built + added for added in additions] + omissions:
        search_member(selected, step_count)
