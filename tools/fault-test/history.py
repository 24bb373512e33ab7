"""A node's record, parsed for the checks, and the report that they fill."""

import collections
import copy
import dataclasses
import datetime
import functools
import math

MESSAGE_LISTING_PATHS = ("/v1/inbox", "/v1/outbox", "/v1/receive")


class Report:
    def __init__(self):
        self.violations = []
        self.figures = collections.Counter()

    def add_violation(self, check, description):
        self.violations.append((check, description))
        self.figures[f"violations_{check}"] += 1


@dataclasses.dataclass
class Call:
    """One API call. Without a response, status is None and the call may still have taken effect."""

    method: str
    path: str
    request: object
    start: float
    end: float = math.inf
    status: int | None = None
    response: object = None

    def list_send_requests(self):
        if self.path == "/v1/batch":
            return self.request["requests"]
        return [self.request] if self.path == "/v1/messages" else []


@dataclasses.dataclass
class Restore:
    """The node lost its writes from snapshot_time to begin_time, and served again at ready_time."""

    snapshot_time: float
    begin_time: float
    ready_time: float = math.inf


class History:
    def __init__(self, name, events):
        self.name = name
        self.events = events
        self.restores = []
        calls = {}
        snapshot_time = down_time = None
        for event in events:
            kind, time = event["kind"], event["time"]
            if kind == "request":
                calls[event["sequence"]] = Call(event["method"], event["path"], event["body"], time)
            elif kind == "response":
                call = calls[event["request"]]
                call.end, call.status, call.response = time, event["status"], event["body"]
            elif kind == "kill":
                down_time = time
            elif kind == "snapshot":
                snapshot_time = down_time
            elif kind == "restore_begin":
                self.restores.append(Restore(snapshot_time, time))
            elif kind == "ready" and self.restores:
                self.restores[-1].ready_time = min(self.restores[-1].ready_time, time)
        self.calls = list(calls.values())

    def select_messages(self, accepts_name):
        """Returns a copy with only the messages whose contact or group accepts_name accepts."""

        def select_entries(entries):
            return [each for each in entries if accepts_name(each.get("from") or each["to"])]

        selection = copy.copy(self)
        selection.events = [
            {**each, "messages": select_entries(each["messages"])} if "messages" in each else each
            for each in self.events
        ]
        selection.calls = [
            dataclasses.replace(call, response=select_entries(call.response))
            if call.status == 200 and call.path in MESSAGE_LISTING_PATHS
            else call
            for call in self.calls
            if all(accepts_name(request["to"]) for request in call.list_send_requests())
        ]
        return selection

    def get_set_up(self):
        return next(event for event in self.events if event["kind"] == "set_up")

    @functools.cached_property
    def clock_offset_seconds(self):
        """The lead of the node's clock over the record's times."""
        return self.get_set_up()["clock_offset_seconds"]

    @property
    def clock_error_seconds(self):
        """An offset is exact only to the resolution of /proc/uptime."""
        return 0.02 if self.clock_offset_seconds else 0

    def parse_node_time(self, text):
        """Returns the record's time at which this node's clock showed text."""
        return parse_time(text) - self.clock_offset_seconds

    def list_events(self, kind):
        return [event for event in self.events if event["kind"] == kind]

    def list_calls(self, path):
        return [call for call in self.calls if call.path == path]

    def list_sends(self):
        """Returns one call for each message that was sent alone or in a batch, in order."""
        sends = self.list_calls("/v1/messages")
        for batch in self.list_calls("/v1/batch"):
            for index, request in enumerate(batch.request["requests"]):
                send = dataclasses.replace(batch, request=request)
                if batch.status == 200:
                    send.response = batch.response[index]
                    send.status = 409 if "error" in send.response else 200
                sends.append(send)
        return sorted(sends, key=lambda call: call.start)

    def list_successful_calls(self, path):
        return [call for call in self.list_calls(path) if call.status == 200]

    def is_rolled_back(self, call, observation_time):
        """Returns whether a restore before observation_time can have undone what call showed."""
        return any(
            restore.snapshot_time <= call.end
            and call.start <= restore.begin_time <= observation_time
            for restore in self.restores
        )


def parse_time(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()
