"""End-to-end channels, through envelopes and by direct delivery."""

import json
import os
import re
import struct
import time

from channel import (
    ACKNOWLEDGED, ALARM, FIRST_MARKER_INDEX, HANDSHAKE, MESSAGE, NOTICE, POSITION, RECEIPT,
    SEALING_TIME, STATUS, TTL, URGENT, Packet, Session, compute_zone_digest, decode_uri,
)  # fmt: skip
from direct import DirectDelivery
from fixtures import DaemonTestCase
from primitives import compute_sha256, encode_integer, encode_uint

VOID, ALARM_ACKNOWLEDGMENT, CONTACT_FACT = b"\0", b"\2", b"\x13"
BIND = b"\0"
UNKNOWN_TAG = 31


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

    def create_receipt(self, item_id):
        receipt = self.create_packet(RECEIPT)
        receipt.options[ACKNOWLEDGED] = item_id[4:]
        return receipt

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

    def hand_off_packets(self, chain, *packets):
        self.store_envelopes([chain.seal_envelope(packets, self.zone)])

    def take_packet(self, chain, is_expected=lambda packet: True, **options):
        """Returns an expected packet of `chain` that the daemon hands off now, or has before."""
        encounter = self.start_encounter()

        def find_packet():
            while encounter.taken:
                self.taken_envelopes.append(encounter.taken.pop()[1])
            opened = (chain.open_envelope(each, **options) for each in self.taken_envelopes)
            return next((each for packets in opened for each in packets if is_expected(each)), None)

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
        self.hand_off_packets(*self.accept_invitation())
        self.session.read_message_2(self.take_packet(self.session.reply_chain).body)
        self.hand_off_packets(self.session.send_chain, self.create_packet(RECEIPT))

    def test_initiator_sends_before_the_reply_and_gets_a_receipt(self):
        self.hand_off_packets(*self.accept_invitation())
        message = self.create_packet(MESSAGE, "Le col est fermé.".encode(), number=1)
        message_id = message.compute_message_id(self.session.stream)
        self.hand_off_packets(self.session.early_chain, message)
        printed = map(json.loads, self.run_node_command("receive", "--json").splitlines())
        self.assertIn(
            (message_id.hex(), self.contact_name, "Le col est fermé."),
            [(each["id"], each["from"], each["text"]) for each in printed],
        )
        self.session.read_message_2(self.take_packet(self.session.reply_chain).body)
        receive_chain = self.session.receive_chain
        receipt = self.take_packet(receive_chain, lambda each: ACKNOWLEDGED in each.options)
        self.assertEqual(receipt.options[ACKNOWLEDGED], message_id[4:])
        self.assertEqual(receipt.options[STATUS][2], compute_zone_digest(self.zone))
        self.hand_off_packets(self.session.send_chain, self.create_packet(RECEIPT))
        self.assert_established()

    def test_marker_leads_the_daemon_to_a_message_after_lost_ones(self):
        self.connect_by_envelopes()
        chain = self.session.send_chain
        marker = Packet(HANDSHAKE, encode_integer(5001, 4))
        message = self.create_packet(MESSAGE, b"after the run", number=1)
        self.store_envelopes([
            chain.seal_envelope([marker], self.zone, FIRST_MARKER_INDEX),
            chain.seal_envelope([message], self.zone, 5000),
        ])  # fmt: skip
        self.assertEqual([each["text"] for each in self.list_records("inbox")], ["after the run"])

    def test_daemon_states_the_count_of_a_burst_in_a_marker(self):
        self.connect_by_envelopes()
        # Messages that end over an hour apart share no envelope.
        for number in range(9):
            self.send_text(f"report {number}", ttl_seconds=7200 * (number + 1))
        marker = self.take_packet(self.session.receive_chain, indexes=[FIRST_MARKER_INDEX])
        self.assertEqual((marker.kind, marker.body), (HANDSHAKE, encode_integer(9, 4)))

    def test_daemon_bundles_and_compresses_a_burst(self):
        self.connect_by_envelopes()
        texts = ["We need water. PLEASE come today!", "Necesitamos agua y comida", "q#Z~"]
        message_ids = [self.send_text(text) for text in texts]
        chain = self.session.receive_chain
        self.take_packet(chain, lambda packet: packet.kind == MESSAGE)
        [(envelope, packets)] = [
            (each, packets) for each in self.taken_envelopes if len(packets := chain.open_envelope(each)) > 1
        ]
        self.assertEqual([packet.body.decode() for packet in packets], texts)
        stream = self.session.peer_stream
        self.assertEqual([packet.compute_message_id(stream) for packet in packets], message_ids)
        self.assertLess(len(envelope), 29 + sum(4 + len(text) for text in texts))

    def test_responder_decrypts_an_early_message_and_acknowledges_it(self):
        invitation = self.invite_daemon()
        message_id = self.send_text("x" * 230, ttl_seconds=7200)
        message_1 = self.take_packet(invitation.create_chain())
        message_2 = self.session.answer_message_1(message_1.body, invitation.derive_psk())
        message = self.take_packet(self.session.early_chain)
        self.assertEqual(
            (message.kind, message.get_ttl_seconds(), message.body), (MESSAGE, 7200, b"x" * 230)
        )
        self.assertEqual(message.compute_message_id(self.session.peer_stream), message_id)
        self.hand_off_packets(self.session.reply_chain, self.create_packet(HANDSHAKE, message_2))
        self.take_packet(self.session.receive_chain)
        self.hand_off_packets(self.session.send_chain, self.create_receipt(message_id))
        self.assertEqual([each["state"] for each in self.list_records("outbox")], ["delivered"])
        self.assert_established()

    def test_daemon_requests_its_envelope_and_delivers_a_resend_once(self):
        self.connect_by_envelopes()
        message = self.create_packet(MESSAGE, b"x" * 230, number=1)
        message.options[TTL] = encode_integer(3600, 3)
        message.options[SEALING_TIME] = encode_integer(message.start_time, 4)
        message.start_time -= 60
        for _ in range(2):
            held = [self.session.send_chain.seal_envelope([message], self.zone)]
            encounter = self.start_encounter(held=held)
            encounter.run_until(lambda: encounter.served and encounter.link.is_idle())
        self.assertEqual([each["text"] for each in self.list_records("inbox")], ["x" * 230])

    def test_reset_delivers_at_once_and_replaces_the_chains(self):
        self.connect_by_envelopes()
        own_chain, daemon_chain = self.session.recovery_chains
        self.hand_off_packets(own_chain, self.create_packet(HANDSHAKE, self.session.write_reset()))
        message = self.create_packet(MESSAGE, b"restored", number=1)
        self.hand_off_packets(self.session.early_chain, message)
        self.assertEqual([each["text"] for each in self.list_records("inbox")], ["restored"])

        self.session.read_reset_answer(self.take_packet(daemon_chain).body)
        self.hand_off_packets(self.session.send_chain, self.create_packet(RECEIPT))
        self.send_text("new keys")
        self.take_packet(self.session.receive_chain, lambda packet: packet.body == b"new keys")
        self.assert_established()

    def test_envelope_with_several_packets_and_an_unknown_option_is_delivered(self):
        self.connect_by_envelopes()
        first = self.create_packet(MESSAGE, b"first", number=1)
        first.options[UNKNOWN_TAG] = b"later"
        void = VOID + self.session.stream + encode_uint(2) + encode_uint(1)
        void += encode_integer(first.start_time, 4)
        third = Packet(MESSAGE, b"third", number=3, start_time=first.start_time)
        self.hand_off_packets(self.session.send_chain, first, Packet(NOTICE, void), third)
        self.assertEqual([each["text"] for each in self.list_records("inbox")], ["first", "third"])
        void_id = compute_sha256(void)[:8]
        self.take_packet(
            self.session.receive_chain,
            lambda each: void_id[4:] in each.options.get(ACKNOWLEDGED, b""),
        )

    def test_daemon_shows_an_alarm_and_sends_its_acknowledgment(self):
        self.connect_by_envelopes()
        alarm = self.create_packet(MESSAGE, b"help", number=1)
        alarm.options.update({ALARM: b"", POSITION: struct.pack(">ii", -3_370_000, 36_680_000)})
        self.hand_off_packets(self.session.send_chain, alarm)
        [shown] = self.list_records("inbox")
        self.assertEqual((shown["alarm"], shown["latitude"], shown["longitude"]), (True, -3.37, 36.68))
        self.call_api("POST", "messages/acknowledge", id=shown["id"])
        notice = ALARM_ACKNOWLEDGMENT + bytes.fromhex(shown["id"])
        self.take_packet(self.session.receive_chain, lambda each: each.body == notice)

    def test_daemon_sends_an_alarm_and_shows_its_acknowledgment(self):
        self.connect_by_envelopes()
        message_id = self.send_text("help", alarm=True, latitude=-3.37, longitude=36.68)
        alarm = self.take_packet(self.session.receive_chain, lambda each: ALARM in each.options)
        self.assertIn(URGENT, alarm.options)
        self.assertEqual(struct.unpack(">ii", alarm.options[POSITION]), (-3_370_000, 36_680_000))
        notice = Packet(NOTICE, ALARM_ACKNOWLEDGMENT + message_id)
        self.hand_off_packets(self.session.send_chain, notice)
        [sent] = self.list_records("outbox")
        self.assertEqual((sent["state"], sent["acknowledged_count"]), ("delivered", 1))

    def test_accepted_introduction_starts_a_pair_handshake(self):
        self.connect_by_envelopes()
        third = Session()
        log_id, subject, no_parents, no_earlier_subjects = os.urandom(8), os.urandom(8), b"\0", b"\0"
        fact = b"".join([
            log_id, BIND, encode_uint(1), subject, no_parents, no_earlier_subjects,
            third.key_pair.public.data, encode_integer(self.zone, 2),
            encode_integer(int(time.time()), 4), bytes(8), b"\5third",
        ])  # fmt: skip
        notice = self.create_packet(NOTICE, CONTACT_FACT + fact)
        self.hand_off_packets(self.session.send_chain, notice)
        self.assertEqual(self.get_contact("third")["introduced_by"], self.contact_name)
        self.run_node_command("contact", "accept", "third")
        daemon_key = self.session.get_peer_static_key()
        chain, psk = third.derive_pair_invitation(daemon_key, daemon_key)
        message_2 = third.answer_message_1(self.take_packet(chain).body, psk)
        self.hand_off_packets(third.reply_chain, self.create_packet(HANDSHAKE, message_2))
        self.assertEqual(self.get_contact("third")["state"], "established")

    def test_direct_delivery_connects_and_delivers_in_one_round(self):
        invitation_chain, message_1 = self.accept_invitation()
        direct = DirectDelivery(self.start_encounter())
        direct.send_packets(direct.send_offer(invitation_chain), message_1)
        match = direct.find_offer(self.session.reply_chain)
        direct.send_receipts(match, self.create_packet(RECEIPT))
        self.session.read_message_2(direct.receive_packets(match)[0].body)

        message = self.create_packet(MESSAGE, b"face to face", number=1)
        message_id = message.compute_message_id(self.session.stream)
        match = direct.send_offer(self.session.send_chain)
        direct.send_packets(match, message)
        self.assertEqual(direct.receive_receipts(match).options[ACKNOWLEDGED], message_id[4:])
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
        self.assertEqual(packet.compute_message_id(self.session.peer_stream), message_id)
        direct.send_receipts(match, self.create_receipt(message_id))
        encounter.run_until(lambda: self.list_records("outbox")[0]["state"] == "delivered")
