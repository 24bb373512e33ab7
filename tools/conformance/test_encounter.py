"""Links, announcements, requests and handoffs."""

import random
from unittest import mock

from encounter import ANSWER, CLAIM, DECLINED, EXTENDED_STAY, HELLO, OFFER, PHONE, Encounter
from encounter import COMPACT_ANSWER, COMPACT_OFFER, COMPACT_VALUE_BITS, decode_compact_offer
from encounter import COMPACT_COPIES, EXTENDED_QUERY, OFFER_VALUE_BITS, REPLY
from encounter import decode_offer, encode_compact_offer, encode_offer, get_coarse_time
from filters import decode_rice_list, encode_rice_list, encode_rice_page
from fixtures import DaemonTestCase, create_envelopes
from link import Link
from network_file import AD_HOC_KEY
from primitives import decode_integer


class AdHocLinkTest(DaemonTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.run_node_command("init")
        cls.start_daemon()

    def test_network_file_is_as_specified(self):
        self.assertEqual(self.network.key, AD_HOC_KEY)
        self.assertEqual((self.network.serial_number, self.network.design), (1, "zoned"))
        self.assertEqual(self.network.settings, {"privacy_delay_seconds": 0})

    def test_daemon_initiates_to_a_static_peer(self):
        udp_socket = self.open_socket()
        self.call_api("PUT", "peers", peers=["%s:%d" % udp_socket.getsockname()])
        self.addCleanup(self.call_api, "PUT", "peers", peers=[])
        encounter = Encounter(Link(udp_socket, AD_HOC_KEY))
        hello = encounter.receive_record(HELLO)
        self.assertEqual(hello[:2], bytes([PHONE, 0]))
        self.assertAlmostEqual(decode_integer(hello[2:4]), get_coarse_time(), delta=1)
        self.assertEqual(encounter.receive_record(CLAIM), EXTENDED_STAY)

    def test_handshake_of_an_earlier_version_gets_no_answer(self):
        with mock.patch.multiple("link", VERSION=b"\3", HANDSHAKE_TIMEOUT_SECONDS=2):
            self.assertRaises(TimeoutError, self.start_encounter)
        self.start_encounter().receive_record(CLAIM)

    def test_records_survive_loss_and_the_wraparound_of_all_numbers(self):
        generator = random.Random(1)

        def start_lossy_encounter():
            encounter = self.start_encounter()
            encounter.link.mtu_bytes = 64
            encounter.link.should_drop_frame = lambda: generator.random() < 0.1
            return encounter

        envelopes = create_envelopes(90, zone=0)
        encounter = start_lossy_encounter()
        self.assertEqual(encounter.hand_off_envelopes(envelopes), envelopes)
        self.assertGreater(encounter.link.retransmission_count, 0)
        start_lossy_encounter().fetch_envelopes(envelopes)


class ZonedPhoneTest(DaemonTestCase):
    """Without a privacy delay, the keys are derived, and any peer is a resident."""

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.start_phone("--set", "privacy_delay_seconds=0")

    def test_rice_example_is_as_specified(self):
        self.assertEqual(encode_rice_page([5, 3000], 12).hex(" "), "02 58 00 67 07")
        self.assertEqual(encode_rice_list([0, 5, 2], 1).hex(" "), "01 03 88 05")

    def test_stored_envelopes_are_announced_and_served(self):
        envelopes = self.store_envelopes(create_envelopes(40, self.zone))
        encounter = self.start_encounter()
        encounter.fetch_envelopes(envelopes)

    def test_next_round_announces_under_a_new_salt(self):
        encounter = self.start_encounter()
        envelopes = encounter.hand_off_envelopes(create_envelopes(1, self.zone))
        encounter.run_until(lambda: encounter.round_number > 0)
        encounter.fetch_envelopes(envelopes)

    def test_offers_are_salted_in_both_directions(self):
        held = self.store_envelopes(create_envelopes(3, self.zone))
        [missing] = create_envelopes(1, self.zone)
        encounter = self.start_encounter()
        offer = decode_offer(encounter.receive_record(OFFER))
        values = [encounter.compute_offer_value(each, is_own=True) for each in (missing, held[0])]
        encounter.send_record(OFFER, encode_offer(values, 40))
        expected_answer = 0b0100 if values[0] < values[1] else 0b0001
        self.assertEqual(encounter.receive_record(ANSWER), bytes([expected_answer]))
        _, first_taken = encounter.run_until(lambda: encounter.taken)[0]
        self.assertIn(encounter.compute_offer_value(first_taken, is_own=False), offer)

    def test_compact_records_are_as_specified(self):
        held = self.store_envelopes(create_envelopes(300, self.zone))
        [missing] = create_envelopes(1, self.zone)
        encounter = self.start_encounter(claim=EXTENDED_STAY)

        def compute_values(envelopes, is_own):
            values = (encounter.compute_offer_value(each, is_own) for each in envelopes)
            return [value % (1 << COMPACT_VALUE_BITS) for value in values]

        entries = decode_compact_offer(encounter.receive_record(COMPACT_OFFER))
        self.assertTrue(all(share % 2 == 0 for _, share in entries))
        self.assertTrue({value for value, _ in entries} & set(compute_values(held, is_own=False)))
        values = compute_values([missing, *held[:3]], is_own=True)
        encounter.send_record(COMPACT_OFFER, encode_compact_offer(values, 40))
        answer = decode_rice_list(encounter.receive_record(COMPACT_ANSWER))
        self.assertEqual(answer, [18 * sorted(values).index(values[0])])
        encounter.receive_record(COMPACT_COPIES)
        encounter.run_until(lambda: len({each for _, each in encounter.taken} & set(held)) > 250)

    def test_extended_query_gets_the_held_envelope(self):
        [held] = self.store_envelopes(create_envelopes(1, self.zone))
        encounter = self.start_encounter(claim=EXTENDED_STAY)
        encounter.receive_record(CLAIM)
        value = encounter.compute_offer_value(held, is_own=True)
        encounter.send_record(EXTENDED_QUERY, b"\0", encode_rice_page([value], OFFER_VALUE_BITS))
        self.assertEqual(encounter.receive_record(REPLY), held)

    def test_inadmissible_items_are_declined(self):
        valid = create_envelopes(2, self.zone)
        expired, distant = (create_envelopes(1, self.zone, hours) for hours in (-1, 102))
        unknown_zone = create_envelopes(1, len(self.network.populations))
        encounter = self.start_encounter()
        batch = [*expired, valid[0], *distant, *unknown_zone, valid[1]]
        self.assertEqual(encounter.hand_off_envelopes(batch), valid)
        addresses = b"".join(envelope[1:9] for envelope in expired + distant + unknown_zone)
        self.assertEqual(encounter.receive_record(DECLINED), addresses)


class BaselineTest(DaemonTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.start_phone("--design", "baseline")

    def test_half_of_the_copies_are_sprayed(self):
        [envelope] = create_envelopes(1, zone=0)
        # Two handoffs of a single last copy add up exactly, without an adjustment.
        self.store_envelopes([envelope])
        self.store_envelopes([envelope])
        encounter = self.start_encounter()
        self.assertEqual(encounter.run_until(lambda: encounter.taken), [(1, envelope)])
