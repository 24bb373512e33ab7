"""docs/protocol/encounter.md: one side of a phone round, where keys are derived."""

import collections
import time

from filters import decode_rice_list, decode_rice_page, encode_rice_list, encode_rice_page
from primitives import Reader, compute_prf, compute_sha256, decode_integer, encode_integer

HELLO, CLAIM, PAGE, REQUEST, REPLY, BATCH, ACKNOWLEDGMENT, CONFIRMATION, DIRECT = range(1, 10)
OFFER, ANSWER, COPIES, VACCINES, END = range(10, 15)
OFFER_VALUE_BITS = 26
DECLINED = 23
SIGNATURE = 32
COMPACT_OFFER, COMPACT_ANSWER, EXTENDED_QUERY, COMPACT_COPIES = range(35, 39)
COMPACT_VALUE_BITS = 24
TRANSFER = 64
# The first byte of a phone's hello.
PHONE = 0x40
ENVELOPE_BYTES_BY_CLASS = [45, 54, 63, 72, 82, 94, 108, 121, 135, 150, 167, 186, 207, 235, 265, 340]
HEADER_BYTES = 13
FIRST_ENVELOPE_BYTE = 0x80
# 2025-01-01T00:00:00Z, in hours since 1970.
FIRST_HOUR = 482_136
MAX_BATCH_ITEMS = 24
VALUE_BITS = 20
LAST_PAGE = 0x80
# A resident with no heading, no admission value and no relay affinity.
STAY = bytes.fromhex("803f" + 3 * "000000")
# The same from a node that reads the extended records.
EXTENDED_STAY = b"\xc0" + STAY[1:]
# Weight code 0 and no progress hint.
ITEM_PREFIX = b"\0\xff"
TIMEOUT_SECONDS = 30


def get_coarse_time():
    return int(time.time()) // (6 * 3600) % 65536


def get_address(envelope):
    return decode_integer(envelope[1:9])


def get_zone(envelope):
    return decode_integer(envelope[11:13])


def get_expiry_time(envelope):
    high_bits = (envelope[0] - FIRST_ENVELOPE_BYTE) // 16
    return (FIRST_HOUR + (high_bits << 16 | decode_integer(envelope[9:11]))) * 3600


def encode_header(size_class, address, expiry_hour, zone):
    high_bits, low_bits = divmod(expiry_hour - FIRST_HOUR, 1 << 16)
    first_byte = FIRST_ENVELOPE_BYTE + size_class + 16 * high_bits
    fields = [(first_byte, 1), (address, 8), (low_bits, 2), (zone, 2)]
    return b"".join(encode_integer(*field) for field in fields)


def read_item(reader):
    """Returns the envelope after a weight code and a progress hint."""
    reader.read_bytes(len(ITEM_PREFIX))
    size_class = (reader.remaining[0] - FIRST_ENVELOPE_BYTE) % 16
    return reader.read_bytes(ENVELOPE_BYTES_BY_CLASS[size_class])


def encode_offer(values, share):
    page = encode_rice_page(values, OFFER_VALUE_BITS)
    return encode_integer(len(page), 2) + page + bytes([share] * len(values))


def decode_offer(body):
    """Returns the values, in ascending order."""
    return decode_rice_page(body[2 : 2 + decode_integer(body[:2])], OFFER_VALUE_BITS)


def encode_compact_offer(values, share):
    page = encode_rice_page(values, COMPACT_VALUE_BITS)
    indexes = encode_rice_list([0] * len(values), 0)
    return encode_integer(len(page), 2) + page + bytes([0, share]) + indexes


def decode_compact_offer(body):
    """Returns each value and its share, in ascending order."""
    reader = Reader(body)
    values = decode_rice_page(reader.read_bytes(reader.read_integer(2)), COMPACT_VALUE_BITS)
    table = reader.read_bytes(reader.read_integer() + 1)
    shares = [table[index] for index in decode_rice_list(reader.remaining)]
    return list(zip(values, shares, strict=True))


