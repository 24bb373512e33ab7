"""docs/protocol/link.md over docs/protocol/udp.md: beacons, the handshake and reliable records."""

import os
import time

from dissononce.cipher.chachapoly import ChaChaPolyCipher
from siphashc import siphash

from primitives import (
    Reader, derive_key, encode_integer, read_handshake, start_handshake, write_handshake, xor_bytes,
)  # fmt: skip

MTU_BYTES = 1200
# The packet number, the longest acknowledgment, the segment header and the tag.
MAX_OVERHEAD_BYTES = 1 + 6 + 1 + 16
WINDOW_SEGMENTS = 32
PROBE_TIMEOUT_SECONDS = 0.05
HANDSHAKE_TIMEOUT_SECONDS = 30
REQUEST_ACKNOWLEDGMENT = 0x80
BITMAP_BYTES_BY_CODE = [0, 1, 2, 4]
CLOSE_PLAINTEXT = b"\xc0"
VERSION = b"\4"


def create_beacon(network_key, nonce=None):
    nonce = nonce or os.urandom(8)
    return nonce + derive_key(network_key, "driftpost/4/link/beacon", nonce)[:8]


def mask_handshake(network_key, message):
    """Masks or unmasks a handshake message."""
    mask = derive_key(network_key, "driftpost/1/link/handshake-mask", message[32:])
    return xor_bytes(message[:32], mask) + message[32:]


def compute_number_mask(transport_key, frame):
    return siphash(derive_key(transport_key, "driftpost/1/link/number-mask")[:16], frame[-8:]) & 255


