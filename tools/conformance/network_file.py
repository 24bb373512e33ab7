"""docs/protocol/network-file.md: the file and its transfer."""

import collections
import math
import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from primitives import Reader, compute_sha256, encode_integer

AD_HOC_KEY = b"driftpost ad hoc network key, v1"
EARTH_RADIUS_METRES = 6_371_009
SIGNATURE_BYTES = 64
BLOCK_BYTES = 208
KEYS, DESIGN, ORIGIN, ZONES, SETTINGS, REVOCATIONS, GENERATIONS, NAMES = range(1, 9)
EDITIONS, RELAY_EDITION, APP_RELEASE = 10, 11, 19
Generation = collections.namedtuple("Generation", "start_time zone_public_keys records")


def read_length_prefixed(reader):
    return reader.read_bytes(reader.read_uint())


def read_map(reader):
    return {reader.read_uint(): read_length_prefixed(reader) for _ in range(reader.read_uint())}


def encode_uint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_uint(value // 128)


def encode_length_prefixed(data):
    return encode_uint(len(data)) + data


def verify_signature(public_key, label, signed):
    """Returns a reader of the bytes before the signature, or raises InvalidSignature."""
    message, signature = signed[:-SIGNATURE_BYTES], signed[-SIGNATURE_BYTES:]
    key = Ed25519PublicKey.from_public_bytes(public_key)
    key.verify(signature, label.encode() + b"\0" + message)
    return Reader(message)


class NetworkFile:
    def __init__(self, data):
        self.data = data
        header = Reader(data)
        assert header.read_bytes(4) == b"DPNF" and header.read_uint() == 1
        self.signer = header.read_bytes(32)
        reader = verify_signature(self.signer, "driftpost/network-file", data)
        reader.read_bytes(len(data) - len(header.remaining))
        self.serial_number = reader.read_uint()
        self._contents = {}
        while reader.remaining:
            tag = reader.read_uint()
            self._contents[tag] = read_length_prefixed(reader)
        sections = {tag: Reader(self._contents.get(tag, b"")) for tag in range(KEYS, NAMES + 1)}

        self.key = sections[KEYS].read_bytes(32)
        self.design = ["baseline", "zoned"][sections[DESIGN].read_uint()]
        self.origin = [math.radians(sections[ORIGIN].read_sint() / 1e6) for _ in range(2)]
        self._read_zones(sections[ZONES])
        self.settings = {}
        while sections[SETTINGS].remaining:
            name = read_length_prefixed(sections[SETTINGS]).decode()
            self.settings[name] = struct.unpack(">d", sections[SETTINGS].read_bytes(8))[0]
        self.revoked_numbers = set()
        while sections[REVOCATIONS].remaining:
            self.revoked_numbers.add(sections[REVOCATIONS].read_uint())
        self._read_generations(sections[GENERATIONS])
        self.village_names = []
        while sections[NAMES].remaining:
            self.village_names.append(read_length_prefixed(sections[NAMES]).decode())

    def build_relay_edition(self, number):
        entry = Reader(read_map(Reader(self._contents[EDITIONS]))[number])
        start_time, public_keys, _ = self.generations[number]
        generation = encode_uint(number) + encode_uint(start_time)
        generation += encode_length_prefixed(b"".join(public_keys)) + encode_uint(0)
        contents = {tag: content for tag, content in self._contents.items() if tag < EDITIONS}
        contents |= {REVOCATIONS: b"", GENERATIONS: generation, RELAY_EDITION: b"\0"}
        data = b"DPNF\1" + self.signer + encode_uint(entry.read_uint())
        for tag in sorted(contents):
            data += encode_uint(tag) + encode_length_prefixed(contents[tag])
        return NetworkFile(data + entry.read_bytes(SIGNATURE_BYTES))

    def read_release(self):
        """Returns the APK's length, version code, version name, hash and segments' hashes."""
        reader = Reader(self._contents[APP_RELEASE])
        length, version_code = reader.read_uint(), reader.read_uint()
        version_name = read_length_prefixed(reader).decode()
        apk_hash, _ = reader.read_bytes(32), reader.read_bytes(32)
        return length, version_code, version_name, apk_hash, bytes(reader.remaining)

    def _read_generations(self, reader):
        self.generations = {}
        while reader.remaining:
            number, start_time = reader.read_uint(), reader.read_uint()
            keys = read_length_prefixed(reader)
            public_keys = [keys[offset : offset + 32] for offset in range(0, len(keys), 32)]
            self.generations[number] = Generation(start_time, public_keys, read_map(reader))

    def _read_zones(self, reader):
        self.populations, self.sites, self.daily_trips = [], [], {}
        x = y = 0
        for zone in range(reader.read_uint()):
            self.populations.append(reader.read_uint())
            for _ in range(reader.read_uint()):
                x, y = x + reader.read_sint(), y + reader.read_sint()
                self.sites.append((zone, (x, y)))
            for _ in range(reader.read_uint()):
                neighbor = zone - 1 - reader.read_uint()
                self.daily_trips[neighbor, zone] = reader.read_uint()
        assert not reader.remaining

    def project_position(self, latitude_degrees, longitude_degrees):
        """Returns metres east and north of the origin."""
        latitude, longitude = math.radians(latitude_degrees), math.radians(longitude_degrees)
        sin_origin, cos_origin = math.sin(self.origin[0]), math.cos(self.origin[0])
        meridian_part = math.cos(latitude) * math.cos(longitude - self.origin[1])
        east = math.cos(latitude) * math.sin(longitude - self.origin[1])
        north = cos_origin * math.sin(latitude) - sin_origin * meridian_part
        up = sin_origin * math.sin(latitude) + cos_origin * meridian_part
        distance = EARTH_RADIUS_METRES * math.atan2(math.hypot(east, north), up)
        azimuth = math.atan2(east, north)
        return distance * math.sin(azimuth), distance * math.cos(azimuth)

    def find_zone(self, point):
        return min((math.dist(point, site), zone) for zone, site in self.sites)[1]


def count_blocks(file_length):
    return -(-file_length // BLOCK_BYTES)


def select_blocks(seed, block_count):
    """Returns a mask in which bit i selects block i."""
    counters = range(block_count // 256 + 1)
    stream = b"".join(compute_sha256(seed, encode_integer(counter, 4)) for counter in counters)
    return int.from_bytes(stream, "little") % (1 << block_count)


def encode_symbol(data, seed):
    """Returns `seed` and the XOR of the blocks that it selects."""
    mask, result = select_blocks(seed, count_blocks(len(data))), 0
    for index in range(mask.bit_length()):
        if mask >> index & 1:
            result ^= int.from_bytes(data[index * BLOCK_BYTES :][:BLOCK_BYTES], "little")
    return seed + result.to_bytes(BLOCK_BYTES, "little")
