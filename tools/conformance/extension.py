"""docs/protocol/network-file.md: a peer that proves no key, and speaks only the extensions."""

import collections
import os
import time

from primitives import encode_integer

HELLO, TRANSFER, ENROLLMENT = 1, 64, 65
PHONE_OF_VERSION_4 = 0x40
PROOF_BYTES = 32
TIMEOUT_SECONDS = 30


class ExtensionPeer:
    def __init__(self, link, is_relay=False):
        self.link = link
        self._unread = collections.defaultdict(list)  # Kind -> record bodies.
        coarse_time = encode_integer(int(time.time()) // (6 * 3600) % 65536, 2)
        proof = os.urandom(PROOF_BYTES)
        self.send_record(HELLO, bytes([PHONE_OF_VERSION_4 | is_relay, 0]), coarse_time, proof)

    def send_record(self, kind, *parts):
        self.link.send_record(encode_integer(kind) + b"".join(parts))

    def run_until(self, get_result):
        """Receives records until `get_result()` is true, and returns that result."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (result := get_result()):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the condition is still false after {TIMEOUT_SECONDS} s")
            for record in self.link.poll_records():
                self._unread[record[0]].append(record[1:])
        return result

    def receive_record(self, kind):
        """Returns the body of the oldest unread record of `kind`."""
        return self.run_until(lambda: self._unread[kind]).pop(0)
