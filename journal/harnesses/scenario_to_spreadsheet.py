"""Prints the operator's spreadsheet for the scenario in argv[1], with the mean trips a day of its week.

A trip leads from one village center to another. Work on a field beyond the midpoint of two relays is none.
"""
import collections
import csv
import functools
import math
import sys

METRES_PER_DEGREE = 111_195
DAY_COUNT = 7
CENTER_METRES = 300

nodes = list(csv.DictReader(open(sys.argv[1] + "/nodes.csv")))
relays = [(int(node["x_m"]), int(node["y_m"])) for node in nodes if node["role"] == "relay"]
phones = {node["node"]: node for node in nodes if node["role"] == "phone"}


@functools.cache
def find_relay(x, y):
    return min(range(len(relays)), key=lambda i: (relays[i][0] - int(x)) ** 2 + (relays[i][1] - int(y)) ** 2)


workers = collections.Counter(find_relay(phone["x_m"], phone["y_m"]) for phone in phones.values())
last_relays = {}
trips = collections.Counter()
for row in csv.DictReader(open(sys.argv[1] + "/encounters.csv")):
    relay = find_relay(row["x_m"], row["y_m"])
    if math.dist(relays[relay], (int(row["x_m"]), int(row["y_m"]))) > CENTER_METRES:
        continue
    for node in (row["node_a"], row["node_b"]):
        if node in phones:
            if last_relays.get(node, relay) != relay:
                trips[min(relay, last_relays[node]), max(relay, last_relays[node])] += 1
            last_relays[node] = relay

# Rounding carries over to the next route, so that rare routes keep their total.
daily_trips = {}
remainder = DAY_COUNT // 2
for route, count in sorted(trips.items()):
    daily_trips[route], remainder = divmod(count + remainder, DAY_COUNT)

print("name,latitude,longitude,workers,adjoining")
for index, (x, y) in enumerate(relays):
    routes = "; ".join(f"V{b} ({count})" for (a, b), count in daily_trips.items() if a == index and count)
    print(f"V{index},{y / METRES_PER_DEGREE:.5f},{30 + x / METRES_PER_DEGREE:.5f},{workers[index]},{routes}")
