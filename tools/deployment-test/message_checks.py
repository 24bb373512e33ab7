"""The checks of storage and delivery. Each yields a description of every violation."""

import collections
import math

import topology
from history import get_message_id, get_person, parse_time

# The API's times are whole seconds.
TIME_TOLERANCE_SECONDS = 1


def check_outbox_loss(history):
    calls_by_sender = collections.defaultdict(list)
    for message in history.messages.values():
        if call := message.get_acknowledged_call():
            calls_by_sender[message.sender].append((message, call))
    for listing in history.list_calls("GET", "/v1/outbox"):
        entries = {(entry["id"], entry["text"]) for entry in listing["response"]}
        for message, call in calls_by_sender[listing["node"]]:
            if (get_message_id(call), message.text) not in entries:
                if history.precedes(call, listing):
                    yield f"{message} is not in the outbox of run {listing['run']}"


def check_inbox_loss(history):
    first_events = collections.defaultdict(dict)
    for event, entry in history.iterate_shown_entries():
        if event["kind"] == "call":
            first_events[event["node"]].setdefault((entry["text"], event["run"]), event)
    for listing in history.list_calls("GET", "/v1/inbox"):
        texts = {entry["text"] for entry in listing["response"]}
        for (text, _), event in first_events[listing["node"]].items():
            if text not in texts and history.precedes(event, listing):
                yield f"'{text}' has left the inbox of {listing['node']}, run {listing['run']}"


def check_contact_loss(history):
    """Contacts of the previous release keep their ID and safety number in all later listings."""
    expected = history.get_last_responses("/v1/contacts", history.phase_times["upgrade"])
    for listing in history.list_calls("GET", "/v1/contacts"):
        if listing["start_time"] < history.phase_times["upgrade"]:
            continue
        numbers = {each["contact_id"]: each["safety_number"] for each in listing["response"]}
        for contact in expected.get(listing["node"], []):
            is_invited = {listing["node"], contact["name"]} in map(set, topology.INVITED_PAIRS)
            if is_invited or contact["name"] in topology.INVITED_GROUPS:
                if numbers.get(contact["contact_id"], "absent") != contact["safety_number"]:
                    yield f"{listing['node']} has lost {contact['name']} in run {listing['run']}"


def check_refused_but_stored(history):
    for listing in history.list_calls("GET", "/v1/outbox"):
        for entry in listing["response"]:
            message = history.messages.get(entry["text"])
            if message and all(call["status"] in (400, 409) for call in message.calls):
                yield f"{message} was refused, and is in the outbox"


def check_idempotency(history):
    for message in history.messages.values():
        calls = [call for call in message.calls if call["status"] == 200]
        if len({get_message_id(call) for call in calls}) > 1:
            yield f"{message} has several IDs"
    for node, outbox in history.get_last_responses("/v1/outbox").items():
        first_ids = {}
        for entry in outbox:
            if first_ids.setdefault(entry["text"], entry["first_id"]) != entry["first_id"]:
                yield f"{node} has stored '{entry['text']}' twice"


def check_altered(history):
    for event, entry in history.iterate_shown_entries():
        message = history.messages.get(entry["text"])
        if message is None:
            yield f"{event['node']} shows '{entry['text']}', which nobody sent"
            continue
        for field in ("alarm", "latitude", "longitude"):
            if (entry.get(field) or None) != (message.request.get(field) or None):
                yield f"{event['node']} shows {message} with {field}={entry.get(field)}"


def check_misdirected(history):
    for message in history.messages.values():
        sender, group = get_person(message.sender), history.groups.get(message.conversation)
        for node, (event, entry) in message.observations.items():
            shown_name = get_person(entry["name" if event["kind"] == "bridge_forward" else "from"])
            shown_author = get_person(entry["author"] or shown_name)
            is_list = message.conversation.startswith("list-")
            if get_person(node) not in (group or [message.conversation]):
                yield f"{node} shows {message}"
            elif shown_name != (message.conversation if group else sender):
                yield f"{node} shows {message} in the conversation {shown_name}"
            elif shown_author != sender and not (is_list and shown_author == shown_name):
                yield f"{node} shows {message} with the author {shown_author}"


def check_duplicate(history):
    """A reader gets a message again only with the mark, after a restore, under the same ID."""
    handouts = collections.defaultdict(list)
    for call in history.list_calls("POST", "/v1/receive") + history.list_calls("GET", "/v1/inbox?"):
        includes_duplicates = "duplicates" in call["path"] or any((call["body"] or {}).values())
        reader = "receive" if call["body"] is not None else f"the cursor {includes_duplicates=}"
        for entry in call["response"]:
            name = f"{reader} of {call['node']} returns '{entry['text']}'"
            if entry.get("possible_duplicate") and not includes_duplicates:
                yield f"{name}, a possible duplicate"
            for earlier_call, earlier_entry in handouts[name]:
                is_marked = entry.get("possible_duplicate")
                if history.is_in_lineage(earlier_call, call["run"]) or not is_marked:
                    yield f"{name} in runs {earlier_call['run']} and {call['run']}"
                elif entry["first_id"] != earlier_entry.get("first_id", earlier_entry["id"]):
                    yield f"{name} under two IDs"
            handouts[name].append((call, entry))
    for call in history.list_calls("GET", "/v1/inbox"):
        counts = collections.Counter(entry["text"] for entry in call["response"])
        yield from (f"{call['node']} lists '{text}' twice" for text in counts if counts[text] > 1)


