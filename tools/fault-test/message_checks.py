"""P1 and P3, judged from the clients' requests and responses alone."""

import dataclasses
import math

KEY_LENGTH = 16
# The API's times are whole seconds.
RESOLUTION_SECONDS = 1
# The most that two machines' clocks may differ.
CLOCK_SKEW_SECONDS = 0.25
MAX_EXPIRY_MARGIN_SECONDS = 900
# The lead of a sender's clock that a recipient allows for, in showing a message.
MAX_LEAD_SECONDS = 2 * 86_400
# In 24 hours, which no run lasts.
MAX_URGENT_COUNT = 3


@dataclasses.dataclass
class Message:
    sender: str
    request: dict
    clock_error_seconds: float
    attempts: list = dataclasses.field(default_factory=list)
    ids: set = dataclasses.field(default_factory=set)
    handouts: list = dataclasses.field(default_factory=list)
    delivery_times: set = dataclasses.field(default_factory=set)
    final_state: str | None = None
    is_marked: bool = False

    @property
    def delivery_time(self):
        return min(self.delivery_times, default=math.inf)

    def __str__(self):
        return f"message {self.request['idempotency_key']} ({self.sender} to {self.request['to']})"

    def get_acknowledgment(self):
        return next((call for call in self.attempts if call.status == 200), None)

    def is_refused(self):
        return all(call.status == 409 for call in self.attempts)

    def precedes_restore(self, history):
        return any(self.attempts[0].start <= each.snapshot_time for each in history.restores)

    def get_expiry_margin(self):
        """Delivery ends this long before the expiry, in case the recipient's clock is slow."""
        return min(MAX_EXPIRY_MARGIN_SECONDS, self.request["ttl_seconds"] // 10)

    def get_earliest_expiry(self):
        error_seconds = RESOLUTION_SECONDS + self.clock_error_seconds
        return self.attempts[0].start + self.request["ttl_seconds"] - error_seconds

    def get_latest_expiry(self):
        acknowledgment = self.get_acknowledgment()
        end = acknowledgment.end if acknowledgment else math.inf
        return end + self.request["ttl_seconds"] + self.clock_error_seconds


def load_messages(histories):
    """Returns each message that a client tried to send, by its idempotency key."""
    messages = {}
    for history in histories.values():
        for call in history.list_sends():
            message = messages.setdefault(
                call.request["idempotency_key"],
                Message(history.name, call.request, history.clock_error_seconds),
            )
            message.attempts.append(call)
            if call.status == 200:
                message.ids.add(call.response["id"])
    return messages


def may_await_resend(sender, message, observation_time):
    """Returns whether sender has restored a snapshot in which message can have been queued."""
    departure_time = min(
        (
            listing.end
            for listing in sender.list_successful_calls("/v1/outbox")
            for entry in listing.response
            if entry["id"] in message.ids
            and entry.get("state") in ("sent", "delivered")
            and not sender.is_rolled_back(listing, observation_time)
        ),
        default=math.inf,
    )
    return any(
        message.attempts[0].start <= restore.snapshot_time < departure_time
        and restore.begin_time <= observation_time
        for restore in sender.restores
    )


def check_order(history, messages, report):
    """A message must not precede one that was acknowledged before it was written."""
    for listing in history.list_successful_calls("/v1/inbox"):
        latest_starts = {}
        for entry in listing.response:
            if message := messages.get(entry["text"][:KEY_LENGTH]):
                latest_start = latest_starts.get(message.sender, -math.inf)
                acknowledgment = message.get_acknowledgment()
                if acknowledgment and acknowledgment.end < latest_start:
                    report.add_violation("order", f"{message} follows a later message")
                latest_starts[message.sender] = max(latest_start, message.attempts[0].start)


class MessageChecker:
    def __init__(self, histories, report):
        self._histories = histories
        self._report = report
        self._messages = load_messages(histories)

    def check_messages(self):
        for history in self._histories.values():
            self._report.figures["batches"] += len(history.list_calls("/v1/batch"))
            self._check_urgent_limit(history)
            self._check_inboxes(history)
            self._check_handouts(history)
            check_order(history, self._messages, self._report)
            self._check_cursors(history)
        for history in self._histories.values():
            self._check_outboxes(history)
        for message in self._messages.values():
            if len(message.ids) > 1:
                self._report.add_violation("duplicate", f"{message} has the IDs {message.ids}")
            self._check_outcome(message)

    def get_delivery_times(self):
        """Returns the delivery time by message ID. Call it after check_messages."""
        return {id_: each.delivery_time for each in self._messages.values() for id_ in each.ids}

    def _check_urgent_limit(self, history):
        outbox = history.list_successful_calls("/v1/outbox")[-1].response
        count = sum(bool(entry.get("urgent")) for entry in outbox)
        self._report.figures["urgent_messages"] += count
        if count > MAX_URGENT_COUNT:
            self._report.add_violation("urgent_limit", f"{history.name} stored {count}")

    def _identify_entry(self, entry, sender, recipient):
        """Checks an entry of an outbox, inbox or handout, and returns its message or None."""
        message = self._messages.get(entry["text"][:KEY_LENGTH])
        if message is None or entry["text"] != message.request["text"]:
            self._report.add_violation("altered", f"nobody sent {entry} ({sender} to {recipient})")
            return None
        if (sender, recipient) != (message.sender, message.request["to"]):
            self._report.add_violation("misdirected", f"{message} shows {sender} to {recipient}")
            return None
        if message.is_refused():
            self._report.add_violation("refused_but_stored", f"{message} has the ID {entry['id']}")
        expiry = self._histories[sender].parse_node_time(entry["expires"])
        creation = self._histories[sender].parse_node_time(entry["created"])
        if (
            not message.get_earliest_expiry() <= expiry <= message.get_latest_expiry()
            or expiry - creation != message.request["ttl_seconds"]
        ):
            self._report.add_violation("wrong_expiry", f"{message} expires at {entry['expires']}")
        message.ids.add(entry["id"])
        return message

    def _check_deliveries(self, history, entries):
        """Returns the messages of an inbox listing or a handout, each with its entry."""
        deliveries = []
        for entry in entries:
            if message := self._identify_entry(entry, entry["from"], history.name):
                delivery_time = history.parse_node_time(entry["delivered"])
                expiry = history.parse_node_time(entry["expires"])
                if delivery_time >= expiry - message.get_expiry_margin():
                    self._report.add_violation("late", f"{message} was delivered expired: {entry}")
                message.delivery_times.add(delivery_time)
                message.is_marked |= entry["possible_duplicate"]
                deliveries.append((message, entry))
        if len({entry["id"] for entry in entries}) < len(entries):
            self._report.add_violation("duplicate", f"{history.name} lists an ID twice")
        return deliveries

    def _check_inboxes(self, history):
        for event in history.list_events("old_inbox"):
            self._check_deliveries(history, event["messages"])
        listings = history.list_successful_calls("/v1/inbox")
        first_calls = {}
        calls = listings + history.list_successful_calls("/v1/receive")
        for call in sorted(calls, key=lambda call: call.end):
            for entry in call.response:
                expiry = history.parse_node_time(entry["expires"]) - history.clock_error_seconds
                first_calls.setdefault(entry["id"], (call, expiry))
        for listing in listings:
            self._check_deliveries(history, listing.response)
            listed_ids = {entry["id"] for entry in listing.response}
            for message_id, (call, expiry) in first_calls.items():
                if (
                    message_id not in listed_ids
                    and call.end < listing.start
                    and listing.end < expiry
                ):
                    if not history.is_rolled_back(call, listing.end):
                        self._report.add_violation(
                            "inbox_loss", f"{history.name} lacks {message_id} at {listing.start}"
                        )

    def _check_handouts(self, history):
        for call in history.list_successful_calls("/v1/receive"):
            for message, entry in self._check_deliveries(history, call.response):
                message.handouts.append(call)
                expiry = history.parse_node_time(entry["expires"])
                release_time = history.parse_node_time(entry["created"]) - MAX_LEAD_SECONDS
                if call.end < release_time - history.clock_error_seconds:
                    self._report.add_violation("early", f"{message} was handed out at {call.end}")
                if call.start > expiry + history.clock_error_seconds:
                    self._report.add_violation("late", f"{message} was handed out at {call.start}")

    def _check_cursors(self, history):
        """A client that keeps the highest sequence_number must miss no later delivery."""
        cursor, seen = 0, set()
        for listing in history.list_successful_calls("/v1/inbox"):
            for entry in listing.response:
                is_seen = (entry["id"], entry["delivered"]) in seen
                if is_seen != (entry["sequence_number"] <= cursor):
                    self._report.add_violation("cursor", f"{history.name} has {entry} at {cursor}")
            seen.update((entry["id"], entry["delivered"]) for entry in listing.response)
            cursor = max([cursor, *(entry["sequence_number"] for entry in listing.response)])

    def _check_outboxes(self, history):
        sent = [message for message in self._messages.values() if message.sender == history.name]
        receipt_keys = set()
        listings = history.list_successful_calls("/v1/outbox")
        for listing in listings:
            self._report.figures["outbox_listings"] += 1
            for entry in listing.response:
                message = self._identify_entry(entry, history.name, entry["to"])
                if message and listing is listings[-1]:
                    message.final_state = entry["state"]
                if message and entry["state"] == "delivered":
                    receipt_keys.add(entry["text"][:KEY_LENGTH])
                    if message.delivery_time > listing.end + CLOCK_SKEW_SECONDS:
                        self._report.add_violation("false_receipt", f"{message} at {listing.end}")
                elif message and entry["state"] == "unconfirmed":
                    if listing.end < message.get_earliest_expiry() and not (
                        entry["can_resend"] and may_await_resend(history, message, listing.end)
                    ):
                        self._report.add_violation("outbox_loss", f"{message} is unconfirmed early")
            listed_keys = {entry["text"][:KEY_LENGTH] for entry in listing.response}
            for message in sent:
                if message.request["idempotency_key"] not in listed_keys:
                    self._check_absence(history, message, listing)
        self._report.figures["messages_with_receipt"] += len(receipt_keys)

    def _check_absence(self, history, message, listing):
        acknowledgment = message.get_acknowledgment()
        if acknowledgment is None or acknowledgment.end >= listing.start:
            return
        if listing.end >= min(message.get_earliest_expiry(), message.delivery_time):
            return
        if not history.is_rolled_back(acknowledgment, listing.end):
            self._report.add_violation("outbox_loss", f"{message} is absent at {listing.start}")

    def _check_outcome(self, message):
        """After the calm phase, each acknowledged, unexpired message has arrived or is reported."""
        figures = self._report.figures
        acknowledgment = message.get_acknowledgment()
        if acknowledgment is None:
            figures["sends_refused" if message.is_refused() else "sends_indeterminate"] += 1
            return
        figures["sends_acknowledged"] += 1
        figures["sends_acknowledged_on_retry"] += len(message.attempts) > 1
        sender, recipient = self._histories[message.sender], self._histories[message.request["to"]]
        schedule = sender.get_set_up()
        # The recipient judges the sender's times by its own clock.
        lead_seconds = max(0, recipient.clock_offset_seconds - sender.clock_offset_seconds)
        end_of_delivery = message.get_earliest_expiry() - message.get_expiry_margin() - lead_seconds
        has_expired = end_of_delivery <= schedule["end_time"]
        if message.final_state == "refused":
            self._report.add_violation("false_refusal", f"{message} was refused without a cause")
        if (
            message.is_marked
            and recipient.restores
            and not message.precedes_restore(sender)
            and self._follows_notice(sender, message)
        ):
            self._report.add_violation("false_mark", f"{message} follows the notice of a restore")
        # A restore hands out nothing of the old inbox.
        is_in_old_inbox = any(
            message.delivery_time <= restore.begin_time for restore in recipient.restores
        )
        if message.delivery_time < math.inf:
            figures["messages_delivered"] += 1
            calm_time = schedule["calm_time"] - RESOLUTION_SECONDS
            if schedule["separation_time"] < message.delivery_time < calm_time:
                figures["messages_delivered_by_carriers"] += 1
                is_remote = schedule["home_zone"] != recipient.get_set_up()["home_zone"]
                figures["messages_carried_between_zones"] += is_remote
            if message.final_state in ("queued", "sent") and not has_expired:
                self._report.add_violation("missing_receipt", f"{message} is {message.final_state}")
            if message.handouts:
                figures["messages_handed_out"] += 1
            elif has_expired or is_in_old_inbox or self._has_lost_handout(recipient, message):
                figures["messages_only_in_inbox"] += 1
            else:
                self._report.add_violation("not_handed_out", f"{message} is only in the inbox")
        elif has_expired:
            figures["messages_expired"] += 1
        elif message.final_state == "refused":
            figures["messages_refused"] += 1
        elif message.final_state == "unconfirmed" and may_await_resend(sender, message, math.inf):
            figures["messages_awaiting_resend"] += 1
        elif sender.is_rolled_back(acknowledgment, math.inf):
            figures["messages_erased_by_restore_of_sender"] += 1
        else:
            self._report.add_violation("undelivered", f"{message} sent at {acknowledgment.end}")

    def _follows_notice(self, sender, message):
        """Returns whether message was written after its sender knew of the latest restore."""
        recipient = self._histories[message.request["to"]]
        return any(
            recipient.restores[-1].begin_time
            <= sender.parse_node_time(contact["restored"])
            < message.attempts[0].start - RESOLUTION_SECONDS
            for contact in sender.list_successful_calls("/v1/contacts")[-1].response
            if contact["name"] == recipient.name and contact["restored"]
        )

    @staticmethod
    def _has_lost_handout(recipient, message):
        """Returns whether a receive failed before the first one that had to return the message."""
        available_time = message.delivery_time
        for call in recipient.list_calls("/v1/receive"):
            if message.is_marked and not (call.request or {}).get("include_possible_duplicates"):
                continue
            if call.status == 200 and call.start > available_time + RESOLUTION_SECONDS:
                return False
            if call.status != 200 and call.end >= available_time - recipient.clock_error_seconds:
                return True
        return True
