"""A radio link, with a pseudoterminal in place of a KISS modem."""

import os

from direct import OFFER, OFFER_ENTRY_COUNT
from encounter import CLAIM, DIRECT, EXTENDED_STAY, Encounter
from fixtures import DaemonTestCase, create_envelopes, wait_until
from link import Link, create_beacon
from network_file import AD_HOC_KEY
from radio import LINK_MTU_BYTES, RadioSocket, compute_tag, list_tags

# The fastest modulation, since the daemon waits for each frame's calculated airtime.
RADIO_OPTIONS = ["--radio-frequency", 915_000_000, "--radio-bandwidth", 500_000,
                 "--radio-spreading-factor", 5, "--duty-cycle", 100]  # fmt: skip


class RadioTest(DaemonTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        controller, device = os.openpty()
        for descriptor in controller, device:
            cls.addClassCleanup(os.close, descriptor)
        cls.radio = RadioSocket(controller)
        cls.run_node_command("init")
        cls.start_daemon("--serial", os.ttyname(device), *RADIO_OPTIONS)
        wait_until(lambda: cls.call_api("GET", "status")["links"]["radio_connected"])

    def run_encounter(self, link):
        link.mtu_bytes = LINK_MTU_BYTES
        encounter = Encounter(link)
        self.assertEqual(encounter.receive_record(CLAIM), EXTENDED_STAY)
        # The first direct slot is a length and an offer, without a summary.
        slot = encounter.receive_record(DIRECT)
        self.assertEqual((slot[2:3], len(slot)), (OFFER, 3 + 4 * OFFER_ENTRY_COUNT))
        envelopes = create_envelopes(3, zone=0)
        self.assertEqual(encounter.hand_off_envelopes(envelopes), envelopes)
        return encounter

    def test_link_opens_from_either_beacon_and_is_tagged_until_it_closes(self):
        prefix = self.radio.send_beacon(AD_HOC_KEY)
        first = Link(self.radio, AD_HOC_KEY)
        self.assertEqual(self.radio.link_id[:2], prefix)
        encounter = self.run_encounter(first)

        self.radio.beacons.clear()
        beacon = encounter.run_until(lambda: self.radio.beacons)[-1]
        self.assertEqual(beacon[:16], create_beacon(AD_HOC_KEY, nonce=beacon[:8]))
        self.assertIn(compute_tag(first.session_key, beacon), list_tags(beacon))
        self.radio.send_close(first.session_key)

        self.run_encounter(Link(self.radio, AD_HOC_KEY, beacon[:2] + os.urandom(1)))
        self.assertEqual(self.call_api("GET", "status")["links"]["radio_encounters"], 1)
