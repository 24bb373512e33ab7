"""docs/protocol/channels.md and messages.md: key chains, envelopes, packets and handshakes."""

import base64
import collections
import dataclasses
import os
import time

from dissononce.dh.x25519.x25519 import X25519DH

from encounter import (
    ENVELOPE_BYTES_BY_CLASS, HEADER_BYTES, encode_header, get_address, get_expiry_time, get_zone,
)  # fmt: skip
from primitives import (
    TAG_BYTES, Reader, compute_prf, compute_sha256, decode_integer, decrypt_siv, derive_key,
    encode_integer, encode_uint, encrypt_siv, read_handshake, start_handshake, write_handshake,
)  # fmt: skip
from text import read_body

RECEIPT, MESSAGE, NOTICE, HANDSHAKE = range(4)
PADDING, NEXT_PACKET, STATUS, REPLY_REQUESTED, ACKNOWLEDGED, REFUSED = range(6)
TTL, REMAINING_TTL, SEALING_TIME, WRITING_TIME, ORDER_SECOND, MESSAGE_ID, STREAM = range(8, 15)
URGENT, ALARM, POSITION = 17, 19, 20
# The length of an option's value, by the low three bits of its first byte. After 7, a byte has it.
OPTION_BYTES_BY_CODE = [0, 1, 3, 4, 6, 8, 64]
NO_RECENT_RESTORE = 1 << 31
REQUEST, ANSWER = b"\0", b"\1"
NO_ZONE = 65535
MAX_TTL_SECONDS = 259_200
PROLOGUE = b"driftpost channel 1"
URI_SCHEME = "driftpost:"
# How many indexes of each epoch a recipient tests.
INDEX_WINDOW = 16
FIRST_MARKER_INDEX = 2**20


def derive_channel_key(key, label, *parts):
    return derive_key(key, f"driftpost {label}", *parts)


def get_epoch():
    return int(time.time()) // 86400


def compute_zone_digest(home_zone, trip_zone=NO_ZONE):
    zones = home_zone << 16 | trip_zone
    return (zones ^ zones >> 16) * 0x9E3779B1 % 2**32 >> 24


@dataclasses.dataclass
class Packet:
    """`options` maps each tag to its bytes."""

    kind: int
    body: bytes = b""
    options: dict = dataclasses.field(default_factory=dict)
    number: int = 0
    start_time: int = dataclasses.field(default_factory=lambda: int(time.time()))

    def get_integer(self, tag, default):
        return decode_integer(self.options[tag]) if tag in self.options else default

    def get_ttl_seconds(self):
        return self.get_integer(TTL, MAX_TTL_SECONDS)

    def get_end_time(self):
        return self.start_time + self.get_ttl_seconds() - self.get_integer(REMAINING_TTL, 0)

    def compute_message_id(self, default_stream):
        stream = self.options.get(STREAM, default_stream)
        writing_time = self.get_integer(WRITING_TIME, self.start_time)
        derived_id = compute_sha256(
            b"\0", stream.rjust(8, b"\0"), encode_integer(self.number, 4),
            encode_integer(writing_time, 4), self.body,
        )[:8]  # fmt: skip
        return self.options.get(MESSAGE_ID, derived_id)

    def encode_packet(self, reference_time):
        return b"".join([
            encode_integer(self.kind << 14 | reference_time - self.get_end_time(), 2),
            encode_uint(self.number) if self.kind == MESSAGE else b"",
            b"" if self.kind == RECEIPT else encode_integer(len(self.body)) + self.body,
            *(encode_option(tag, value) for tag, value in sorted(self.options.items())),
        ])  # fmt: skip


def encode_option(tag, value):
    if len(value) in OPTION_BYTES_BY_CODE:
        return encode_integer(tag << 3 | OPTION_BYTES_BY_CODE.index(len(value))) + value
    return bytes([tag << 3 | 7, len(value)]) + value


def read_packets(reader, reference_time):
    kind, slack_seconds = divmod(reader.read_integer(2), 1 << 14)
    packet, tag = Packet(kind), None
    if kind == MESSAGE:
        packet.number = reader.read_uint()
    if kind != RECEIPT:
        packet.body = read_body(reader)
    while reader.remaining:
        tag, code = divmod(reader.read_integer(), 8)
        if tag in (PADDING, NEXT_PACKET):
            break
        length = reader.read_integer() if code == 7 else OPTION_BYTES_BY_CODE[code]
        packet.options[tag] = reader.read_bytes(length)
    expiry_time = reference_time - slack_seconds + packet.get_integer(REMAINING_TTL, 0)
    packet.start_time = expiry_time - packet.get_ttl_seconds()
    return [packet, *(read_packets(reader, reference_time) if tag == NEXT_PACKET else [])]


