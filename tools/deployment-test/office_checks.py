"""The checks of staff, alarms and the bridge. Each yields a description of every violation."""

import collections

import topology
from history import get_person
from message_checks import list_due_messages


def check_roster(history):
    """In the end, each present worker has the sheet's team and list, and no open question."""
    contacts = history.get_last_responses("/v1/contacts")
    devices = {topology.REPLACED_WORKER: topology.REPLACEMENT_PHONE}
    for office in (topology.BRIDGED_OFFICE, topology.REPLACEMENT_OFFICE):
        workers = set(topology.STAFF[office]) - {topology.DEPARTING_WORKER}
        team_name, list_name = topology.get_group_names(office)
        for person in (office, *workers):
            node = devices.get(person, person)
            by_name = {contact["name"]: contact for contact in contacts[node]}
            names = {contact["contact_id"]: contact["name"] for contact in contacts[node]}
            group_name = list_name if person == office else team_name
            expected_names = {office, list_name, group_name, *workers} - {person}
            for name in expected_names:
                contact = by_name.get(name, {})
                if (contact.get("state"), contact.get("problem")) != ("established", None):
                    yield f"{node} ends with {name} as {contact}"
            member_ids = by_name.get(group_name, {}).get("group", {}).get("member_ids", [])
            members = {get_person(names.get(each, each)) for each in member_ids} - {person}
            if members != workers - {person}:
                yield f"{node} ends with the members {sorted(members)} in {group_name}"


def check_departure_leak(history):
    yield from list_leaks(history, topology.DEPARTING_WORKER, is_departed)


def check_stolen_phone_leak(history):
    stolen_contacts = history.get_last_responses("/v1/contacts")[topology.REPLACED_WORKER]
    old_numbers = {contact["safety_number"] for contact in stolen_contacts} | {None}

    def is_replaced(contact):
        problems = ("replacement_reported", "replacement_offered")
        return contact["problem"] in problems or contact["safety_number"] not in old_numbers

    yield from list_leaks(history, topology.REPLACED_WORKER, is_replaced)


def is_departed(contact):
    return contact["problem"] == "departed"


def list_leaks(history, excluded_node, shows_exclusion):
    """No message passes between the excluded phone and a node that knew before it was written."""
    exclusion_calls = collections.defaultdict(dict)
    for call in history.list_calls("GET", "/v1/contacts"):
        if call["time"] < history.incident_times[excluded_node]:
            continue
        for contact in call["response"]:
            if contact["name"] == excluded_node and shows_exclusion(contact):
                exclusion_calls[call["node"]].setdefault(call["run"], call)
    for message in history.messages.values():
        for node, (event, _) in message.observations.items():
            # docs/office.md: nobody tells two excluded phones about each other.
            if {node, message.sender} & set(history.incident_times) != {excluded_node}:
                continue
            other_node, run = node, event["run"]
            if node == excluded_node:
                other_node, run = message.sender, message.calls[0]["run"]
            has_known = any(
                call["time"] < message.calls[0]["start_time"] and history.is_in_lineage(call, run)
                for call in exclusion_calls[other_node].values()
            )
            # By the time of the probes, every node must know.
            if has_known or message.get_kind() == "probe":
                yield f"{node} shows {message}, though {other_node} knew of the exclusion"


def list_acknowledgments(history):
    """Returns the requests that may have acknowledged an alarm, by the alarm's text."""
    texts = {
        (call["node"], alarm["id"]): alarm["text"]
        for call in history.list_calls("GET", "/v1/alarms")
        for alarm in call["response"]["received"]
    }
    acknowledgments = collections.defaultdict(list)
    for call in history.list_events("call"):
        if call["path"] == "/v1/messages/acknowledge" and call["status"] != 409:
            acknowledgments[texts[call["node"], call["body"]["id"]]].append(call)
    return acknowledgments


