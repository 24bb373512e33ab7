#!/usr/bin/env python3
"""Fits the model's constants by an evolution strategy with antithetic pairs.

Usage: optimize.py PARAMETERS_JSON OUTPUT_DIRECTORY SECONDS WORKER_INDEX COORDINATOR_HOST PORT SCENARIO_DIRECTORY PAIR_COUNT

Every worker runs PAIR_COUNT pairs at a time with ./scale_model. The two runs of a pair share their scenario and
message sample. Worker 0 also holds the mean. The workers exchange only numbers.
"""
import json
import math
import random
import subprocess
import sys
import threading
import time
from pathlib import Path
from xmlrpc.client import ServerProxy
from xmlrpc.server import SimpleXMLRPCServer

DAY_WEIGHT = 0.3
OTHER_AREA_WEIGHT = 0.05
RECEIPT_WEIGHT = 0.04
MAX_STEP = 0.8  # in standard deviations


def format_options(config, offsets):
    """A parameter is [start, standard deviation, minimum, maximum, whether it is logarithmic]."""
    values = dict(config["fixed"])
    for (name, (start, deviation, minimum, maximum, logarithmic)), offset in zip(config["parameters"].items(), offsets):
        value = start * math.exp(deviation * offset) if logarithmic else start + deviation * offset
        values[name] = min(maximum, max(minimum, value))
    return [f"{name}={value:.4g}" for name, value in values.items()]


def parse_result(output):
    words = output.split()
    smooth = words.index("smooth")
    other_area = float(words[3].split("/")[1])
    score = float(words[smooth + 2]) + DAY_WEIGHT * float(words[smooth + 1]) + OTHER_AREA_WEIGHT * other_area
    score += RECEIPT_WEIGHT * float(words[words.index("receipts") + 1])
    return {"score": score, "airtime": float(words[words.index("air_min") + 1]), "output": output.strip()}


class Coordinator:
    def __init__(self, config, output_directory, seconds):
        self.config, self.output_directory, self.seconds = config, output_directory, seconds
        self.start_time = time.time()
        self.mean = [0.0] * len(config["parameters"])
        self.airtime_price = config["airtime_price"]
        self.batch = []

    def get_mean(self):
        return self.mean

    def add_pair(self, pair):
        with open(self.output_directory / "pairs.jsonl", "a") as file:
            print(json.dumps(pair), file=file)
        self.batch.append(pair)
        if len(self.batch) >= self.config["batch_size"]:
            self.update_mean()
        return True

    def update_mean(self):
        rate = self.config["rate"] * max(0.25, 1 - (time.time() - self.start_time) / self.seconds)
        gradient = [0.0] * len(self.mean)
        differences = [sum(sign * (run["score"] - self.airtime_price * run["airtime"]) for sign, run in zip((1, -1), pair["runs"])) for pair in self.batch]
        scale = math.hypot(*differences) * math.sqrt(len(differences))
        for pair, difference in zip(self.batch, differences):
            for index, noise in enumerate(pair["noise"]):
                gradient[index] += noise * difference / scale
        for index, (start, deviation, minimum, maximum, logarithmic) in enumerate(self.config["parameters"].values()):
            low, high = ((math.log(bound / start) if logarithmic else bound - start) / deviation for bound in (minimum, maximum))
            step = min(MAX_STEP, max(-MAX_STEP, rate * gradient[index]))
            self.mean[index] = min(high, max(low, self.mean[index] + step))
        airtimes = [run["airtime"] for pair in self.batch if pair["constrained"] for run in pair["runs"]]
        airtime = sum(airtimes) / len(airtimes) if airtimes else self.config["max_airtime"]
        self.airtime_price *= (airtime / self.config["max_airtime"]) ** 0.5
        self.batch = []
        with open(self.output_directory / "means.txt", "a") as file:
            print(f"{time.time() - self.start_time:.0f} s, airtime {airtime:.2f} at {self.airtime_price:.3f}:", *format_options(self.config, self.mean), file=file)


def run_pairs(config, url, scenario, end_time):
    coordinator = ServerProxy(url)
    while time.time() < end_time:
        try:
            mean = coordinator.get_mean()
            noise = [random.choice((-1, 1)) for _ in mean]
            condition = random.choice(config["conditions"])
            shared = [f"seed={random.randrange(300)}", *condition.split()]
            commands = [["./scale_model", scenario, *format_options(config, [a + sign * b for a, b in zip(mean, noise)]), *shared] for sign in (1, -1)]
            processes = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for command in commands]
            outputs = [process.communicate()[0] for process in processes]
            constrained = not condition and "highlands" in scenario
            coordinator.add_pair({"mean": mean, "noise": noise, "scenario": scenario, "shared": shared, "constrained": constrained, "runs": [parse_result(output) for output in outputs]})
        except (OSError, ValueError) as error:
            print(f"pair failed: {error!r}", file=sys.stderr)
            time.sleep(3)


def main():
    config_path, output_directory, seconds, worker_index, host, port, scenario, pair_count = sys.argv[1:]
    config = json.loads(Path(config_path).read_text())
    if worker_index == "0":
        server = SimpleXMLRPCServer((host, int(port)), logRequests=False)
        coordinator = Coordinator(config, Path(output_directory), float(seconds))
        server.register_function(coordinator.get_mean)
        server.register_function(coordinator.add_pair)
        server.socket.listen(256)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    arguments = (config, f"http://{host}:{port}", scenario, time.time() + float(seconds))
    threads = [threading.Thread(target=run_pairs, args=arguments) for _ in range(int(pair_count))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main()