def encode_packets(packets, reference_time):
    separator = encode_option(NEXT_PACKET, b"")
    return separator.join(packet.encode_packet(reference_time) for packet in packets)


class Chain:
    """One direction's keys. A `first_epoch` of None makes a permanent chain."""

    def __init__(self, secret, label, first_epoch):
        self._root_key = derive_channel_key(secret, label)
        self._first_epoch = first_epoch
        self._next_indexes = collections.Counter()

    def get_sending_epoch(self):
        return max(get_epoch(), self._first_epoch or 0)

    def list_receiving_epochs(self):
        return range(max(get_epoch() - 1, self._first_epoch or 0), self.get_sending_epoch() + 1)

    def derive_epoch_key(self, epoch, label, *parts):
        """Returns KDF(K[epoch], label, parts)."""
        key = self._root_key
        if self._first_epoch is None:
            key = derive_channel_key(key, "epoch", encode_integer(epoch, 4))
        else:
            for _ in range(epoch - self._first_epoch):
                key = derive_channel_key(key, "ratchet")
        return derive_channel_key(key, label, *parts)

    def compute_secret(self, epoch, value):
        return compute_prf(self.derive_epoch_key(epoch, "address 2"), value)

    def compute_address(self, epoch, zone, index):
        secret = self.compute_secret(epoch, zone << 32 | index)
        vaccine = encode_integer(secret, 8) + encode_integer(zone, 2) + encode_integer(epoch % 256)
        return decode_integer(compute_sha256(b"driftpost vaccine", vaccine)[:8])

    def seal_envelope(self, packets, zone, index=None):
        epoch = self.get_sending_epoch()
        expiry_hour = -(-max(packet.get_end_time() for packet in packets) // 3600)
        plaintext = encode_packets(packets, expiry_hour * 3600)
        if index is None:
            index = self._next_indexes[epoch, zone]
            self._next_indexes[epoch, zone] += 1
        address = self.compute_address(epoch, zone, index)
        capacities = [size - HEADER_BYTES - TAG_BYTES for size in ENVELOPE_BYTES_BY_CLASS]
        capacity = min(each for each in capacities if each >= len(plaintext))
        header = encode_header(capacities.index(capacity), address, expiry_hour, zone)
        key = self.derive_epoch_key(epoch, "envelope 3")
        return header + encrypt_siv(key, header, plaintext.ljust(capacity, b"\0"))

    def open_envelope(self, envelope, indexes=range(INDEX_WINDOW)):
        """Returns the packets, or none if the envelope's address is not on this chain."""
        zone, address = get_zone(envelope), get_address(envelope)
        for epoch in self.list_receiving_epochs():
            if any(self.compute_address(epoch, zone, i) == address for i in indexes):
                key = self.derive_epoch_key(epoch, "envelope 3")
                reader = Reader(decrypt_siv(key, envelope[:HEADER_BYTES], envelope[HEADER_BYTES:]))
                packets = read_packets(reader, get_expiry_time(envelope))
                assert not any(reader.remaining), "the padding is not zero"
                return packets
        return []


@dataclasses.dataclass
class Invitation:
    static_key: bytes
    secret: bytes
    home_zone: int
    first_epoch: int
    network_id: bytes = b""  # Version 1 has none.

    def encode_fields(self):
        return b"".join([
            b"\2" if self.network_id else b"\1", self.static_key, self.secret,
            encode_integer(self.home_zone, 2), encode_integer(self.first_epoch, 2), self.network_id,
        ])  # fmt: skip

    def derive_psk(self):
        return derive_channel_key(self.secret, "invitation psk")

    def encode_uri(self):
        fields = self.encode_fields()
        encoded = base64.urlsafe_b64encode(fields + compute_sha256(fields)[:4])
        return URI_SCHEME + encoded.decode().rstrip("=")

    def create_chain(self):
        return Chain(self.secret, "invitation", self.first_epoch)


def decode_uri(uri):
    reader = Reader(base64.urlsafe_b64decode(uri.removeprefix(URI_SCHEME) + "=="))
    assert reader.read_integer() == 2
    invitation = Invitation(
        reader.read_bytes(32), reader.read_bytes(32), reader.read_integer(2),
        reader.read_integer(2), reader.read_bytes(4),
    )  # fmt: skip
    assert invitation.encode_uri() == uri, "the checksum is wrong"
    return invitation


class Session:
    """One end of a channel. `send_chain` and `receive_chain` are the final chains."""

    def __init__(self):
        self.key_pair = X25519DH().generate_keypair()
        self.stream = os.urandom(6)
        self._incarnation = bytes(6)

    def create_invitation(self, home_zone):
        return Invitation(self.key_pair.public.data, os.urandom(32), home_zone, get_epoch() - 1)

    def derive_pair_invitation(self, peer_static_key, initiator_static_key):
        """Returns the chain and the pre-shared key of a pair handshake's message 1."""
        dh = X25519DH()
        agreed = dh.dh(self.key_pair, dh.create_public(peer_static_key))
        secret = derive_channel_key(agreed, "pair", initiator_static_key)
        return Chain(secret, "invitation", None), derive_channel_key(secret, "invitation psk")

    def write_message_1(self, peer_static_key, psk):
        self._handshake = start_handshake(
            "IKpsk1", True, PROLOGUE, psk, s=self.key_pair,
            rs=X25519DH().create_public(peer_static_key),
        )  # fmt: skip
        payload = os.urandom(32) + encode_integer(get_epoch() - 1, 2)
        self._start_early_chains(Reader(payload))
        return write_handshake(self._handshake, payload + self._encode_state())[0]

    def answer_message_1(self, message, psk):
        """Returns message 2."""
        self._handshake = start_handshake("IKpsk1", False, PROLOGUE, psk, s=self.key_pair)
        reader = Reader(read_handshake(self._handshake, message)[0])
        self._start_early_chains(reader)
        self._read_state(reader)
        message_2, keys = write_handshake(self._handshake, self._encode_state())
        self.receive_chain, self.send_chain = self._create_final_chains(keys)
        return message_2

    def read_message_2(self, message):
        payload, keys = read_handshake(self._handshake, message)
        self._read_state(Reader(payload))
        self.send_chain, self.receive_chain = self._create_final_chains(keys)

    def write_reset(self):
        """Restores the first handshake's initiator, and returns its request."""
        self._share, self._first_epoch = X25519DH().generate_keypair(), get_epoch() - 1
        generation = encode_integer(int(time.time()), 4) + os.urandom(2)
        self._incarnation, self.stream = generation, os.urandom(6)
        self._reset_id = generation + encode_integer(1, 4)
        agreed = X25519DH().dh(self._share, self._handshake.rs)
        early_secret = derive_channel_key(self.recovery_psk, "reset early", agreed)
        self.early_chain = Chain(early_secret, "early", self._first_epoch)
        content = b"".join([
            REQUEST, self._reset_id, bytes(10), self._share.public.data,
            encode_integer(self._first_epoch, 2), self._encode_state(),
        ])  # fmt: skip
        return content + self._compute_reset_tag(content)

    def read_reset_answer(self, body):
        assert body[-16:] == self._compute_reset_tag(body[:-16]), "the tag is wrong"
        reader, dh = Reader(body), X25519DH()
        assert reader.read_bytes(1) == ANSWER
        assert reader.read_bytes(20)[10:] == self._reset_id
        peer_share = dh.create_public(reader.read_bytes(32))
        self._first_epoch = min(self._first_epoch, reader.read_integer(2))
        self._read_state(reader)
        secret = derive_channel_key(
            self.root_key, "reset secret", dh.dh(self._share, peer_share),
            dh.dh(self._share, self._handshake.rs), dh.dh(self.key_pair, peer_share),
        )  # fmt: skip
        keys = [derive_channel_key(secret, f"import {side}") for side in ("initiator", "responder")]
        self.send_chain, self.receive_chain = self._create_final_chains(keys)

    def _compute_reset_tag(self, content):
        return derive_channel_key(self.recovery_psk, "reset", content)[:16]

    def _encode_state(self):
        flags = 0 if any(self._incarnation) else NO_RECENT_RESTORE
        return self._incarnation + self.stream + encode_integer(flags, 4) + b"\0"

    def _read_state(self, reader):
        assert reader.read_bytes(6) == bytes(6), "the daemon has never been restored"
        self.peer_stream = reader.read_bytes(6)
        assert reader.read_integer(4) & NO_RECENT_RESTORE and reader.read_integer() == 0

    def _start_early_chains(self, reader):
        early_secret, self._first_epoch = reader.read_bytes(32), reader.read_integer(2)
        self.early_chain = Chain(early_secret, "early", self._first_epoch)
        self.reply_chain = Chain(early_secret, "reply", self._first_epoch)
        self.root_key = derive_channel_key(early_secret, "recovery")
        self.recovery_psk = derive_channel_key(self.root_key, "recovery psk")
        self.recovery_chains = [
            Chain(self.root_key, f"recovery {side}", None) for side in ("initiator", "responder")
        ]

    def _create_final_chains(self, transport_keys):
        return [Chain(key, "final", self._first_epoch) for key in transport_keys]

    def get_peer_static_key(self):
        return self._handshake.rs.data

    def compute_safety_number(self):
        lower, higher = sorted([self.key_pair.public.data, self.get_peer_static_key()])
        digest = derive_channel_key(lower, "safety number", higher)
        return [decode_integer(digest[start : start + 5]) % 100_000 for start in range(0, 30, 5)]
