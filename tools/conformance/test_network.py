"""The network file, its transfer, and a relay with its store."""

import random
import struct

from cryptography.exceptions import InvalidSignature

from extension import TRANSFER, ExtensionPeer
from fixtures import FORD, MARKET, DaemonTestCase, create_envelopes
from network_file import NetworkFile, count_blocks, encode_symbol
from primitives import encode_integer
from store import ENVELOPE_TYPE, NETWORK_FILE_TYPE, read_records


class NetworkFileTest(DaemonTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        # With derived keys, offers are plain; test_keys.py has the sealed ones.
        cls.create_network("--set", "max_resends=4", "--set", "privacy_delay_seconds=0")
        # Not the operator's node, on which `network update` installs the file without a transfer.
        cls.run_node_command("init", "--network", cls.network_directory / "network.dpn")
        cls.start_daemon()

    def test_file_holds_the_spreadsheet_and_settings(self):
        self.assertEqual(self.network.data, self.read_network_file().data)
        self.assertEqual(sorted(self.network.populations), [110, 120, 185, 260])
        self.assertEqual(self.network.settings["max_resends"], 4)
        self.assertIn("High Camp", self.network.village_names)
        route = tuple(sorted(map(self.find_zone, (FORD, MARKET))))
        self.assertEqual(self.network.daily_trips[route], 20)

    def test_changed_file_fails_verification(self):
        with self.assertRaises(InvalidSignature):
            NetworkFile(self.network.data.replace(self.network.key, bytes(32)))

    def test_positions_are_in_the_same_zones_as_on_the_daemon(self):
        generator = random.Random(1)
        for _ in range(50):
            latitude, longitude = generator.uniform(-3.4, -3.2), generator.uniform(36.6, 36.8)
            result = self.call_api("PUT", "position", latitude=latitude, longitude=longitude)
            self.assertEqual(result["current_zone"], self.find_zone((latitude, longitude)))

    def test_update_is_transferred_in_both_directions(self):
        self.run_operator_command("network", "update", "--rotate-key")
        update = self.read_network_file()
        self.assertEqual((update.serial_number, update.key), (2, self.network.key))
        offer = b"\1" + struct.pack(">3i", 2, 1, len(update.data))
        symbol_count = count_blocks(len(update.data)) + 8
        self.assertGreater(symbol_count, 9)

        encounter = ExtensionPeer(self.open_link())
        encounter.send_record(TRANSFER, offer)
        self.assertEqual(encounter.receive_record(TRANSFER), b"\2")
        for index in range(symbol_count):
            seed = encode_integer(index, 4)
            encounter.send_record(TRANSFER, b"\3", encode_symbol(update.data, seed))
        encounter.link.allows_close_frame = True
        encounter.run_until(lambda: self.call_api("GET", "status")["network_serial_number"] == 2)

        encounter = ExtensionPeer(self.open_link(update.key))
        self.assertEqual(encounter.receive_record(TRANSFER), offer)
        encounter.send_record(TRANSFER, b"\2")
        for _ in range(symbol_count):
            record = encounter.receive_record(TRANSFER)
            self.assertEqual(record, b"\3" + encode_symbol(update.data, record[1:5]))


class RelayTest(DaemonTestCase):
    """Where keys are derived, a relay runs the phone round. The client has no relay round."""

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.create_network("--set", "privacy_delay_seconds=0")
        cls.run_operator_command("relay", "provision", "Ford")
        cls.run_node_command("relay", "install", cls.network_directory / "bundles/ford.bundle")
        cls.start_daemon()

    def test_log_holds_the_network_file_and_an_acknowledged_copy(self):
        [envelope] = self.store_envelopes(create_envelopes(1, self.zone))
        records = read_records(self.data_directory / "store")
        self.assertIn((NETWORK_FILE_TYPE, self.network.data), records)
        self.assertIn((ENVELOPE_TYPE, envelope), records)

    def test_copies_are_announced_on_several_pages_and_served(self):
        envelopes = self.store_envelopes(create_envelopes(1100, self.zone))
        encounter = self.start_encounter()
        self.assertEqual({index for index, _ in encounter.find_entries(envelopes)}, {0, 1})
        encounter.fetch_envelopes(envelopes[:1] + envelopes[-1:])
