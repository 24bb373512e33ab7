"""docs/protocol/network-file.md: enrollment codes and the keys that they give."""

import base64
import collections

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from network_file import NetworkFile, read_length_prefixed
from primitives import Reader, compute_sha256, decrypt_siv, derive_key

VILLAGE, COURIER, RELAY = range(3)
SECRET_BYTES = 16
CHECKSUM_BYTES = 8
CATCH_UP_HOLDER = 2**31 - 1
KeySet = collections.namedtuple("KeySet", "generation worker_secret zone_secrets")
Ticket = collections.namedtuple("Ticket", "signer network_key secret expiry")


def decode_code(text):
    """Returns the body of a code."""
    payload = text.strip().removeprefix("driftpost-enrollment:")
    data = base64.urlsafe_b64decode(payload + "=" * (-len(payload) % 4))
    body = data[:-CHECKSUM_BYTES]
    assert data[-CHECKSUM_BYTES:] == compute_sha256(body)[:CHECKSUM_BYTES]
    return body


def read_ticket(body):
    reader = Reader(body)
    assert reader.read_integer() == 1
    return Ticket(*map(reader.read_bytes, (32, 32, SECRET_BYTES)), reader.read_uint())


def read_key_set(data):
    reader = Reader(data)
    key_set = KeySet(reader.read_uint(), reader.read_bytes(SECRET_BYTES), {})
    while reader.remaining:
        zone = reader.read_uint()
        key_set.zone_secrets[zone] = reader.read_bytes(SECRET_BYTES)
    return key_set


def encode_public_key(private_key):
    return private_key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


def derive_zone_signing_key(zone_secret):
    return Ed25519PrivateKey.from_private_bytes(derive_key(zone_secret, "zone signing key"))


class EnrollmentCode:
    """A full code."""

    def __init__(self, body):
        outer = Reader(body)
        assert outer.read_integer() == 0
        reader = Reader(read_length_prefixed(outer))
        self.network = NetworkFile(read_length_prefixed(outer))
        assert reader.read_uint() == 1
        self.kind, self.holder_number = reader.read_uint(), reader.read_uint()
        self.holder_key = reader.read_bytes(32)
        self.home = reader.read_sint(), reader.read_sint()
        self.key_sets = {}
        while reader.remaining:
            key_set = read_key_set(read_length_prefixed(reader))
            self.key_sets[key_set.generation] = key_set

    def open_records(self, network):
        """Adds the key sets that `network` has for this holder."""
        for number, generation in network.generations.items():
            if record := generation.records.get(self.holder_number):
                key = derive_key(self.holder_key, "key record")
                self.key_sets[number] = read_key_set(decrypt_siv(key, b"", record))

    def open_catch_up_record(self, network, generation):
        """Returns the old worker secrets, by generation."""
        key = derive_key(self.key_sets[generation].worker_secret, "key record")
        record = network.generations[generation].records[CATCH_UP_HOLDER]
        reader, secrets = Reader(decrypt_siv(key, b"", record)), {}
        while reader.remaining:
            key_set = read_key_set(read_length_prefixed(reader))
            secrets[key_set.generation] = key_set.worker_secret
        return secrets

    def derive_worker_key(self, generation=0):
        assert self.kind != RELAY
        return derive_key(self.key_sets[generation].worker_secret, "worker key")
