"""Judges a record by the documented promises alone."""

import collections

import message_checks
import node_checks
import office_checks
from history import History, parse_time

CHECKS = {
    name.removeprefix("check_"): function
    for module in (node_checks, message_checks, office_checks)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


def check_events(events):
    """Returns the run's figures, and the descriptions of the violations by the check's name."""
    if events[-1].get("phase") != "finished":
        return {}, {"incomplete": ["the record ends before its final listings"]}
    history = History(events)
    violations = {name: list(dict.fromkeys(check(history))) for name, check in CHECKS.items()}
    return count_figures(history), {name: found for name, found in violations.items() if found}


def count_figures(history):
    figures = collections.Counter()
    upgrade_times = {}
    for event in history.list_events("fault"):
        figures[f"faults_{event['fault']}"] += 1
        figures[f"faults_{event['fault']}_{event['role']}"] += 1
        if event["fault"] == "upgrade":
            upgrade_times[event["node"]] = event["time"]
    villages = history.villages
    for message in history.messages.values():
        call = message.get_acknowledged_call()
        figures["sends_acknowledged" if call else "sends_refused_or_unanswered"] += 1
        if not call:
            continue
        figures["sends_lost_with_a_disk"] += not history.is_on_final_disk(call)
        figures["sends_repeated"] += len(message.calls) > 1
        figures["sends_to_groups"] += message.conversation in history.groups
        figures["sends_through_the_bridge"] += call["path"] == "/send"
        figures[f"sends_of_kind_{message.get_kind()}"] += 1
        figures["alarms"] += "alarm" in message.request
        figures["cancellations"] += bool(message.cancellation)
        upgrade_time = upgrade_times.get(message.sender, 0)
        for node, (_, entry) in message.observations.items():
            figures["deliveries"] += 1
            figures["deliveries_as_possible_duplicates"] += bool(entry.get("possible_duplicate"))
            figures["deliveries_between_villages"] += villages[node] != villages[message.sender]
            figures["deliveries_pending_at_the_upgrade"] += (
                call["time"] < upgrade_time < parse_time(entry["delivered"])
            )
    figures["sends_due"] = len(message_checks.list_due_messages(history))
    figures["acknowledgments"] = len(history.list_calls("POST", "/v1/messages/acknowledge"))
    figures["resends"] = len(history.list_calls("POST", "/v1/messages/resend"))
    figures["bridge_forwards"] = len(history.list_events("bridge_forward"))
    figures["bridge_reports"] = len(history.list_events("bridge_report"))
    return figures
