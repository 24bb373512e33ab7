"""docs/protocol/network-file.md: the app's release."""

import random
import subprocess
import zipfile

from encounter import END
from fixtures import FORD, DaemonTestCase
from primitives import compute_sha256

RELEASE = 34
REQUEST, START, DATA = b"\0", b"\1", b"\2"
SEGMENT_BYTES = 65_536
DATA_BYTES = 1024


def split_bytes(data, size):
    return [data[offset : offset + size] for offset in range(0, len(data), size)]


def create_signed_apk(directory):
    path = directory / "app.apk"
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr("classes.dex", random.Random(1).randbytes(SEGMENT_BYTES))
        archive.writestr("assets/driftpost-version.properties", "name=0.6\ncode=6\n")
    for command in ("keytool -genkeypair -keyalg EC -alias key -dname CN=test", "jarsigner app.apk key"):
        arguments = f"{command} -keystore keys -storepass secret".split()
        subprocess.run(arguments, cwd=directory, check=True, capture_output=True)
    return path


class ReleaseTest(DaemonTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.create_network("--set", "privacy_delay_seconds=0")
        path = create_signed_apk(cls.network_directory.parent)
        cls.apk = path.read_bytes()
        cls.run_operator_command("network", "release", path)
        cls.run_node_command("init", "--network", cls.network_directory / "network.dpn",
                             "--position={},{}".format(*FORD))  # fmt: skip
        cls.start_daemon()

    def test_file_names_the_apk_and_each_segment(self):
        length, version_code, version_name, apk_hash, segment_hashes = self.network.read_release()
        self.assertEqual((length, version_code, version_name), (len(self.apk), 6, "0.6"))
        self.assertEqual(apk_hash, compute_sha256(self.apk))
        expected = [compute_sha256(part)[:16] for part in split_bytes(self.apk, SEGMENT_BYTES)]
        self.assertEqual(segment_hashes, b"".join(expected))

    def test_segment_is_requested_stored_and_served(self):
        release_id = compute_sha256(self.apk)[:8]
        parts = split_bytes(self.apk[SEGMENT_BYTES:], DATA_BYTES)
        records = [START + release_id + b"\1"] + [DATA + part for part in parts]
        encounter = self.start_encounter()
        encounter.receive_record(END)
        encounter.send_record(END)
        self.assertEqual(encounter.receive_record(RELEASE), REQUEST + release_id + b"\3")

        for record in records:
            encounter.send_record(RELEASE, record)
        self.assertEqual(encounter.receive_record(RELEASE), REQUEST + release_id + b"\1")

        encounter.send_record(RELEASE, REQUEST, release_id, b"\3")
        self.assertEqual([encounter.receive_record(RELEASE) for _ in records], records)
