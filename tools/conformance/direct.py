"""Direct delivery in unpadded slots, from docs/protocol/channels.md."""

import os

from channel import derive_channel_key, read_packet
from encounter import DIRECT
from primitives import Reader, compute_prf, decrypt_siv, encode_integer, encrypt_siv

OFFER, RECEIPTS, PACKETS = b"\0", b"\1", b"\2"
OFFER_ENTRY_COUNT = 12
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
        prefix = record_type + encode_integer(index)
        while not (matches := [each for each in self._unread if each.startswith(prefix)]):
            self._read_slot()
        self._unread.remove(matches[0])
        return Reader(decrypt_siv(key, record_type, matches[0].removeprefix(prefix)))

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
    return read_packet(reader, reference_time)


def _compute_entry(chain, epoch, offerer_salt):
    direct_address = chain.compute_secret(epoch, 2**64 - 1)
    value = compute_prf(derive_channel_key(offerer_salt, "direct offer"), direct_address)
    return encode_integer(value % 2**32, 4)