class Link:
    """One link on a datagram socket. It initiates if `peer_address` is given, or else responds."""

    def __init__(self, udp_socket, network_key, peer_address=None):
        self.is_initiator = peer_address is not None
        self.mtu_bytes = MTU_BYTES
        # Tests replace this to lose transport frames in both directions.
        self.should_drop_frame = lambda: False
        # Tests set this before they make the daemon end its encounters.
        self.allows_close_frame = False
        self.retransmission_count = 0
        self._socket = udp_socket
        self._send_stream = self._receive_stream = b""
        self._next_packet = self._next_segment = self._first_missing_segment = 0
        self._unacknowledged = {}  # Sequence number -> (segment, its latest packet number).
        self._out_of_order = {}  # Sequence number -> segment.
        self._accepted_packets = set()
        self._largest_packet = -1

        handshake = start_handshake("NNpsk0", self.is_initiator, b"driftpost/link", derive_key(network_key, "driftpost/3/link/psk"))
        if self.is_initiator:
            keys = self._initiate_handshake(handshake, network_key, peer_address)
        else:
            keys = self._answer_handshake(handshake, network_key)
        self._send_key, self._receive_key = keys if self.is_initiator else reversed(keys)
        self.session_key = derive_key(xor_bytes(*keys), "driftpost/1/link/session")
        self.handshake_hash = handshake.symmetricstate.get_handshake_hash()

    def _initiate_handshake(self, handshake, network_key, peer_address):
        self._socket.connect(peer_address)
        self._socket.settimeout(PROBE_TIMEOUT_SECONDS)
        self._own_handshake = mask_handshake(network_key, write_handshake(handshake, VERSION)[0])
        deadline = time.monotonic() + HANDSHAKE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self._socket.send(self._own_handshake)
            self._peer_handshake = self._receive_datagram()
            if self._peer_handshake:
                message = mask_handshake(network_key, self._peer_handshake)
                payload, keys = read_handshake(handshake, message)
                assert payload == VERSION
                return keys
        raise TimeoutError(f"{peer_address} did not answer handshake message 1")

    def _answer_handshake(self, handshake, network_key):
        self._socket.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
        self._peer_handshake, peer_address = self._socket.recvfrom(MTU_BYTES)
        payload, _ = read_handshake(handshake, mask_handshake(network_key, self._peer_handshake))
        assert payload == VERSION
        message, keys = write_handshake(handshake, VERSION)
        self._own_handshake = mask_handshake(network_key, message)
        self._socket.connect(peer_address)
        self._socket.settimeout(PROBE_TIMEOUT_SECONDS)
        self._socket.send(self._own_handshake)
        return keys

    def _receive_datagram(self):
        try:
            datagram = self._socket.recv(MTU_BYTES + 1)
        except TimeoutError:
            return None
        assert len(datagram) <= MTU_BYTES
        return datagram

    def send_record(self, record):
        length = len(record)
        prefix = encode_integer(length) if length < 128 else encode_integer(0x8000 | length, 2)
        self._send_stream += prefix + record

    def poll_records(self):
        """Sends what the window allows, handles one frame or timeout, and returns new records."""
        is_established = self.is_initiator or self._accepted_packets
        while is_established and self._send_stream and self._has_window():
            size = self.mtu_bytes - MAX_OVERHEAD_BYTES
            segment, self._send_stream = self._send_stream[:size], self._send_stream[size:]
            self._send_segment(self._next_segment, segment)
            self._next_segment += 1
        frame = self._receive_datagram()
        if frame is None:
            if self._unacknowledged or (self.is_initiator and not self._accepted_packets):
                self._send_frame(encode_integer(REQUEST_ACKNOWLEDGMENT))
        elif frame == self._peer_handshake:
            if not is_established:
                self._socket.send(self._own_handshake)
        elif not self.should_drop_frame():
            self._handle_frame(frame)
        return list(self._take_records())

    def is_idle(self):
        return not self._send_stream and not self._unacknowledged

    def _has_window(self):
        oldest = min(self._unacknowledged, default=self._next_segment)
        return self._next_segment - oldest < WINDOW_SEGMENTS

    def _send_segment(self, sequence_number, segment):
        self._unacknowledged[sequence_number] = segment, self._next_packet
        self._send_frame(encode_integer(REQUEST_ACKNOWLEDGMENT | sequence_number % 128) + segment)

    def _send_frame(self, tail=b"", answers_probe=False):
        bitmap = sum(1 << n - self._first_missing_segment - 1 for n in self._out_of_order)
        code, extension = 0, b""
        if bitmap or answers_probe:
            code = next(c for c in (1, 2, 3) if bitmap < 256 ** BITMAP_BYTES_BY_CODE[c])
            extension = encode_integer(self._largest_packet % 256)
            extension += bitmap.to_bytes(BITMAP_BYTES_BY_CODE[code], "little")
        plaintext = encode_integer(code << 6 | self._first_missing_segment % 64) + extension + tail
        sealed = ChaChaPolyCipher().encrypt(self._send_key, self._next_packet, b"", plaintext)
        masked_number = self._next_packet % 256 ^ compute_number_mask(self._send_key, sealed)
        self._next_packet += 1
        if not self.should_drop_frame():
            self._socket.send(encode_integer(masked_number) + sealed)

    def _handle_frame(self, frame):
        low_byte = frame[0] ^ compute_number_mask(self._receive_key, frame)
        lowest = self._largest_packet - 31
        number = lowest + (low_byte - lowest) % 256
        if number in self._accepted_packets:
            return
        plaintext = ChaChaPolyCipher().decrypt(self._receive_key, number, b"", frame[1:])
        if plaintext == CLOSE_PLAINTEXT:
            assert self.allows_close_frame, "the daemon sent an unexpected close frame"
            return
        reader = Reader(plaintext)
        self._accepted_packets.add(number)
        is_newest = number > self._largest_packet
        self._largest_packet = max(number, self._largest_packet)
        code, low_bits = divmod(reader.read_integer(), 64)
        extension = reader.read_bytes(1 + BITMAP_BYTES_BY_CODE[code]) if code else None
        if reader.remaining:
            self._handle_segment(reader.read_integer(), reader.remaining)
        if is_newest:
            self._handle_acknowledgment(low_bits, extension)

    def _handle_segment(self, header, segment):
        offset = (header - self._first_missing_segment) % 128
        if segment and offset < WINDOW_SEGMENTS:
            self._out_of_order[self._first_missing_segment + offset] = segment
        while self._first_missing_segment in self._out_of_order:
            self._receive_stream += self._out_of_order.pop(self._first_missing_segment)
            self._first_missing_segment += 1
        if header & REQUEST_ACKNOWLEDGMENT or offset or not segment:
            self._send_frame(answers_probe=not segment)

    def _handle_acknowledgment(self, low_bits, extension):
        first_missing = self._next_segment - (self._next_segment - low_bits) % 64
        bitmap = int.from_bytes(extension[1:], "little") << 1 if extension else 0
        last_sent = self._next_packet - 1
        largest_packet = last_sent - (last_sent - extension[0]) % 256 if extension else -1
        for sequence_number, (segment, packet_number) in list(self._unacknowledged.items()):
            if sequence_number < first_missing or bitmap >> sequence_number - first_missing & 1:
                del self._unacknowledged[sequence_number]
            elif packet_number <= largest_packet:
                self.retransmission_count += 1
                self._send_segment(sequence_number, segment)

    def _take_records(self):
        while len(self._receive_stream) >= 2:  # No record is empty.
            reader = Reader(self._receive_stream)
            length = reader.read_integer()
            if length >= 128:
                length = (length & 127) << 8 | reader.read_integer()
            if length > len(reader.remaining):
                return
            record = reader.read_bytes(length)
            self._receive_stream = reader.remaining
            yield record
