"""The load client: sends, receives, moves and changes peers through the HTTP API."""

import base64
import random
import time
import uuid

from plan import get_longitude, get_node_name, get_rotation_file

MAX_TEXT_BYTES = 230
LONG_TTL_SECONDS = 259_200
SHORT_TTL_PROBABILITY = 0.3
MAX_SHORT_TTL_SECONDS = 40
MAX_SEND_ATTEMPTS = 5
URGENT_PROBABILITY = 0.02
# The share of receive calls that ask for possible duplicates.
INCLUDE_PROBABILITY = 0.2
BATCH_PROBABILITY = 0.1
BATCH_MESSAGE_COUNT = 4
# Multi-byte characters, and characters that JSON escapes.
ALPHABET = 'abcdefghijklmnopqrstuvwxyz 0123456789"\\\n<é水🙂'


def create_message(recipient):
    """The text starts with the idempotency key, so the checker can identify it without an ID."""
    key = uuid.uuid4().hex[:16]
    text = key + "".join(random.choices(ALPHABET, k=random.randrange(MAX_TEXT_BYTES)))
    is_short = random.random() < SHORT_TTL_PROBABILITY
    return {
        "to": recipient,
        "text": text.encode()[:MAX_TEXT_BYTES].decode(errors="ignore"),
        "ttl_seconds": random.randint(1, MAX_SHORT_TTL_SECONDS) if is_short else LONG_TTL_SECONDS,
        "idempotency_key": key,
        "urgent": random.random() < URGENT_PROBABILITY,
    }


class LoadClient:
    """Each public method but send_with_retries is the body of one thread."""

    def __init__(self, plan, index, daemon, record, get_elapsed_seconds):
        self._plan = plan
        self._index = index
        self._daemon = daemon
        self._record = record
        self._get_elapsed_seconds = get_elapsed_seconds

    def send_messages(self):
        contacts = self._plan.list_contacts(self._index)
        weights = [1 / rank for rank in range(1, len(contacts) + 1)]
        while contacts and self._get_elapsed_seconds() < self._plan.fault_seconds:
            count = BATCH_MESSAGE_COUNT if random.random() < BATCH_PROBABILITY else 1
            recipients = random.choices(contacts, weights, k=count)
            self.send_with_retries([create_message(get_node_name(each)) for each in recipients])
            rate = self._plan.get_send_rate(self._index, self._get_elapsed_seconds())
            time.sleep(random.expovariate(rate / count))

    def send_with_retries(self, messages):
        self._daemon.ready.wait()
        restore = self._record.find_last_event("restore_begin")
        for _ in range(MAX_SEND_ATTEMPTS):
            if len(messages) == 1:
                status, _ = self._daemon.call_api("POST", "/v1/messages", messages[0])
            else:
                batch = {"path": "/v1/messages", "requests": messages}
                status, _ = self._daemon.call_api("POST", "/v1/batch", batch)
            # A key holds only while its message is in the outbox, which expiry or a restore ends.
            messages = [each for each in messages if each["ttl_seconds"] == LONG_TTL_SECONDS]
            if status in (200, 409) or not messages:
                return
            time.sleep(0.3)
            self._daemon.ready.wait()
            if restore is not self._record.find_last_event("restore_begin"):
                return

    def receive_messages(self):
        end_seconds = self._plan.fault_seconds + self._plan.calm_seconds
        while self._plan.list_contacts(self._index) and self._get_elapsed_seconds() < end_seconds:
            self._daemon.ready.wait()
            body = {"include_possible_duplicates": random.random() < INCLUDE_PROBABILITY}
            self._daemon.call_api("POST", "/v1/receive", body)
            # The long intervals let some messages expire in the inbox.
            time.sleep(random.choice((0.1, 0.1, 0.5, 3)))

    def install_rotations(self, plan_directory):
        """Gives node 0 each new network file. The others must get it through encounters."""
        for number in range(1, self._plan.rotation_count + 1) if self._index == 0 else []:
            due_seconds = self._plan.get_rotation_seconds(number)
            time.sleep(max(0, due_seconds - self._get_elapsed_seconds()))
            content = (plan_directory / get_rotation_file(number)).read_bytes()
            body = {"file": base64.b64encode(content).decode()}
            while True:
                self._daemon.ready.wait()
                status, response = self._daemon.call_api("PUT", "/v1/network", body)
                if status == 200 or (status == 409 and response["code"] != "store_full"):
                    break
                time.sleep(0.3)

    def update_links(self, forwarder):
        applied = {}
        while True:
            self._daemon.ready.wait()
            elapsed_seconds = self._get_elapsed_seconds()
            peers = self._plan.list_peers(self._index, elapsed_seconds)
            longitude = get_longitude(self._plan.get_zone(self._index, elapsed_seconds))
            for path, body in (
                ("/v1/position", {"latitude": 0, "longitude": longitude}),
                ("/v1/peers", {"peers": [forwarder.get_dial_address(peer) for peer in peers]}),
            ):
                # A restarted daemon has a new audit_path, and has forgotten its peers.
                state = (self._daemon.audit_path, body)
                if (
                    applied.get(path) != state
                    and self._daemon.call_api("PUT", path, body)[0] == 200
                ):
                    applied[path] = state
            time.sleep(0.2)
