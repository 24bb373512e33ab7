"""Models how an update floods a scenario. Usage: update_spread.py SCENARIO (see network-keys.md)."""

import csv
import math
import sys
from pathlib import Path

FILE_BYTES = 63_421
REPORTED_DAYS = (2, 4, 7)
# Name, whether phones take the file from relays, and bytes per second by link.
VARIANTS = (
    ("relays pass it on", True, {"wifi": 250_000, "radio": 2700}),
    ("phones only", False, {"wifi": 250_000, "radio": 2700}),
    ("phones only, 600 B/s", False, {"wifi": 600, "radio": 600}),
)


def read_nodes(scenario):
    """Returns the relays, and each phone's nearest relay."""
    with open(scenario / "nodes.csv") as file:
        rows = list(csv.DictReader(file))
    points = [(float(row["x_m"]), float(row["y_m"])) for row in rows]
    relays = {node for node, row in enumerate(rows) if row["role"] == "relay"}
    phones = (node for node in range(len(rows)) if node not in relays)
    return relays, {p: min(relays, key=lambda r: math.dist(points[p], points[r])) for p in phones}


def flood_update(scenario, relays, homes, relays_send, rates):
    """Yields the shares of phones and relays that have the file after each of REPORTED_DAYS."""
    received = [0] * (len(relays) + len(homes))
    received[min(homes)] = FILE_BYTES
    days = list(REPORTED_DAYS)

    def compute_shares():
        return [sum(received[n] >= FILE_BYTES for n in group) / len(group) for group in (homes, relays)]

    with open(scenario / "encounters.csv") as file:
        next(file)
        for start, end, first, second, link, *_ in csv.reader(file):
            if len(days) > 1 and int(start) >= days[0] * 86_400:
                days.pop(0)
                yield compute_shares()
            sender, receiver = int(first), int(second)
            if received[sender] < FILE_BYTES:
                sender, receiver = receiver, sender
            allowed = sender not in relays and (receiver not in relays or homes[sender] == receiver)
            if received[sender] >= FILE_BYTES and (relays_send or allowed):
                received[receiver] += (int(end) - int(start)) * rates[link]
    yield compute_shares()


if __name__ == "__main__":
    path = Path(sys.argv[1])
    nodes = read_nodes(path)
    for name, *variant in VARIANTS:
        shares = flood_update(path, *nodes, *variant)
        print(path.name, name, *(f"{phones:.1%}/{relays:.1%}" for phones, relays in shares), sep=" | ")
