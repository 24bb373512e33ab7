"""Chooses the envelope size classes, and prints the mean bytes that each layout change saves.

Usage: size_classes.py SCENARIO_DIRECTORY...
"""
import collections
import csv
import functools
import sys

RELEASED_CLASSES = (112, 184, 288)
RECEIPT_CLASS = 45
LARGEST_CLASS = 340


def read_shares(directories):
    shares = collections.Counter()
    for directory in directories:
        with open(directory + "/messages.csv") as file:
            counts = collections.Counter(int(row["size_bytes"]) for row in csv.DictReader(file))
        for length, count in counts.items():
            shares[length] += count / counts.total() / len(directories)
    return shares


def compute_mean(shares, overhead, classes):
    return sum(s * min(c for c in classes if c >= n + overhead) for n, s in shares.items())


def choose_classes(shares, overhead):
    @functools.cache
    def search(previous, count):
        def cost(size):
            return size * sum(s for n, s in shares.items() if previous < n + overhead <= size)

        if count == 0:
            return cost(LARGEST_CLASS), (LARGEST_CLASS,)
        options = [(float("inf"), ())]
        for size in range(previous + 1, LARGEST_CLASS):
            rest, classes = search(size, count - 1)
            options.append((cost(size) + rest, (size,) + classes))
        return min(options)

    return (RECEIPT_CLASS,) + search(RECEIPT_CLASS, 6)[1]


shares = read_shares(sys.argv[1:])
print("text", round(sum(n * s for n, s in shares.items()), 1))
print("released", round(compute_mean(shares, 49, RELEASED_CLASSES), 1))
for overhead in (49, 48, 46, 45, 40, 34, 26):
    classes = choose_classes(shares, overhead)
    print(overhead, classes, round(compute_mean(shares, overhead, classes), 1))
print("chosen", round(compute_mean(shares, 34, (45, 82, 108, 135, 167, 207, 265, 340)), 1))
