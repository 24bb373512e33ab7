"""P3's "at most once": only a restore lets a message repeat, and then it has a mark."""

import math

from message_checks import KEY_LENGTH, RESOLUTION_SECONDS, load_messages


def check_duplicates(histories, report):
    """Judges the private and group messages that each node has listed or handed out."""
    restored_keys = {
        key
        for key, message in load_messages(histories).items()
        if message.precedes_restore(histories[message.sender])
    }
    for history in histories.values():
        _check_arrivals(history, restored_keys, report)
        _check_handouts(history, report)


def _check_arrivals(history, restored_keys, report):
    """restored_keys names the messages that a lost disk of their sender may have sent."""
    listings = [event["messages"] for event in history.list_events("old_inbox")]
    for path in ("/v1/inbox", "/v1/receive"):
        listings += [call.response for call in history.list_successful_calls(path)]
    # By message key, then by delivery time.
    marks = {}
    for entries in listings:
        if len({entry["text"] for entry in entries}) < len(entries):
            report.add_violation("duplicate", f"{history.name} lists a message twice")
        for entry in entries:
            arrivals = marks.setdefault(entry["text"][:KEY_LENGTH], {})
            time = history.parse_node_time(entry["delivered"])
            arrivals[time] = arrivals.get(time, True) and entry["possible_duplicate"]
    for key, arrivals in marks.items():
        times = sorted(arrivals)
        report.figures["possible_duplicates"] += sum(arrivals.values())
        first_mark_time = min((time for time in times if arrivals[time]), default=math.inf)
        first_restore_time = min((each.begin_time for each in history.restores), default=math.inf)
        if first_mark_time + RESOLUTION_SECONDS < first_restore_time and key not in restored_keys:
            report.add_violation("false_mark", f"{history.name} marks {key} without a restore")
        for earlier, later in zip(times, times[1:]):
            if not (arrivals[later] and _is_arrival_lost(history, earlier, later)):
                report.add_violation("duplicate", f"{history.name} has two deliveries of {key}")


def _is_arrival_lost(history, arrival_time, observation_time):
    return any(
        restore.snapshot_time <= arrival_time + RESOLUTION_SECONDS
        and arrival_time <= restore.begin_time <= observation_time + RESOLUTION_SECONDS
        for restore in history.restores
    )


def _check_handouts(history, report):
    previous_calls = {}
    for call in history.list_successful_calls("/v1/receive"):
        for entry in call.response:
            key, is_marked = entry["text"][:KEY_LENGTH], entry["possible_duplicate"]
            if is_marked and not (call.request or {}).get("include_possible_duplicates"):
                report.add_violation("duplicate", f"{history.name} hands out the marked {key}")
            previous = previous_calls.get(key)
            if previous and not (is_marked and history.is_rolled_back(previous, call.end)):
                report.add_violation("duplicate", f"{history.name} hands out {key} again")
            previous_calls[key] = call
