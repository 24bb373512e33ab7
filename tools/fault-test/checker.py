"""Judges the records of a run. It shares no code with Driftpost, and reads only the records."""

import math
import re

from contact_checks import check_contacts
from duplicate_checks import check_duplicates
from group_checks import GroupChecker
from handoff_checks import HandoffChecker
from history import History, Report
from message_checks import MessageChecker
from network_checks import check_network
from plan import is_group_name
from record import load_events
from vaccine_checks import VaccineChecker

FAULT_FIGURES = {
    "kill": "kills",
    "host_crash": "host_crashes",
    "pause": "pauses",
    "disk_full": "full_disks",
    "restore_end": "restores",
}
LISTING_PATHS = ("/v1/outbox", "/v1/inbox", "/v1/status", "/v1/contacts")


def check_records(records_directory, requirements):
    """Returns the Report. requirements maps a figure to its minimum, against a vacuous pass."""
    report = Report()
    directories = sorted(path for path in records_directory.iterdir() if path.is_dir())
    histories = {path.name: History(path.name, load_events(path)) for path in directories}
    if not _check_completeness(histories, report):
        return report
    handoffs, vaccines = HandoffChecker(report), VaccineChecker(report)
    for directory in directories:
        history = histories[directory.name]
        _check_daemon(history, report)
        _check_store(history, report)
        _replay_audit_logs(history, directory, handoffs.add_node(history.name), vaccines)
        _check_log(history, directory / "daemon.log", report)
    handoffs.check_handoffs()
    vaccines.check_vaccines(_check_conversations(histories, report))
    check_duplicates(histories, report)
    check_network(histories, report)
    check_contacts(histories, report)
    for figure, minimum in requirements.items():
        if report.figures[figure] < minimum:
            report.add_violation("coverage", f"{figure} is {report.figures[figure]} < {minimum}")
    return report


def _check_conversations(histories, report):
    """Returns the first delivery time by message ID."""

    def select_messages(accepts_name):
        return {name: each.select_messages(accepts_name) for name, each in histories.items()}

    messages = MessageChecker(select_messages(lambda name: not is_group_name(name)), report)
    messages.check_messages()
    delivery_times = messages.get_delivery_times()
    set_ups = [history.get_set_up() for history in histories.values()]
    for name, group in {each["name"]: each for one in set_ups for each in one["groups"]}.items():
        checker = GroupChecker(group, select_messages(name.__eq__), report)
        checker.check_group()
        delivery_times.update(checker.get_delivery_times())
    return delivery_times


def _check_completeness(histories, report):
    report.figures["daemons"] = len(histories)
    if not histories:
        report.add_violation("incomplete", "the directory has no record")
    for history in histories.values():
        if not history.list_events("finish"):
            report.add_violation("incomplete", f"{history.name} did not finish")
            continue
        schedule = history.get_set_up()
        if schedule["node_count"] != len(histories):
            report.add_violation("incomplete", f"expected {schedule['node_count']} records")
        for path in LISTING_PATHS:
            calls = history.list_successful_calls(path)
            if not calls or calls[-1].start < schedule["end_time"]:
                report.add_violation("incomplete", f"{history.name} has no final GET {path}")
    return not report.violations


def _check_daemon(history, report):
    for kind, figure in FAULT_FIGURES.items():
        events = history.list_events(kind)
        report.figures[figure] += len(events)
        if kind in ("kill", "host_crash"):
            report.figures[f"{figure}_while_serving"] += sum(event["was_ready"] for event in events)
    for event in history.list_events("exit") + history.list_events("start_failure"):
        report.add_violation("daemon", f"{history.name} failed by itself: {event}")
    full_intervals = []
    for event in history.events:
        if event["kind"] == "disk_full":
            full_intervals.append([event["time"], math.inf])
        elif event["kind"] == "disk_free":
            for interval in full_intervals:
                interval[1] = min(interval[1], event["time"])
    for call in history.calls:
        is_full = any(start <= call.end and call.start <= end for start, end in full_intervals)
        if call.status not in (None, 200, 409, 503) and not (call.status == 507 and is_full):
            report.add_violation("daemon", f"{history.name} returned an error: {call}")


def _check_log(history, path, report):
    text = path.read_text()
    if "\tat " in text:
        report.add_violation("daemon", f"{path} has a stack trace")
    # Message IDs and the keys that start each text are both 16 hexadecimal digits.
    patterns = ["[0-9a-f]{16}", "team-", "list-", *history.get_set_up()["contacts"]]
    if match := re.search(rf"(?<![\w/])({'|'.join(patterns)})", text):
        report.add_violation("log_leak", f"{path} contains {match[0]}")


def _check_store(history, report):
    capacity_bytes = history.get_set_up()["capacity_bytes"]
    for event in history.list_events("disk_usage"):
        percent = 100 * event["bytes"] // capacity_bytes
        report.figures["max_disk_percent"] = max(report.figures["max_disk_percent"], percent)
        if event["bytes"] > capacity_bytes:
            report.add_violation("disk_cap", f"{history.name} exceeds {capacity_bytes}: {event}")
    for call in history.list_successful_calls("/v1/status"):
        if call.response["damaged_region_count"]:
            report.add_violation("damage", f"{history.name} reports damage at {call.start}")


def _replay_audit_logs(history, directory, counts, vaccines):
    for event in history.events:
        if event["kind"] == "restore_begin":
            counts.handle_restore()
        elif event["kind"] == "ready":
            counts.handle_ready()
        elif event["kind"] == "start":
            path = directory / f"audit-{event['sequence']}.log"
            # A daemon that is killed early has not created its log.
            text = path.read_text() if path.exists() else ""
            counts.replay_log(text)
            vaccines.read_log(history.name, text)
