"""Alters a real record in one detail for each check, which must then report a new violation.

`plant_NAME` belongs to `check_NAME`. It changes the events in place.
"""

import pickle

import topology
from checker import CHECKS
from history import History
from message_checks import list_due_messages
from record import load_events

# It has invited contacts, a staff team and a list, and takes part in no incident.
NODE = "worker-2"
FUTURE_TIME = "2080-01-01T00:00:00Z"


def list_missed_violations(record_path):
    """Returns the names of the checks that miss their planted violation."""
    events = load_events(record_path)
    serialized_events, original = pickle.dumps(events), History(events)
    missed_names = []
    for name, check in CHECKS.items():
        events = pickle.loads(serialized_events)
        globals()[f"plant_{name}"](History(events))
        descriptions = set(check(History(events))) - set(check(original))
        print(f"{name}: {min(descriptions, default='MISSED')}", flush=True)
        if not descriptions:
            missed_names.append(name)
    return missed_names


def get_final_response(history, path, node=NODE):
    return history.get_last_responses(path)[node]


def find_message(history, is_suitable=lambda _: True):
    """Returns a private message that was due, and has arrived."""
    return next(
        message
        for message in list_due_messages(history)
        if message.conversation in message.observations
        and message.conversation not in history.incident_times
        and is_suitable(message)
    )


def list_entries(history, message):
    return [entry for _, entry in history.iterate_shown_entries() if entry["text"] == message.text]


def get_outbox_entry(history, message):
    outbox = get_final_response(history, "/v1/outbox", message.sender)
    return [entry for entry in outbox if entry["text"] == message.text][-1]


def remove_entry(entries, text):
    entries[:] = [entry for entry in entries if entry["text"] != text]


def show_message(history, message, node):
    _, entry = next(iter(message.observations.values()))
    get_final_response(history, "/v1/inbox", node).append(entry)


def plant_incomplete(history):
    history.events.append({"kind": "timeout", "description": "the staff is connected"})


def plant_daemon(history):
    history.list_events("log")[0]["text"] += "IllegalStateException\n\tat Node.run"


def plant_log_leak(history):
    history.list_events("log")[0]["text"] += find_message(history).text


def plant_network_file(history):
    statuses = history.get_last_responses("/v1/status", history.phase_times["final"])
    statuses[NODE]["network_serial_number"] -= 1


def plant_gateway(history):
    status = get_final_response(history, "/v1/status", topology.REVOKED_GATEWAY)
    status["links"]["gateway_connections"] = 1


def plant_outbox_loss(history):
    message = find_message(history)
    remove_entry(get_final_response(history, "/v1/outbox", message.sender), message.text)


def plant_inbox_loss(history):
    get_final_response(history, "/v1/inbox").pop()


def plant_contact_loss(history):
    contacts = get_final_response(history, "/v1/contacts")
    next(each for each in contacts if each["name"] == "phone-1")["safety_number"] = "0"


def plant_refused_but_stored(history):
    for call in find_message(history).calls:
        call["status"] = 409


def plant_idempotency(history):
    message = find_message(history)
    entry = get_outbox_entry(history, message) | {"id": "0", "first_id": "0"}
    get_final_response(history, "/v1/outbox", message.sender).append(entry)


def plant_altered(history):
    get_final_response(history, "/v1/inbox")[0]["text"] += "!"


def plant_misdirected(history):
    show_message(history, find_message(history, lambda each: each.conversation != NODE), NODE)


def plant_duplicate(history):
    first, *_, last = [
        call
        for call in history.list_calls("POST", "/v1/receive")
        if call["node"] == NODE and call["response"]
    ]
    last["response"].append(first["response"][0])


def plant_false_mark(history):
    next(history.iterate_shown_entries())[1]["possible_duplicate"] = True


def plant_cursor_gap(history):
    text = get_final_response(history, "/v1/inbox")[-1]["text"]
    for call in history.list_calls("GET", "/v1/inbox?"):
        remove_entry(call["response"], text)


def plant_late(history):
    entries = (entry for _, entry in history.iterate_shown_entries())
    next(each for each in entries if each["text"].startswith("expiring"))["delivered"] = FUTURE_TIME


def plant_cancellation(history):
    call = find_message(history, lambda each: "contact_id" in each.request).get_acknowledged_call()
    body = {"id": call["response"]["id"]}
    history.events.append(call | {"path": "/v1/messages/cancel", "body": body, "response": {}})


def plant_undelivered(history):
    for entry in list_entries(history, find_message(history)):
        entry["text"] = ""


def plant_not_recovered(history):
    message = find_message(history, lambda each: each.get_kind() == "probe")
    remove_entry(get_final_response(history, "/v1/inbox", message.conversation), message.text)


def plant_stranded(history):
    for entry in list_entries(history, find_message(history)):
        entry["delivered"] = FUTURE_TIME


def plant_custody(history):
    for _, entry in history.iterate_shown_entries():
        if entry["text"].startswith("custody"):
            entry["delivered"] = FUTURE_TIME


def plant_false_receipt(history):
    plant_undelivered(history)


def plant_missing_receipt(history):
    get_outbox_entry(history, find_message(history))["state"] = "sent"


def plant_roster(history):
    contacts = get_final_response(history, "/v1/contacts")
    next(each for each in contacts if each["name"] == "team-1")["group"]["member_ids"].pop()


def show_team_probe(history, node):
    messages = [each for each in history.messages.values() if each.conversation == "team-1"]
    probes = (each for each in messages if (each.get_kind(), each.sender) == ("probe", NODE))
    show_message(history, next(probes), node)


def plant_departure_leak(history):
    show_team_probe(history, topology.DEPARTING_WORKER)


def plant_stolen_phone_leak(history):
    show_team_probe(history, topology.REPLACED_WORKER)


def plant_alarm_state(history):
    inbox = get_final_response(history, "/v1/inbox")
    next(each for each in inbox if each["acknowledged"])["acknowledged"] = False


def plant_false_acknowledgment(history):
    get_outbox_entry(history, find_message(history, is_alarm))["acknowledged_count"] = 2


def plant_missing_acknowledgment(history):
    for message in filter(is_alarm, list_due_messages(history)):
        get_outbox_entry(history, message)["acknowledged_count"] = 0


def is_alarm(message):
    return "alarm" in message.request


def plant_bridge_loss(history):
    text = get_final_response(history, "/v1/inbox", topology.BRIDGED_OFFICE)[0]["text"]
    for event in history.list_events("bridge_forward"):
        if event["message"]["text"] == text:
            event["status"] = 503


def plant_bridge_identity(history):
    event = history.list_events("bridge_forward")[-1]
    history.events.append(event | {"message": event["message"] | {"id": "0"}})


def plant_bridge_order(history):
    history.events.append(history.list_events("bridge_forward")[0])


def plant_bridge_report(history):
    request_id = find_message(history, lambda each: "id" in each.request).request["id"]
    for event in history.list_events("bridge_report"):
        if event["id"] == request_id:
            event["status"] = 503
