#!/usr/bin/env python3
"""Copies a scenario with every second phone. Usage: thin_scenario.py SOURCE_DIRECTORY TARGET_DIRECTORY"""
import csv
import shutil
import sys
from pathlib import Path

NODE_COLUMNS = {"node", "node_a", "node_b", "sender", "recipient"}

source, target = map(Path, sys.argv[1:])
target.mkdir()
shutil.copy(source / "scenario.toml", target)
with open(source / "nodes.csv", newline="") as file:
    kept = [row["node"] for row in csv.DictReader(file) if row["role"] == "relay" or int(row["node"]) % 2 == 0]
indexes = {node: index for index, node in enumerate(kept)}
for path in source.glob("*.csv"):
    with open(path, newline="") as input_file, open(target / path.name, "w", newline="") as output_file:
        rows, writer = csv.reader(input_file), csv.writer(output_file)
        header = next(rows)
        writer.writerow(header)
        columns = [column for column, name in enumerate(header) if name in NODE_COLUMNS]
        for row in rows:
            if all(row[column] in indexes for column in columns):
                writer.writerow(indexes[value] if column in columns else value for column, value in enumerate(row))