def check_false_mark(history):
    for message in history.messages.values():
        for node, (event, entry) in message.observations.items():
            ends = (node, message.sender)
            if entry.get("possible_duplicate"):
                if not any(history.has_restored(end, event["time"]) for end in ends):
                    yield f"{node} marks {message} as a possible duplicate without a restore"


def check_cursor_gap(history):
    """Each cursor returns all of the final inbox, apart from the marked messages that it omits."""
    paged = set()
    for call in history.list_calls("GET", "/v1/inbox?"):
        includes_duplicates = "duplicates" in call["path"]
        paged.update((call["node"], includes_duplicates, each["text"]) for each in call["response"])
    for node, inbox in history.get_last_responses("/v1/inbox").items():
        for entry in inbox if node != topology.LOST_OFFICE else []:
            for includes_duplicates in {True, entry["possible_duplicate"]}:
                if (node, includes_duplicates, entry["text"]) not in paged:
                    yield f"the cursor {includes_duplicates=} of {node} skips '{entry['text']}'"


def check_late(history):
    for event, entry in history.iterate_shown_entries():
        message = history.messages.get(entry["text"])
        if not message or "ttl_seconds" not in message.request:
            continue
        call = message.get_acknowledged_call() or message.calls[-1]
        expiry_time = call["time"] + message.request["ttl_seconds"]
        time = parse_time(entry["delivered"])
        if event.get("path") == "/v1/receive":
            time = max(time, event["start_time"])
        if time > expiry_time:
            yield f"{event['node']} got {message} {time - expiry_time:.1f} s after its expiry"


def check_cancellation(history):
    for message in history.messages.values():
        if message.cancellation and message.cancellation["status"] == 200:
            yield from (f"{node} shows the cancelled {message}" for node in message.observations)


def list_present_recipients(message):
    return message.recipients - {topology.DEPARTING_WORKER, topology.LOST_OFFICE}


def list_due_messages(history):
    """Returns the messages that must arrive: the others were lost with a disk, or were stopped."""
    former_names = {
        topology.DEPARTING_WORKER,
        topology.REPLACED_WORKER,
        topology.LOST_OFFICE,
        *topology.get_group_names(topology.LOST_OFFICE),
    }
    return [
        message
        for message in history.messages.values()
        if (call := message.get_acknowledged_call())
        and history.is_on_final_disk(call)
        and message.get_kind() != "expiring"
        and not message.cancellation
        and message.sender not in former_names
        and message.conversation not in former_names - {topology.REPLACED_WORKER}
    ]


def check_undelivered(history):
    for message in list_due_messages(history):
        for person in list_present_recipients(message):
            if not message.has_reached(person):
                yield f"{message} has not reached {person}"


def check_not_recovered(history):
    """What only a lost disk had returns once its sender resends."""
    inboxes = history.get_last_responses("/v1/inbox")
    texts = {(get_person(node), each["text"]) for node in inboxes for each in inboxes[node]}
    for message in list_due_messages(history):
        for person in list_present_recipients(message) - {topology.REPLACED_WORKER}:
            if message.has_reached(person) and (person, message.text) not in texts:
                yield f"{message} has not returned to {person} after its restore"


def check_stranded(history):
    """A message must not wait for the later traffic and faults of the probes and of custody."""
    for message in list_due_messages(history):
        for person in list_present_recipients(message) if message.get_kind() == "durable" else []:
            if history.phase_times["probes"] < message.get_delivery_time(person) < math.inf:
                yield f"{message} reached {person} only after the calm phase"


def check_custody(history):
    """What a gateway has taken crosses failing hubs and a failing exit without the sender."""
    for message in list_due_messages(history):
        for person in list_present_recipients(message) if message.get_kind() == "custody" else []:
            is_late = message.get_delivery_time(person) > history.phase_times["calm_final"]
            if history.villages[person] == "South" and is_late:
                yield f"{message} did not reach {person} from the gateway's custody"


def check_false_receipt(history):
    for listing in history.list_calls("GET", "/v1/outbox"):
        for entry in listing["response"]:
            message = history.messages.get(entry["text"])
            if not message:
                continue
            times = [parse_time(each["delivered"]) for _, each in message.observations.values()]
            count = sum(time < listing["time"] + TIME_TOLERANCE_SECONDS for time in times)
            if count < max(entry["delivered_count"], entry["state"] == "delivered"):
                yield f"{message} has more receipts than its {count} deliveries"


def check_missing_receipt(history):
    outboxes = history.get_last_responses("/v1/outbox")
    states = {entry["text"]: entry["state"] for outbox in outboxes.values() for entry in outbox}
    for message in list_due_messages(history):
        recipients = list_present_recipients(message)
        if recipients and all(map(message.has_reached, recipients)):
            if states.get(message.text) != "delivered":
                yield f"{message} has arrived, and ends as {states.get(message.text)}"