def decode_compact_copies(body):
    """Returns the envelopes."""
    reader, envelopes = Reader(body), []
    count, minimums = reader.read_integer(), reader.read_bytes(7)
    widths = [half for byte in reader.read_bytes(4) for half in (byte % 16, byte // 16)][:7]
    bits = int.from_bytes(reader.read_bytes((count * sum(widths) + 7) // 8), "little")
    for _ in range(count):
        row = bytearray()
        for minimum, width in zip(minimums, widths):
            bits, excess = divmod(bits, 1 << width)
            row.append(minimum + excess)
        header = bytes(row[2:3] + reader.read_bytes(8) + row[3:])
        length = ENVELOPE_BYTES_BY_CLASS[(header[0] - FIRST_ENVELOPE_BYTE) % 16]
        envelopes.append(header + reader.read_bytes(length - HEADER_BYTES))
    assert not reader.remaining
    return envelopes


class Encounter:
    """Follows the peer's rounds, announces and serves `held`, and wants every offer and batch."""

    def __init__(self, link, held=(), claim=STAY):
        self.link = link
        self.round_number = -1
        self.taken = []  # The copies given and the envelope of each item; 0 for a cache copy.
        self.served = []  # The envelopes of `held` that the peer requested.
        self.unread = collections.defaultdict(list)  # Kind -> record bodies.
        self._held, self._claim = held, claim
        self._unconfirmed_batches = []
        self._start_round()

    def _start_round(self):
        self.round_number += 1
        self.pages = []  # The content of the peer's pages in this round.
        self.is_announcement_complete = False
        hello = bytes([PHONE, self.round_number % 256]) + encode_integer(get_coarse_time(), 2)
        self.send_record(HELLO, hello, bytes(4 * 8))

    def send_record(self, kind, *parts):
        self.link.send_record(encode_integer(kind) + b"".join(parts))

    def run_until(self, get_result):
        """Handles records until `get_result()` is true, and returns that result."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (result := get_result()):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the condition is still false after {TIMEOUT_SECONDS} s")
            for record in self.link.poll_records():
                self._handle_record(record[0], record[1:])
        return result

    def receive_record(self, kind):
        """Returns the body of the oldest unread record of `kind`."""
        return self.run_until(lambda: self.unread[kind]).pop(0)

    def _handle_record(self, kind, body):
        self.unread[kind].append(body)
        if kind == HELLO:
            if body[1] == (self.round_number + 1) % 256:
                self._start_round()
            self.send_record(SIGNATURE, bytes(64))
        elif kind == SIGNATURE:
            self.send_record(CLAIM, self._claim)
        elif kind == CLAIM:
            self._send_announcement()
        elif kind == PAGE:
            self.is_announcement_complete, self.value_bits = divmod(body[0], LAST_PAGE)
            self.pages.append(body[1:])
        elif kind == REQUEST:
            self._answer_request(Reader(body))
        elif kind == OFFER:
            self.send_record(ANSWER, bytes(-(-len(decode_offer(body)) // 4)))
        elif kind == COMPACT_OFFER:
            numbers = [0] * len(decode_compact_offer(body))
            self.send_record(COMPACT_ANSWER, encode_rice_list(numbers, 0))
        elif kind == COPIES:
            reader = Reader(body)
            while reader.remaining:
                self.taken.append((0, read_item(reader)))
        elif kind == COMPACT_COPIES:
            self.taken += [(0, envelope) for envelope in decode_compact_copies(body)]
        elif kind == BATCH:
            self._accept_batch(Reader(body))
        elif kind == CONFIRMATION:
            self.taken += self._unconfirmed_batches.pop(0)

    def derive_salt(self, purpose, is_own):
        initiator = encode_integer(self.link.is_initiator == is_own)
        round_number = encode_integer(self.round_number, 4)
        return compute_sha256(self.link.handshake_hash, purpose, initiator, round_number)

    def compute_offer_value(self, envelope, is_own):
        salted_hash = compute_prf(self.derive_salt(b"a", is_own), get_address(envelope))
        return salted_hash % (1 << OFFER_VALUE_BITS)

    def _compute_own_value(self, envelope):
        salted_hash = compute_prf(self.derive_salt(b"a", is_own=True), get_address(envelope))
        return salted_hash >> 64 - VALUE_BITS

    def _send_announcement(self):
        content = encode_rice_page(list(map(self._compute_own_value, self._held)), VALUE_BITS)
        self.send_record(PAGE, encode_integer(LAST_PAGE | VALUE_BITS), content)
        self.send_record(END)

    def _answer_request(self, reader):
        while reader.remaining:
            page_index, value = reader.read_integer(), reader.read_integer(4)
            assert page_index == 0
            for envelope in self._held:
                if self._compute_own_value(envelope) == value:
                    self.served.append(envelope)
                    self.send_record(REPLY, envelope)

    def _accept_batch(self, reader):
        items = []
        while reader.remaining:
            items.append((reader.read_integer(), read_item(reader)))
        assert len(items) <= MAX_BATCH_ITEMS
        self._unconfirmed_batches.append(items)
        self.send_record(ACKNOWLEDGMENT, encode_integer((1 << len(items)) - 1, 3))

    def read_entries(self):
        """Returns the page index and value of each entry of the peer's announcement."""
        self.run_until(lambda: self.is_announcement_complete)
        pages = [decode_rice_page(page, self.value_bits) for page in self.pages]
        return [(index, value) for index, values in enumerate(pages) for value in values]

    def find_entries(self, envelopes):
        """Returns the entries of the peer's announcement that match an envelope's address."""
        self.run_until(lambda: self.is_announcement_complete)
        salt = self.derive_salt(b"a", is_own=False)
        hashes = [compute_prf(salt, get_address(envelope)) for envelope in envelopes]
        values = {each >> 64 - self.value_bits for each in hashes}
        return [entry for entry in self.read_entries() if entry[1] in values]

    def send_request(self, entries):
        encoded = {encode_integer(index) + encode_integer(value, 4) for index, value in entries}
        self.send_record(REQUEST, *sorted(encoded))

    def fetch_envelopes(self, envelopes):
        """Returns once the peer has announced all of `envelopes`, and replied with each."""
        while not set(envelopes) <= set(self.unread[REPLY]):
            entries = self.find_entries(envelopes)
            assert len(entries) >= len(envelopes), f"only {len(entries)} envelopes are announced"
            self.send_request(entries)
            # A request that crosses the peer's next hello is ignored, and must be repeated.
            request_round = self.round_number
            self.run_until(
                lambda: set(envelopes) <= set(self.unread[REPLY])
                or self.round_number > request_round
            )

    def hand_off_envelopes(self, envelopes, copy_count=1):
        """Gives `copy_count` copies of each, keeps none, and returns those that were stored."""
        stored, prefix = [], encode_integer(copy_count) + ITEM_PREFIX
        self.run_until(lambda: self.unread[CLAIM])
        for start in range(0, len(envelopes), MAX_BATCH_ITEMS):
            batch = envelopes[start : start + MAX_BATCH_ITEMS]
            self.send_record(BATCH, *(prefix + each for each in batch))
            mask = decode_integer(self.receive_record(ACKNOWLEDGMENT))
            self.send_record(CONFIRMATION, bytes(3))
            stored += [each for index, each in enumerate(batch) if mask >> index & 1]
        self.run_until(self.link.is_idle)
        return stored
