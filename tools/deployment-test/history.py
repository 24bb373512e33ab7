"""Indexes a record by message. A message is identified by its text, which is unique in a run."""

import collections
import dataclasses
import datetime
import math
import re

import topology


def parse_time(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def get_person(name):
    """Removes the suffix of a namesake or of a replacement phone."""
    return re.sub(r"( \(.*\)|-new)$", "", name)


@dataclasses.dataclass
class Message:
    text: str
    sender: str
    request: dict
    # The conversation, and the people in it, as the sender listed them before its first request.
    conversation: str
    recipients: set
    contact: dict
    calls: list = dataclasses.field(default_factory=list)
    # Each is the first event in which one node showed the message, and the message's fields.
    observations: dict = dataclasses.field(default_factory=dict)
    cancellation: dict = None

    def get_kind(self):
        return self.text.split()[0]

    def get_acknowledged_call(self):
        return next((call for call in self.calls if call["status"] == 200), None)

    def get_delivery_time(self, person):
        """Returns infinity if no phone of the person has shown the message."""
        nodes = [node for node in self.observations if get_person(node) == person]
        entries = [self.observations[node][1] for node in nodes]
        return min((parse_time(entry["delivered"]) for entry in entries), default=math.inf)

    def has_reached(self, person):
        return self.get_delivery_time(person) < math.inf

    def __str__(self):
        return f"'{' '.join(self.text.split()[:2])}' from {self.sender} to {self.conversation}"


def get_message_id(call):
    response = call["response"]
    return response["message_ids"][0] if call["path"] == "/send" else response["id"]


class History:
    def __init__(self, events):
        self.events = events
        self.messages = {}
        self.groups = topology.list_groups()
        self.phase_times = {event["phase"]: event["time"] for event in self.list_events("phase")}
        self.incident_times = {each["node"]: each["time"] for each in self.list_events("incident")}
        self.roles = {event["node"]: event["role"] for event in self.list_events("node")}
        self.villages = {event["node"]: event["village"] for event in self.list_events("node")}
        self.last_runs = {}
        self._lineages = {}
        self._calls = collections.defaultdict(list)
        for event in self.list_events("start"):
            node, run = event["node"], event["run"]
            ancestors = self._lineages.get((node, event["parent_run"]), set())
            self._lineages[node, run] = ancestors | {run}
            self.last_runs[node] = run
        self._index_calls()
        for event, entry in self.iterate_shown_entries():
            if message := self.messages.get(entry["text"]):
                message.observations.setdefault(event["node"], (event, entry))

    def list_events(self, kind):
        return [event for event in self.events if event["kind"] == kind]

    def list_calls(self, method, path):
        """Returns the successful calls. A path that ends in `?` stands for any query."""
        return self._calls[method, path]

    def get_last_responses(self, path, end_time=math.inf):
        calls = self.list_calls("GET", path)
        return {call["node"]: call["response"] for call in calls if call["time"] < end_time}

    def is_in_lineage(self, event, run):
        """Returns whether the disk of that run of the event's node has the event's effects."""
        return event["run"] in self._lineages[event["node"], run]

    def is_on_final_disk(self, event):
        return self.is_in_lineage(event, self.last_runs[event["node"]])

    def precedes(self, earlier, later_call):
        """Returns whether later_call, on the same node, must show the effects of earlier."""
        is_earlier = earlier["time"] < later_call["start_time"]
        return is_earlier and self.is_in_lineage(earlier, later_call["run"])

    def has_restored(self, node, end_time):
        return any(
            (event["node"], event["fault"]) == (node, "restore") and event["time"] < end_time
            for event in self._faults
        )

    def iterate_shown_entries(self):
        """Yields each event that shows a received message, with that message's fields."""
        for event in self.events:
            if event["kind"] == "erased_inbox":
                entries = event["messages"]
            elif event["kind"] == "bridge_forward":
                entries = [event["message"]]
            elif event["kind"] != "call" or event["status"] != 200:
                continue
            elif event["path"].startswith(("/v1/inbox", "/v1/receive")):
                entries = event["response"]
            elif event["path"] == "/v1/alarms":
                entries = event["response"]["received"]
            else:
                continue
            yield from ((event, entry) for entry in entries)

    def _index_calls(self):
        self._faults = self.list_events("fault")
        contacts = collections.defaultdict(dict)
        messages_by_id = {}
        for call in self.list_events("call"):
            node, path = call["node"], call["path"]
            if path in ("/v1/messages", "/send"):
                message = self._add_send(call, contacts[node])
                if call["status"] == 200:
                    messages_by_id[node, get_message_id(call)] = message
            elif path == "/v1/messages/cancel" and call["status"] != 409:
                messages_by_id[node, call["body"]["id"]].cancellation = call
            if call["status"] == 200:
                self._calls[call["method"], re.sub(r"\?.*", "?", path)].append(call)
                if (call["method"], path) == ("GET", "/v1/contacts"):
                    contacts[node] |= {each["contact_id"]: each for each in call["response"]}

    def _add_send(self, call, contacts):
        body, sender = call["body"], call["node"]
        if body["text"] not in self.messages:
            if call["path"] == "/send":
                contact = {"name": "worker-" + body["to"].removeprefix("s")}
            else:
                contact = contacts[body["contact_id"]]
            conversation = get_person(contact["name"])
            recipients = {conversation}
            if group := contact.get("group"):
                members = [contacts[each] for each in group["member_ids"] if each in contacts]
                recipients = {get_person(each["name"]) for each in members} - {get_person(sender)}
            self.messages[body["text"]] = Message(
                body["text"], sender, body, conversation, recipients, contact
            )
        self.messages[body["text"]].calls.append(call)
        return self.messages[body["text"]]
