"""Prints the mean envelope bytes of a message under several sets of size classes.

Usage: bundle_classes.py SCENARIO_DIRECTORY
Messages join while their sender has had no encounter, as on real nodes. A compressed text takes
2 bytes and 0.31 of its size, with a deviation of 0.06. Three in ten envelopes have receipts.
"""
import bisect
import collections
import csv
import random
import sys

OVERHEAD, FIELDS, LARGEST = 29, 4, 340


def create_geometric_classes(smallest, count):
    return [round(smallest * (LARGEST / smallest) ** (i / (count - 1))) for i in range(count)]


CLASSES = {
    "16, before": [63, 72, 82, 94, 108, 121, 135, 150, 167, 186, 207, 235, 265, 340],
    "16, geometric from 55": create_geometric_classes(55, 14),
    "25": create_geometric_classes(55, 23),
    "32": create_geometric_classes(55, 30),
    "32, no minimum": create_geometric_classes(45, 32),
    "every length": list(range(1, LARGEST + 1)),
}


def read_bursts(directory):
    starts = collections.defaultdict(list)
    for row in csv.DictReader(open(directory + "/encounters.csv")):
        starts[row["node_a"]].append(int(row["start_s"]))
        starts[row["node_b"]].append(int(row["start_s"]))
    bursts, latest = [], {}
    for row in csv.DictReader(open(directory + "/messages.csv")):
        if not row["broadcast"]:
            time = int(row["time_s"])
            key = row["sender"], row["recipient"], bisect.bisect(starts[row["sender"]], time)
            if key not in latest or time - latest[key][0] > 3600:
                latest[key] = time, []
                bursts.append(latest[key][1])
            latest[key][1].append(int(row["size_bytes"]))
    return bursts


def compute_mean(bursts, classes, compresses, bundles):
    def pad(length):
        return classes[bisect.bisect_left(classes, min(LARGEST, OVERHEAD + length))]

    generator, total = random.Random(1), 0
    for burst in bursts:
        used = None
        for size in burst:
            text = round(2 + size * generator.gauss(0.31, 0.06)) if compresses else size
            packet = FIELDS + min(size, text)
            if used is None:
                used = packet + generator.choices([0, 5, 9], [7, 2, 1])[0]
            elif (bundles and OVERHEAD + used + 1 + packet <= LARGEST
                  and pad(used + 1 + packet) < pad(used) + pad(packet)):
                used += 1 + packet
            else:
                total, used = total + pad(used), packet
        total += pad(used)
    return total / sum(map(len, bursts))


bursts = read_bursts(sys.argv[1])
print("classes: random, random with bundles, texts, texts with bundles")
for name, classes in CLASSES.items():
    print(name, [round(compute_mean(bursts, classes, c, b), 1) for c in (0, 1) for b in (0, 1)])
