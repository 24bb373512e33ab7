"""Direct delivery in unpadded slots, from docs/protocol/channels.md."""

import os

from channel import derive_channel_key, read_packets
from encounter import DIRECT
from filters import decode_rice_page, encode_rice_page
from primitives import Reader, compute_prf, decrypt_siv, encode_integer, encrypt_siv

OFFER, RECEIPTS, PACKETS, SUMMARY, REQUEST = b"\0", b"\1", b"\2", b"\3", b"\4"
OFFER_ENTRY_COUNT = 12
SUMMARY_VALUE_COUNT = 416
SUMMARY_VALUE_BITS = 16
REQUEST_ENTRY_COUNT = 25
# Epoch, zone and index of an item whose packet is in no envelope.
NO_ENVELOPE = bytes(4) + b"\xff" * 4


class DirectDelivery:
    """The direct records of the encounter's current round."""

    def __init__(self, encounter):
        self._encounter = encounter
        self._own_salt = encounter.derive_salt(b"d", is_own=True)
        self._peer_salt = encounter.derive_salt(b"d", is_own=False)
        self._own_entry_count = 0
        self._peer_entries = []
        self._unread = []

    def send_offer(self, chain):
        """Offers `chain`, and returns the match with its key once the peer has answered."""
        epoch = chain.get_sending_epoch()
        entry = _compute_entry(chain, epoch, self._own_salt)
        self._send_slot(OFFER + os.urandom(4 * OFFER_ENTRY_COUNT - 4) + entry)
        self._own_entry_count += OFFER_ENTRY_COUNT
        key = chain.derive_epoch_key(epoch, "direct", self._own_salt, self._peer_salt)
        match = self._own_entry_count - 1, key
        self.receive_receipts(match)
        return match

    def send_summary(self, chain):
        """Lists `chain`, and returns whether the peer requests it. Not on a packet radio."""
        epoch = chain.get_sending_epoch()
        padding = [int.from_bytes(os.urandom(2), "big") for _ in range(SUMMARY_VALUE_COUNT - 1)]
        values = [_compute_summary_value(chain, epoch, self._own_salt), *padding]
        self._send_slot(SUMMARY + encode_rice_page(values, SUMMARY_VALUE_BITS))
        reader = Reader(self._receive_record(REQUEST))
        entries = [reader.read_bytes(4) for _ in range(REQUEST_ENTRY_COUNT)]
        assert not reader.remaining
        return _compute_entry(chain, epoch, self._peer_salt, "direct request") in entries

    def send_request(self, chain):
        """Requests `chain`, which the peer's summary must list."""
        values = decode_rice_page(self._receive_record(SUMMARY), SUMMARY_VALUE_BITS)
        assert len(values) == SUMMARY_VALUE_COUNT
        entries = [
            _compute_entry(chain, epoch, self._own_salt, "direct request")
            for epoch in chain.list_receiving_epochs()
            if _compute_summary_value(chain, epoch, self._peer_salt) in values
        ]
        assert entries
        padding = os.urandom(4 * (REQUEST_ENTRY_COUNT - len(entries)))
        self._send_slot(REQUEST + b"".join(entries) + padding)

    def send_packets(self, match, *packets):
        items = b"".join(NO_ENVELOPE + _frame(_encode_timed(packet)) for packet in packets)
        self._send_sealed(PACKETS, match, items)

    def receive_receipts(self, match):
        return _read_timed(self._receive_sealed(RECEIPTS, match))

    def find_offer(self, chain):
        """Waits until the peer offers `chain`, and returns the match with its key."""
        while True:
            for epoch in chain.list_receiving_epochs():
                entry = _compute_entry(chain, epoch, self._peer_salt)
                if entry in self._peer_entries:
                    key = chain.derive_epoch_key(epoch, "direct", self._peer_salt, self._own_salt)
                    return self._peer_entries.index(entry), key
            self._read_slot()

    def send_receipts(self, match, packet):
        self._send_sealed(RECEIPTS, match, _encode_timed(packet))

    def receive_packets(self, match):
        reader, packets = self._receive_sealed(PACKETS, match), []
        while reader.remaining:
            reader.read_bytes(len(NO_ENVELOPE))
            packets.append(_read_timed(Reader(reader.read_bytes(reader.read_integer(2)))))
        return packets

    def _send_sealed(self, record_type, match, plaintext):
        index, key = match
        sealed = encrypt_siv(key, record_type, plaintext)
        self._send_slot(record_type + encode_integer(index) + sealed)

    def _send_slot(self, record):
        self._encounter.send_record(DIRECT, _frame(record))

    def _receive_sealed(self, record_type, match):
        index, key = match
        sealed = self._receive_record(record_type + encode_integer(index))
        return Reader(decrypt_siv(key, record_type, sealed))

    def _receive_record(self, prefix):
        while not (matches := [each for each in self._unread if each.startswith(prefix)]):
            self._read_slot()
        self._unread.remove(matches[0])
        return matches[0].removeprefix(prefix)

    def _read_slot(self):
        reader = Reader(self._encounter.receive_record(DIRECT))
        while reader.remaining:
            self._handle_record(reader.read_bytes(reader.read_integer(2)))

    def _handle_record(self, record):
        if record.startswith(OFFER):
            reader = Reader(record.removeprefix(OFFER))
            self._peer_entries += [reader.read_bytes(4) for _ in range(OFFER_ENTRY_COUNT)]
            assert not reader.remaining
        else:
            self._unread.append(record)


def _frame(data):
    return encode_integer(len(data), 2) + data


def _encode_timed(packet):
    return encode_integer(packet.get_end_time(), 4) + packet.encode_packet(packet.get_end_time())


def _read_timed(reader):
    reference_time = reader.read_integer(4)
    [packet] = read_packets(reader, reference_time)
    return packet


def _compute_entry(chain, epoch, salt, label="direct offer"):
    return encode_integer(_hash_address(chain, epoch, salt, label) % 2**32, 4)


def _compute_summary_value(chain, epoch, salt):
    return _hash_address(chain, epoch, salt, "direct summary") >> 64 - SUMMARY_VALUE_BITS


def _hash_address(chain, epoch, salt, label):
    return compute_prf(derive_channel_key(salt, label), chain.compute_secret(epoch, 2**64 - 1))
