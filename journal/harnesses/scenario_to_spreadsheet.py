"""Prints the operator's spreadsheet for the scenario in argv[1], with the trips of its first two days.

A trip leads from one village center to another. Work on a field beyond the midpoint of two relays is none.
"""
import collections
import csv
import functools
import math
import sys

METRES_PER_DEGREE = 111_195
DAY_COUNT = 2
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
    if int(row["start_s"]) > DAY_COUNT * 86_400:
        break
    relay = find_relay(row["x_m"], row["y_m"])
    if math.dist(relays[relay], (int(row["x_m"]), int(row["y_m"]))) > CENTER_METRES:
        continue
    for node in (row["node_a"], row["node_b"]):
        if node in phones:
            if last_relays.get(node, relay) != relay:
                trips[min(relay, last_relays[node]), max(relay, last_relays[node])] += 1
            last_relays[node] = relay

print("name,latitude,longitude,workers,adjoining")
for index, (x, y) in enumerate(relays):
    routes = "; ".join(f"V{b} ({(count + 1) // DAY_COUNT})" for (a, b), count in trips.items() if a == index)
    print(f"V{index},{y / METRES_PER_DEGREE:.5f},{30 + x / METRES_PER_DEGREE:.5f},{workers[index]},{routes}")
