"""docs/protocol/radio.md, over the controlling side of a pseudoterminal."""

import os
import select

from link import create_beacon
from primitives import decode_integer, derive_key

BEACON_BYTES = 20
LINK_ID_BYTES = 3
LINK_MTU_BYTES = 254 - LINK_ID_BYTES
# The daemon paces its frames by their airtime, so an early probe would only delay it.
PROBE_TIMEOUT_SECONDS = 0.5
FEND, FESC, ESCAPED_FEND, ESCAPED_FESC = b"\xc0", b"\xdb", b"\xdb\xdc", b"\xdb\xdd"
KISS_DATA = b"\0"


def list_tags(beacon):
    return [decode_integer(beacon[16:]) >> shift & 1023 for shift in (0, 10, 20)]


def compute_tag(session_key, beacon):
    return decode_integer(derive_key(session_key, "driftpost/1/radio/tag", beacon[:16])[:2]) & 1023


class RadioSocket:
    """Gives `Link` the frames of one link ID through the methods of a UDP socket."""

    def __init__(self, descriptor):
        self.link_id = None
        self.beacons = []
        self._descriptor = descriptor
        self._input = b""

    def send_frame(self, frame):
        escaped = frame.replace(FESC, ESCAPED_FESC).replace(FEND, ESCAPED_FEND)
        os.write(self._descriptor, FEND + KISS_DATA + escaped + FEND)

    def receive_frame(self, timeout_seconds):
        while True:
            while FEND not in self._input:
                if not select.select([self._descriptor], [], [], timeout_seconds)[0]:
                    raise TimeoutError(f"no radio frame within {timeout_seconds} s")
                self._input += os.read(self._descriptor, 4096)
            escaped, self._input = self._input.split(FEND, 1)
            if escaped.startswith(KISS_DATA):
                frame = escaped[1:].replace(ESCAPED_FEND, FEND).replace(ESCAPED_FESC, FESC)
                assert len(frame) <= LINK_ID_BYTES + LINK_MTU_BYTES
                if len(frame) == BEACON_BYTES:
                    self.beacons.append(frame)
                return frame

    def send_beacon(self, network_key):
        """Sends a beacon with random tags, and returns the prefix of the answer's link ID."""
        beacon = create_beacon(network_key) + os.urandom(4)
        self.send_frame(beacon)
        return beacon[:2]

    def send_close(self, session_key):
        self.send_frame(self.link_id + derive_key(session_key, "driftpost/1/radio/close")[:13])

    def connect(self, link_id):
        self.link_id = link_id

    def settimeout(self, seconds):
        self._timeout_seconds = max(seconds, PROBE_TIMEOUT_SECONDS)

    def send(self, frame):
        self.send_frame(self.link_id + frame)

    def recvfrom(self, _):
        while len(frame := self.receive_frame(self._timeout_seconds)) <= BEACON_BYTES:
            pass
        return frame[LINK_ID_BYTES:], frame[:LINK_ID_BYTES]

    def recv(self, size):
        while True:
            frame, link_id = self.recvfrom(size)
            if link_id == self.link_id:
                return frame