def check_alarm_state(history):
    """An alarm is open at a recipient until its acknowledgment or the removal of its contact."""
    acknowledgments = list_acknowledgments(history)
    for listing in history.list_calls("GET", "/v1/inbox"):
        for entry in filter(lambda each: each.get("alarm"), listing["response"]):
            calls = acknowledgments[entry["text"]]
            calls = [each for each in calls if each["node"] == listing["node"]]
            is_stored = any(each["status"] and history.precedes(each, listing) for each in calls)
            is_requested = any(each["start_time"] < listing["time"] for each in calls)
            if not is_stored <= entry["acknowledged"] <= is_requested:
                yield f"{listing['node']} has acknowledged={entry['acknowledged']}: {entry['text']}"
    inboxes = history.get_last_responses("/v1/inbox")
    contacts = history.get_last_responses("/v1/contacts")
    for node, alarms in history.get_last_responses("/v1/alarms").items():
        contact_ids = {contact["contact_id"] for contact in contacts[node]}
        open_ids = {
            entry["id"]
            for entry in inboxes[node]
            if entry["alarm"] and not entry["acknowledged"] and entry["contact_id"] in contact_ids
        }
        listed_ids = {alarm["id"] for alarm in alarms["received"]}
        if node != topology.LOST_OFFICE and open_ids != listed_ids:
            yield f"{node} lists other alarms than its open ones: {sorted(open_ids ^ listed_ids)}"


def check_false_acknowledgment(history):
    acknowledgments = list_acknowledgments(history)
    for listing in history.list_calls("GET", "/v1/outbox"):
        for entry in filter(lambda each: each.get("acknowledged_count"), listing["response"]):
            calls = acknowledgments[entry["text"]]
            calls = [each for each in calls if each["start_time"] < listing["time"]]
            people = {get_person(each["node"]) for each in calls}
            if entry["acknowledged_count"] > len(people):
                yield f"{listing['node']} counts more than {sorted(people)} for '{entry['text']}'"


def check_missing_acknowledgment(history):
    acknowledgments = list_acknowledgments(history)
    outboxes = history.get_last_responses("/v1/outbox").values()
    counts = {each["text"]: each["acknowledged_count"] for outbox in outboxes for each in outbox}
    for message in list_due_messages(history):
        nodes = {
            call["node"]
            for call in acknowledgments[message.text]
            if call["status"] == 200 and history.is_on_final_disk(call)
        } - set(history.incident_times)
        if counts.get(message.text, 0) < len(nodes):
            yield f"{message} ends with {counts.get(message.text)} of {sorted(nodes)}"


def check_bridge_loss(history):
    forwards = history.list_events("bridge_forward")
    texts = {event["message"]["text"] for event in forwards if event["status"] == 200}
    for entry in history.get_last_responses("/v1/inbox")[topology.BRIDGED_OFFICE]:
        if entry["text"] not in texts:
            yield f"the bridge has not forwarded '{entry['text']}'"


def check_bridge_identity(history):
    ids, texts = {}, {}
    for event in history.list_events("bridge_forward"):
        entry = event["message"]
        if ids.setdefault(entry["text"], entry["id"]) != entry["id"]:
            yield f"the bridge forwards '{entry['text']}' under two IDs"
        if texts.setdefault(entry["id"], entry["text"]) != entry["text"]:
            yield f"the bridge forwards two texts under the ID {entry['id']}"
        message = history.messages.get(entry["text"])
        if message and entry["staff_id"]:
            if entry["from"] != topology.get_staff_id(get_person(message.sender)):
                yield f"the bridge forwards {message} with from={entry['from']}"


def check_bridge_order(history):
    """Between restores, the bridge follows the inbox, and repeats at most its latest message.

    An alarm may arrive early: before its turn, but after a request for each earlier alarm.
    """
    last_number, previous_number, alarm_statuses = 0, 0, {}
    for event in history.events:
        if event.get("fault") == "restore" and event["node"] == topology.BRIDGED_OFFICE:
            last_number, previous_number, alarm_statuses = 0, 0, {}
        elif event["kind"] == "bridge_forward":
            number = int(event["message"]["sequence_number"])
            if number < last_number:
                yield f"the bridge forwards the sequence_number {number} after {last_number}"
            if not event["message"]["alarm"]:
                last_number = number
            elif number not in alarm_statuses and number < max(alarm_statuses, default=0):
                yield f"the bridge forwards the alarm {number} after the alarm {max(alarm_statuses)}"
            elif alarm_statuses.get(number) == 200 and number != previous_number:
                yield f"the bridge repeats the accepted alarm {number} after {previous_number}"
            if event["message"]["alarm"]:
                alarm_statuses[number] = event["status"]
            previous_number = number


def check_bridge_report(history):
    results = collections.defaultdict(set)
    for event in history.list_events("bridge_report"):
        if event["status"] == 200:
            results[event["id"]].add(event["result"])
    for message in history.messages.values():
        if "id" not in message.request:
            continue
        reported = results[message.request["id"]]
        if message.get_acknowledged_call() and not reported:
            yield f"{message} has no report"
        if "delivered" in reported and not message.observations:
            yield f"{message} is reported as delivered, and has not arrived"
