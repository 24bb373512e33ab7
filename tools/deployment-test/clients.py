"""The programs and people that use one node: they send, cancel, read, acknowledge and resend."""

import itertools
import random
import time

from topology import DEPARTING_WORKER, LOST_OFFICE, STAFF, get_staff_id

# The checker and the resend policy tell the kinds of message apart by the first word of the text.
DURABLE, EXPIRING, PROBE, CUSTODY = "durable", "expiring", "probe", "custody"
WORDS = "vaccine cold box road closed market doses नमस्ते привет déjà Friday 20 =1+1 <b>".split()
EXPIRING_PROBABILITY = 0.12
ALARM_PROBABILITY = 0.06
CANCEL_PROBABILITY = 0.04
REPEAT_PROBABILITY = 0.05
BURST_PROBABILITY = 0.02
BURST_MESSAGE_COUNT = 20
ACKNOWLEDGE_PROBABILITY = 0.7
RETRY_SECONDS = 0.3

message_numbers = itertools.count(1)


def create_text(kind):
    words = random.choices(WORDS, k=random.choice((1, 2, 4, 9)))
    return " ".join([kind, f"#{next(message_numbers)}", *words])


def is_writable(contact):
    group = contact.get("group")
    if group:
        is_writer = group["owned"] or not group["announce_only"]
        return contact["state"] != "introduced" and group["membership"] == "active" and is_writer
    return contact["state"] in ("connecting", "established")


class Client:
    def __init__(self, node, current_jar, sends_per_second):
        self.node = node
        self._current_jar = current_jar
        self._sends_per_second = sends_per_second
        self._cursors = {False: 0, True: 0}
        self._cancelled_texts = set()
        self._acknowledge_decisions = {}

    def _is_upgraded(self):
        return self.node.jar == self._current_jar

    def send_random_messages(self):
        time.sleep(min(5, random.expovariate(self._sends_per_second)))
        for _ in range(BURST_MESSAGE_COUNT if random.random() < BURST_PROBABILITY else 1):
            restore_count = self.node.restore_count
            if contacts := self._list_writable_contacts():
                self._send_random_message(random.choice(contacts), restore_count)

    def send_to_all(self, kind):
        for contact in self._list_writable_contacts():
            body = {"contact_id": contact["contact_id"], "text": create_text(kind)}
            self.node.call_api("POST", "/v1/messages", body)

    def send_through_bridge(self, bridge):
        time.sleep(random.expovariate(1))
        text = create_text(DURABLE)
        workers = [name for name in STAFF[self.node.name] if name != DEPARTING_WORKER]
        body = {"id": text.split()[1][1:], "to": get_staff_id(random.choice(workers)), "text": text}
        self._repeat_until_answered(lambda: bridge.send_message(body), self.node.restore_count)

    def _list_writable_contacts(self):
        contacts = self.node.call_api("GET", "/v1/contacts") if self.node.is_ready else None
        return list(filter(is_writable, contacts or []))

    def _send_random_message(self, contact, restore_count):
        body = {"contact_id": contact["contact_id"], "text": create_text(DURABLE)}
        if random.random() < EXPIRING_PROBABILITY:
            body |= {"text": create_text(EXPIRING), "ttl_seconds": random.randint(2, 40)}
        elif self._is_upgraded() and random.random() < ALARM_PROBABILITY:
            latitude, longitude = (round(random.uniform(-1, 1), 6) for _ in range(2))
            body |= {"alarm": True, "latitude": latitude, "longitude": longitude}
        body["idempotency_key"] = body["text"].split()[1]

        def post_message():
            if not self.node.is_ready:
                return None, None
            return self.node.call_api_with_status("POST", "/v1/messages", body)

        response = self._repeat_until_answered(post_message, restore_count)
        if response and random.random() < CANCEL_PROBABILITY:
            status, _ = self.node.call_api_with_status(
                "POST", "/v1/messages/cancel", {"id": response["id"]}
            )
            if status != 409:
                self._cancelled_texts.add(body["text"])
        elif response and random.random() < REPEAT_PROBABILITY:
            self._repeat_until_answered(post_message, restore_count)

    def _repeat_until_answered(self, send_request, restore_count):
        """Returns the response, or None if it is refused. A restore ends the idempotency key."""
        while self.node.restore_count == restore_count:
            status, response = send_request()
            if status in (200, 400, 409):
                return response if status == 200 else None
            time.sleep(RETRY_SECONDS)
        return None

    def read_messages(self):
        """Uses `receive`, and one cursor with and one without the possible duplicates."""
        time.sleep(random.choice((0.2, 0.5, 1, 4)))
        if not self.node.is_ready:
            return
        # The previous release rejects the parameter.
        body = {"include_possible_duplicates": random.random() < 0.3} if self._is_upgraded() else {}
        self.node.call_api("POST", "/v1/receive", body)
        self.advance_cursors()

    def advance_cursors(self):
        for includes_duplicates, cursor in self._cursors.items():
            path = f"/v1/inbox?after={cursor}&limit=10000"
            if includes_duplicates:
                if not self._is_upgraded():
                    continue
                path += "&include_possible_duplicates=true"
            if page := self.node.call_api("GET", path):
                self._cursors[includes_duplicates] = page[-1]["sequence_number"]

    def acknowledge_alarms(self):
        """Leaves some alarms open for good."""
        time.sleep(random.uniform(1, 5))
        if not (self.node.is_ready and self._is_upgraded()):
            return
        alarms = self.node.call_api("GET", "/v1/alarms")
        for alarm in alarms["received"] if alarms else []:
            decision = random.random() < ACKNOWLEDGE_PROBABILITY
            if self._acknowledge_decisions.setdefault(alarm["text"], decision):
                self.node.call_api("POST", "/v1/messages/acknowledge", {"id": alarm["id"]})

    def resend_messages(self):
        """Follows the documented step after a restore. Returns the number of pending messages."""
        pending_count = 0
        for message in self.node.call_api_or_raise("GET", "/v1/outbox"):
            if message["text"].startswith(EXPIRING) or message["text"] in self._cancelled_texts:
                continue
            if message["to"] in (LOST_OFFICE, DEPARTING_WORKER):
                continue
            if message["can_resend"]:
                self.node.call_api("POST", "/v1/messages/resend", {"id": message["id"]})
            is_pending = message["state"] in ("queued", "sent") and not message["resent"]
            pending_count += is_pending or message["can_resend"]
        return pending_count
