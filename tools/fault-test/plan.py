"""The parameters that all nodes share. Every schedule is a function of the seed and the clock."""

import dataclasses
import json
import random
from pathlib import Path

PLAN_FILE = "plan.json"
NETWORK_FILE = "network/network.dpn"
GATEWAY_KEY_FILE = "gateway.key"
GATEWAY_DAILY_MEGABYTES = 2400
# For encounters and invitations, the API, and other gateways.
PORTS_PER_NODE = 3
RELAY_INTERVAL = 7
RESTORE_INTERVAL = 5
PEER_SLOT_SECONDS = 4
PARTITION_SLOT_SECONDS = 7
PARTITION_PROBABILITY = 0.3
TRAVEL_SLOT_SECONDS = 20
# Of the fault phase. A team needs connected members, so its creator meets them at first.
CONNECT_SHARE = 0.15
LOAD_SLOT_SECONDS = 10
LOAD_FACTORS = (0.2, 0.4, 0.7, 0.7, 3)
ZONE_SPACING_DEGREES = 0.2


@dataclasses.dataclass(frozen=True)
class Plan:
    node_count: int = 21
    zone_count: int = 3
    seed: int = 1
    fault_seconds: int = 300
    calm_seconds: int = 90
    mean_uptime_seconds: float = 6.0
    sends_per_second: float = 2.0
    max_clock_offset_seconds: int = 30
    phone_storage_bytes: int = 1_500_000
    relay_storage_bytes: int = 300_000
    travel_probability: float = 0.25
    group_count: int = 4
    gateway_count: int = 2
    rotation_count: int = 3

    @staticmethod
    def load(directory):
        return Plan(**json.loads(Path(directory, PLAN_FILE).read_text()))

    def save(self, directory):
        Path(directory, PLAN_FILE).write_text(json.dumps(dataclasses.asdict(self), indent=2))

    def is_relay(self, index):
        return index % RELAY_INTERVAL == 2

    def is_restorable(self, index):
        """A restore exempts messages from some checks, so most nodes never have one."""
        return index % RESTORE_INTERVAL == 1

    def list_phones(self):
        return [index for index in range(self.node_count) if not self.is_relay(index)]

    def list_gateways(self):
        """Returns the last phone of each of the first gateway_count zones."""
        indexes_by_zone = {self.get_home_zone(index): index for index in self.list_phones()}
        return [index for zone, index in indexes_by_zone.items() if zone < self.gateway_count]

    def list_groups(self, index):
        """Returns the node's groups. Each consists of its creator and the creator's contacts."""
        groups = []
        # Of the first two phones, one is restorable. Each creates a team and a list.
        for number in range(self.group_count):
            creator = self.list_phones()[number // 2]
            members = list(map(get_node_name, self.list_contacts(creator)))
            leaver, removed = random.Random(f"{self.seed} group {number}").sample(members, 2)
            if index == creator or get_node_name(index) in members:
                groups.append({
                    "name": f"{('team', 'list')[number % 2]}-{number}", "members": members,
                    "creator": get_node_name(creator), "leaver": leaver, "removed": removed,
                })  # fmt: skip
        return groups

    def get_send_rate(self, index, elapsed_seconds):
        """Returns messages per second. The mean over all slots is sends_per_second."""
        slot = int(elapsed_seconds / LOAD_SLOT_SECONDS)
        generator = random.Random(f"{self.seed} load {index} {slot}")
        return self.sends_per_second * generator.choice(LOAD_FACTORS)

    def get_connect_seconds(self):
        return CONNECT_SHARE * self.fault_seconds if self.group_count else 0

    def get_rotation_seconds(self, number):
        return self.fault_seconds * number / (self.rotation_count + 1)

    def get_storage_bytes(self, index):
        return self.relay_storage_bytes if self.is_relay(index) else self.phone_storage_bytes

    def get_clock_offset_seconds(self, index):
        generator = random.Random(f"{self.seed} clock {index}")
        return generator.randint(0, self.max_clock_offset_seconds)

    def get_home_zone(self, index):
        return index % self.zone_count

    def get_zone(self, index, elapsed_seconds):
        """Enrolled phones link only within a zone, so all gather in one to meet contacts."""
        if self.is_relay(index):
            return self.get_home_zone(index)
        if not self.get_connect_seconds() <= elapsed_seconds < self.fault_seconds:
            return 0
        slot = int(elapsed_seconds / TRAVEL_SLOT_SECONDS)
        generator = random.Random(f"{self.seed} travel {index} {slot}")
        if generator.random() < self.travel_probability and index not in self.list_gateways():
            return generator.randrange(self.zone_count)
        return self.get_home_zone(index)

    def list_contacts(self, index):
        """Each phone has channels to the phones 1 and 3 positions away on a ring."""
        if self.is_relay(index):
            return []
        phones = self.list_phones()
        position = phones.index(index)
        return sorted({phones[(position + d) % len(phones)] for d in (-3, -1, 1, 3)} - {index})

    def list_peers(self, index, elapsed_seconds):
        """Returns the nodes to dial. Contacts meet only at the start and the end of a run."""
        contacts = self.list_contacts(index)
        if elapsed_seconds >= self.fault_seconds:
            names = {name for group in self.list_groups(index) for name in group["members"]}
            return [
                other
                for other in range(index + 1, self.node_count)
                if other in contacts or get_node_name(other) in names
            ]
        creators = [group["creator"] for group in self.list_groups(index)]
        if elapsed_seconds < self.get_connect_seconds() and get_node_name(index) in creators:
            return contacts
        others = [other for other in range(self.node_count) if other not in (index, *contacts)]
        slot = int(elapsed_seconds / PEER_SLOT_SECONDS + index / self.node_count)
        generator = random.Random(f"{self.seed} peers {index} {slot}")
        generator.shuffle(others)
        zone = self.get_zone(index, elapsed_seconds)
        nearby = [other for other in others if self.get_zone(other, elapsed_seconds) == zone][:1]
        return (nearby + [other for other in others if other not in nearby])[:2]

    def get_partition_side(self, elapsed_seconds):
        """Returns the nodes on one side of the current partition, or an empty set."""
        slot = int(elapsed_seconds / PARTITION_SLOT_SECONDS)
        generator = random.Random(f"{self.seed} partition {slot}")
        if elapsed_seconds >= self.fault_seconds or generator.random() >= PARTITION_PROBABILITY:
            return set()
        return set(generator.sample(range(self.node_count), self.node_count // 2))


def get_node_name(index):
    return f"n{index:02d}"


def is_group_name(name):
    return name.startswith(("team-", "list-"))


def get_code_file(index):
    return f"{get_node_name(index)}.code"


def get_rotation_file(number):
    return f"rotation-{number}.dpn"


def get_longitude(zone):
    return zone * ZONE_SPACING_DEGREES
