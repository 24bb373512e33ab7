"""The promises of teams and lists, judged from the clients' requests and responses alone."""

import collections
import math

from message_checks import (
    KEY_LENGTH,
    RESOLUTION_SECONDS,
    check_order,
    load_messages,
    may_await_resend,
)


class GroupChecker:
    """Judges one group. histories holds only its messages."""

    def __init__(self, group, histories, report):
        self._group = group
        self._names = {group["creator"], *group["members"]}
        self._permanent_names = self._names - {group["removed"], group["leaver"]}
        self._roster_path = f"/v1/groups?name={group['name']}"
        self._histories = histories
        self._report = report
        self._messages = load_messages(histories)
        # By message key, then by recipient.
        self._delivery_times = collections.defaultdict(dict)

    def check_group(self):
        for history in self._histories.values():
            self._check_deliveries(history)
            check_order(history, self._messages, self._report)
        for key, message in self._messages.items():
            if len(message.ids) > 1:
                self._add_violation("duplicate", f"{message} has the IDs {message.ids}")
            self._check_exclusions(message, self._delivery_times[key])
            if message.get_acknowledgment():
                self._check_outcome(message, self._delivery_times[key])
        for name in self._names:
            self._check_outboxes(self._histories[name])
        self._check_rosters()

    def get_delivery_times(self):
        """Returns the first delivery time by message ID. Call it after check_group."""
        return {
            id_: min(self._delivery_times[key].values(), default=math.inf)
            for key, message in self._messages.items()
            for id_ in message.ids
        }

    def _check_deliveries(self, history):
        listings = [call.response for call in history.list_successful_calls("/v1/inbox")]
        listings += [event["messages"] for event in history.list_events("old_inbox")]
        listings += [call.response for call in history.list_successful_calls("/v1/receive")]
        for entries in listings:
            for entry in entries:
                self._check_entry(history, entry)

    def _check_entry(self, history, entry):
        key = entry["text"][:KEY_LENGTH]
        message = self._messages.get(key)
        if message is None or entry["text"] != message.request["text"] or message.is_refused():
            self._add_violation("altered", f"{history.name} shows {entry}, which nobody sent")
            return
        # The response with the ID may have been lost.
        message.ids.add(entry["id"])
        author = entry["author"] or self._group["creator"]
        if author != message.sender or history.name not in self._names - {author}:
            self._add_violation("misdirected", f"{history.name} shows {message} from {author}")
        time = history.parse_node_time(entry["delivered"])
        if time >= history.parse_node_time(entry["expires"]):
            self._add_violation("late", f"{history.name} got {message} after its expiry")
        times = self._delivery_times[key]
        times[history.name] = min(time, times.get(history.name, math.inf))

    def _check_exclusions(self, message, delivery_times):
        """Neither a member whose removal the sender knew nor one that had left gets message."""
        sender, start = self._histories[message.sender], message.attempts[0].start
        rosters = [
            {member["name"] for member in call.response}
            for call in sender.list_successful_calls(self._roster_path)
            if call.end < start and not sender.is_rolled_back(call, start)
        ]
        excluded_names = set().union(*rosters) - rosters[-1] if rosters else set()
        if self._has_changed_group(sender, "PUT", "/v1/groups", start):
            excluded_names.add(self._group["removed"])
        self._report.figures["group_sends_after_exclusion"] += bool(excluded_names)
        for name, time in delivery_times.items():
            has_left = self._has_changed_group(
                self._histories[name], "POST", "/v1/groups/leave", time - RESOLUTION_SECONDS
            )
            if name in excluded_names or has_left:
                self._add_violation("group_leak", f"{name} got {message} as a former member")

    def _has_changed_group(self, history, method, path, time):
        return any(
            (call.method, call.request["name"]) == (method, self._group["name"])
            and call.end < time
            and not history.is_rolled_back(call, time + RESOLUTION_SECONDS)
            for call in history.list_successful_calls(path)
        )

    def _check_outboxes(self, history):
        sent = [each for each in self._messages.values() if each.sender == history.name]
        for listing in history.list_successful_calls("/v1/outbox"):
            ids = {entry["id"] for entry in listing.response}
            for message in sent:
                call = message.get_acknowledgment()
                if call and call.end < listing.start and not message.ids <= ids:
                    if not history.is_rolled_back(call, listing.end):
                        self._add_violation("outbox_loss", f"{message} at {listing.start}")

    def _check_outcome(self, message, delivery_times):
        figures, sender = self._report.figures, self._histories[message.sender]
        kind, acknowledgment = self._group["name"].partition("-")[0], message.get_acknowledgment()
        figures[f"{kind}_sends_acknowledged"] += 1
        figures[f"{kind}_deliveries"] += len(delivery_times)
        path = f"/v1/messages/recipients?id={acknowledgment.response['id']}"
        calls = sender.list_successful_calls(path)
        states = {each["name"]: each["state"] for call in calls for each in call.response}
        for name, state in states.items():
            if state == "delivered" and name not in delivery_times:
                self._add_violation("false_receipt", f"{message} never reached {name}")
        is_erased = not calls and sender.is_rolled_back(acknowledgment, math.inf)
        if is_erased or message.get_earliest_expiry() <= sender.get_set_up()["end_time"]:
            return
        for name in self._permanent_names - {message.sender, *delivery_times}:
            if states.get(name) == "unconfirmed" and may_await_resend(sender, message, math.inf):
                figures["group_copies_awaiting_resend"] += 1
            elif self._is_cut_off(message, states.get(name)):
                figures["group_copies_from_former_members"] += 1
            else:
                self._add_violation("undelivered", f"{message} is {states.get(name)} for {name}")

    def _is_cut_off(self, message, state):
        """Returns whether the end of its author's membership stopped message, as state reports."""
        sender = self._histories[message.sender]
        membership = next(
            (
                contact["group"]["membership"]
                for contact in sender.list_successful_calls("/v1/contacts")[-1].response
                if contact["name"] == self._group["name"]
            ),
            None,
        )
        if sender.name == self._group["removed"]:
            return (membership, state) == ("removed", "refused")
        # Only a restore holds a leaver's messages back, since it may have erased a removal.
        return (
            sender.name == self._group["leaver"]
            and bool(sender.restores)
            and membership == "left"
            and state in ("cancelled", "unconfirmed")
        )

    def _check_rosters(self):
        """In the end, each permanent member of a team lists whom its creator lists."""
        creator = self._histories[self._group["creator"]]
        if not creator.list_successful_calls(self._roster_path):
            return
        expected_names = self._get_final_roster(creator)
        is_removed = self._has_changed_group(creator, "PUT", "/v1/groups", math.inf)
        if not self._permanent_names <= expected_names or (
            is_removed and self._group["removed"] in expected_names
        ):
            self._add_violation("roster", f"its creator lists {sorted(expected_names)}")
        for name in self._permanent_names if self._group["name"].startswith("team-") else []:
            if (names := self._get_final_roster(self._histories[name])) != expected_names:
                self._add_violation("roster", f"{name} lists {names}, not {expected_names}")

    def _get_final_roster(self, history):
        call = history.list_calls(self._roster_path)[-1]
        return {history.name, *(each["name"] for each in call.response if call.status == 200)}

    def _add_violation(self, check, description):
        self._report.add_violation(check, f"{self._group['name']}: {description}")
