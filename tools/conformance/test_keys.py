"""Enrollment, and the rotation of keys through a phone's encounters."""

import json
import struct

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from extension import ENROLLMENT, TRANSFER, ExtensionPeer
from fixtures import FORD, DaemonTestCase
from keys import (
    EnrollmentCode, decode_code, derive_zone_signing_key, encode_public_key, read_ticket
)  # fmt: skip
from network_file import count_blocks, encode_symbol
from primitives import decrypt_siv, derive_key, encode_integer, encrypt_siv


def derive_transfer_key(worker_key, encounter, is_from_initiator):
    parts = encounter.link.handshake_hash, bytes([is_from_initiator])
    return derive_key(worker_key, "network transfer", *parts)


class EnrolledPhoneTest(DaemonTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.create_network()
        cls.run_operator_command("relay", "provision", "Ford", "Mill")
        path = cls.network_directory / "ford.code"
        cls.run_operator_command("network", "enroll", "Ford", "--out", path)
        cls.code = EnrollmentCode(decode_code(path.read_text()))
        position = "--position=%s,%s" % FORD
        cls.run_node_command("init", "--enrollment", path, "--no-encrypt", position)
        cls.start_daemon()

    def read_relay_code(self, name):
        bundle = json.loads((self.network_directory / f"bundles/{name}.bundle").read_text())
        return EnrollmentCode(decode_code(bundle["enrollment_code"]))

    def test_code_holds_the_keys_of_the_own_and_adjoining_zones(self):
        self.assertEqual(self.network.find_zone(self.code.home), self.zone)
        self.assertEqual([metres % 1000 for metres in self.code.home], [0, 0])
        routes = (route for route in self.network.daily_trips if self.zone in route)
        zone_secrets = self.code.key_sets[0].zone_secrets
        self.assertEqual(set(zone_secrets), {zone for route in routes for zone in route})
        for zone, secret in zone_secrets.items():
            public_key = encode_public_key(derive_zone_signing_key(secret))
            self.assertEqual(public_key, self.network.generations[0].zone_public_keys[zone])
        self.assertEqual(self.read_relay_code("ford").key_sets, {})

    def test_one_time_code_is_redeemed_over_a_link(self):
        ticket = read_ticket(decode_code(self.call_api("POST", "enrollment-codes")["uri"]))
        encounter = ExtensionPeer(self.open_link(ticket.network_key))
        private_key = X25519PrivateKey.generate()
        claim_key = derive_key(ticket.secret, "enrollment claim")
        public_key = encode_public_key(private_key)
        claim = encrypt_siv(claim_key, encounter.link.handshake_hash, public_key)
        encounter.send_record(ENROLLMENT, b"\1", claim)
        own_claim = encounter.receive_record(ENROLLMENT)
        self.assertEqual((own_claim[0], len(own_claim)), (1, 1 + len(claim)))
        reply, record = b"", b"\2"
        while record[0] == 2:
            record = encounter.receive_record(ENROLLMENT)
            reply += record[1:]

        shared_secret = private_key.exchange(X25519PublicKey.from_public_bytes(reply[:32]))
        reply_key = derive_key(ticket.secret, "enrollment reply", shared_secret)
        code = EnrollmentCode(decrypt_siv(reply_key, b"", reply[32:]))
        self.assertEqual(code.holder_key, self.code.holder_key)
        self.assertEqual(code.network.signer, ticket.signer)

    def test_relay_gets_the_edition_of_the_current_generation(self):
        edition = self.network.build_relay_edition(0)
        encounter = ExtensionPeer(self.open_link(), is_relay=True)
        offer = b"\1" + struct.pack(">3i", edition.serial_number, 0, len(edition.data))
        self.assertEqual(encounter.receive_record(TRANSFER), offer)
        encounter.send_record(TRANSFER, b"\2")
        record = encounter.receive_record(TRANSFER)
        self.assertEqual(record, b"\3" + encode_symbol(edition.data, record[1:5]))

    def test_rotation_reaches_the_phone_under_the_first_worker_key(self):
        self.run_operator_command("network", "revoke", "Mill", "--overlap=1h")
        update = self.read_network_file()
        self.code.open_records(update)
        first_secret = self.code.key_sets[0].worker_secret
        self.assertEqual(self.code.open_catch_up_record(update, 1), {0: first_secret})
        self.assertEqual(update.build_relay_edition(0).data, self.network.build_relay_edition(0).data)

        encounter = ExtensionPeer(self.open_link())
        worker_key = self.code.derive_worker_key()
        offer = struct.pack(">5iI", *self.code.home, 2, 1, len(update.data), sum(update.revoked_numbers) % 2**32)
        sending_key = derive_transfer_key(worker_key, encounter, True)
        encounter.send_record(TRANSFER, b"\4", encrypt_siv(sending_key, b"\4", offer))
        self.assertEqual(encounter.receive_record(TRANSFER)[0], 4)
        request = encrypt_siv(derive_transfer_key(worker_key, encounter, False), b"\5", b"")
        self.assertEqual(encounter.receive_record(TRANSFER), b"\5" + request)
        for index in range(count_blocks(len(update.data)) + 8):
            seed = encode_integer(index, 4)
            encounter.send_record(TRANSFER, b"\3", encode_symbol(update.data, seed))
        encounter.link.allows_close_frame = True
        encounter.run_until(lambda: self.call_api("GET", "status")["network_serial_number"] == 2)

        encounter = ExtensionPeer(self.open_link())
        receiving_key = derive_transfer_key(worker_key, encounter, False)
        sealed_offer = encounter.receive_record(TRANSFER)[1:]
        self.assertEqual(decrypt_siv(receiving_key, b"\4", sealed_offer), offer)
