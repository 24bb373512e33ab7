"""End-to-end channels, through envelopes and by direct delivery."""

import json
import re

from channel import (
    FIRST_MARKER_INDEX, HANDSHAKE, MESSAGE, MESSAGE_ID, NOTICE, RECEIPT, SEALING_TIME, STATUS, TTL,
    Packet, Session, compute_zone_digest, decode_uri,
)  # fmt: skip
from direct import DirectDelivery
from fixtures import DaemonTestCase
from primitives import encode_integer


class ChannelTest(DaemonTestCase):
    """Without a privacy delay, the daemon sends receipts at once."""

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.start_phone("--set", "privacy_delay_seconds=0")

    def setUp(self):
        self.contact_name = self._testMethodName[:64]
        self.session = Session()
        self.taken_envelopes = []

    def create_packet(self, kind, body=b"", **fields):
        status = encode_integer(self.zone, 2) + bytes([compute_zone_digest(self.zone), 255])
        return Packet(kind, body, {STATUS: status}, **fields)

    def accept_invitation(self):
        """Returns the invitation chain and the packet of handshake message 1."""
        invitation = decode_uri(self.call_api("POST", "invitations", name=self.contact_name)["uri"])
        self.assertEqual(invitation.home_zone, self.zone)
        message = self.session.write_message_1(invitation.static_key, invitation.derive_psk())
        return invitation.create_chain(), self.create_packet(HANDSHAKE, message)

    def invite_daemon(self):
        invitation = self.session.create_invitation(self.zone)
        self.call_api("POST", "contacts", name=self.contact_name, uri=invitation.encode_uri())
        return invitation

    def hand_off_packet(self, chain, packet):
        self.store_envelopes([chain.seal_envelope(packet, self.zone)])

    def take_packet(self, chain, is_expected=lambda packet: True, **options):
        """Returns an expected packet of `chain` that the daemon hands off now, or has before."""
        encounter = self.start_encounter()

        def find_packet():
            while encounter.taken:
                self.taken_envelopes.append(encounter.taken.pop()[1])
            packets = (chain.open_envelope(each, **options) for each in self.taken_envelopes)
            return next((each for each in packets if each and is_expected(each)), None)

        return encounter.run_until(find_packet)

    def send_text(self, text, **fields):
        result = self.call_api("POST", "messages", to=self.contact_name, text=text, **fields)
        return bytes.fromhex(result["id"])

    def list_records(self, path):
        return self.call_api("GET", f"{path}?contact={self.contact_name}")

    def get_contact(self, name=None):
        contacts = self.call_api("GET", "contacts")
        return next(each for each in contacts if each["name"] == (name or self.contact_name))

    def assert_established(self):
        contact = self.get_contact()
        self.assertEqual(contact["state"], "established")
        groups = [int(group) for group in re.findall(r"\d{5}", contact["safety_number"])]
        self.assertEqual(groups, self.session.compute_safety_number())

    def connect_by_envelopes(self):
        self.hand_off_packet(*self.accept_invitation())
        self.session.read_message_2(self.take_packet(self.session.reply_chain).body)
        self.hand_off_packet(self.session.send_chain, self.create_packet(RECEIPT))

    def test_initiator_sends_before_the_reply_and_gets_a_receipt(self):
        self.hand_off_packet(*self.accept_invitation())
        message = self.create_packet(MESSAGE, "Le col est fermé.".encode(), sequence=1)
        message_id = self.session.compute_message_id(message, is_from_initiator=True)
        self.hand_off_packet(self.session.early_chain, message)
        printed = map(json.loads, self.run_node_command("receive", "--json").splitlines())
        self.assertIn(
            (message_id.hex(), self.contact_name, "Le col est fermé."),
            [(each["id"], each["from"], each["text"]) for each in printed],
        )
        self.session.read_message_2(self.take_packet(self.session.reply_chain).body)
        receipt = self.take_packet(self.session.receive_chain, lambda each: each.acknowledgments)
        self.assertEqual(receipt.acknowledgments, (message_id[4:],))
        self.assertEqual(receipt.options[STATUS][2], compute_zone_digest(self.zone))
        self.hand_off_packet(self.session.send_chain, self.create_packet(RECEIPT))
        self.assert_established()

    def test_marker_leads_the_daemon_to_a_message_after_lost_ones(self):
        self.connect_by_envelopes()
        chain = self.session.send_chain
        marker = Packet(HANDSHAKE, encode_integer(5001, 4))
        message = self.create_packet(MESSAGE, b"after the run", sequence=1)
        self.store_envelopes([
            chain.seal_envelope(marker, self.zone, FIRST_MARKER_INDEX),
            chain.seal_envelope(message, self.zone, 5000),
        ])  # fmt: skip
        self.assertEqual([each["text"] for each in self.list_records("inbox")], ["after the run"])

    def test_daemon_states_the_count_of_a_burst_in_a_marker(self):
        self.connect_by_envelopes()
        for number in range(9):
            self.send_text(f"report {number}")
        marker = self.take_packet(self.session.receive_chain, indexes=[FIRST_MARKER_INDEX])
        self.assertEqual((marker.kind, marker.body), (HANDSHAKE, encode_integer(9, 4)))

    def test_responder_decrypts_an_early_message_and_acknowledges_it(self):
        invitation = self.invite_daemon()
        message_id = self.send_text("x" * 230, ttl_seconds=7200)
        message_1 = self.take_packet(invitation.create_chain())
        message_2 = self.session.answer_message_1(message_1.body, invitation.derive_psk())
        message = self.take_packet(self.session.early_chain)
        self.assertEqual(
            (message.kind, message.options[MESSAGE_ID], message.get_ttl_seconds(), message.body),
            (MESSAGE, message_id, 7200, b"x" * 230),
        )
        self.hand_off_packet(self.session.reply_chain, self.create_packet(HANDSHAKE, message_2))
        self.take_packet(self.session.receive_chain)
        receipt = self.create_packet(RECEIPT, acknowledgments=[message_id[4:]])
        self.hand_off_packet(self.session.send_chain, receipt)
        self.assertEqual([each["state"] for each in self.list_records("outbox")], ["delivered"])
        self.assert_established()

    def test_daemon_requests_its_envelope_and_delivers_a_resend_once(self):
        self.connect_by_envelopes()
        message = self.create_packet(MESSAGE, b"x" * 230, sequence=1)
        message.options[TTL] = encode_integer(3600, 3)
        message.options[SEALING_TIME] = encode_integer(message.creation_time, 4)
        message.creation_time -= 60
        for _ in range(2):
            held = [self.session.send_chain.seal_envelope(message, self.zone)]
            encounter = self.start_encounter(held=held)
            encounter.run_until(lambda: encounter.served and encounter.link.is_idle())
        self.assertEqual([each["text"] for each in self.list_records("inbox")], ["x" * 230])

    def test_reset_delivers_at_once_and_replaces_the_chains(self):
        self.connect_by_envelopes()
        own_chain, daemon_chain = self.session.recovery_chains
        self.hand_off_packet(own_chain, self.create_packet(HANDSHAKE, self.session.write_reset()))
        message = self.create_packet(MESSAGE, b"restored", sequence=1)
        self.hand_off_packet(self.session.early_chain, message)
        self.assertEqual([each["text"] for each in self.list_records("inbox")], ["restored"])

        self.session.read_reset_answer(self.take_packet(daemon_chain).body)
        self.hand_off_packet(self.session.send_chain, self.create_packet(RECEIPT))
        self.send_text("new keys")
        self.take_packet(self.session.receive_chain, lambda packet: packet.body == b"new keys")
        self.assert_established()

    def test_accepted_introduction_starts_a_handshake(self):
        self.connect_by_envelopes()
        third = Session()
        invitation = third.create_invitation(self.zone)
        body = b"\1" + invitation.encode_fields() + b"\5third"
        self.hand_off_packet(self.session.send_chain, self.create_packet(NOTICE, body))
        self.assertEqual(self.get_contact("third")["introduced_by"], self.contact_name)
        self.run_node_command("contact", "accept", "third")
        message_1 = self.take_packet(invitation.create_chain())
        third.answer_message_1(message_1.body, invitation.derive_psk())

    def test_direct_delivery_connects_and_delivers_in_one_round(self):
        invitation_chain, message_1 = self.accept_invitation()
        direct = DirectDelivery(self.start_encounter())
        direct.send_packets(direct.send_offer(invitation_chain), message_1)
        match = direct.find_offer(self.session.reply_chain)
        direct.send_receipts(match, self.create_packet(RECEIPT))
        self.session.read_message_2(direct.receive_packets(match)[0].body)

        message = self.create_packet(MESSAGE, b"face to face", sequence=1)
        message_id = self.session.compute_message_id(message, is_from_initiator=True)
        match = direct.send_offer(self.session.send_chain)
        direct.send_packets(match, message)
        self.assertEqual(direct.receive_receipts(match).acknowledgments, (message_id[4:],))
        self.assertEqual([each["text"] for each in self.list_records("inbox")], ["face to face"])
        self.assert_established()

    def test_daemon_lists_and_requests_pending_chains(self):
        self.connect_by_envelopes()
        self.send_text("listed")
        direct = DirectDelivery(self.start_encounter())
        self.assertTrue(direct.send_summary(self.session.send_chain))
        direct.send_request(self.session.receive_chain)
        direct.find_offer(self.session.receive_chain)

    def test_daemon_delivers_directly(self):
        self.connect_by_envelopes()
        message_id = self.send_text("face to face")
        encounter = self.start_encounter()
        direct = DirectDelivery(encounter)
        match = direct.find_offer(self.session.receive_chain)
        direct.send_receipts(match, self.create_packet(RECEIPT))
        [packet] = direct.receive_packets(match)
        self.assertEqual(packet.body, b"face to face")
        self.assertEqual(self.session.compute_message_id(packet, False), message_id)
        direct.send_receipts(match, self.create_packet(RECEIPT, acknowledgments=[message_id[4:]]))
        encounter.run_until(lambda: self.list_records("outbox")[0]["state"] == "delivered")
