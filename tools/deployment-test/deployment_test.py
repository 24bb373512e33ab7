#!/usr/bin/env python3
"""Runs a whole deployment through an upgrade and faults, and checks the record. See README.md."""

import argparse
import json
import os
import signal
import sys
import threading
import traceback
from pathlib import Path

from checker import check_events
from planted_violations import list_missed_violations
from record import Record, load_events
from scenario import Scenario

DEFAULT_JAR = Path(__file__).resolve().parents[2] / "cli/target/driftpost.jar"
RECORD_FILE = "record.jsonl"
MAX_PRINTED_VIOLATIONS = 8


def run_deployment(options):
    options.out.mkdir(parents=True)
    Scenario(options, Record(options.out / RECORD_FILE)).run_phases()
    check_record(options)


def check_record(options):
    figures, violations = check_events(load_events(options.out / RECORD_FILE))
    print(json.dumps(dict(sorted(figures.items())), indent=2))
    for check, descriptions in violations.items():
        print(f"{check}: {len(descriptions)}")
        for description in descriptions[:MAX_PRINTED_VIOLATIONS]:
            print(f"  {description}")
    print(f"{sum(map(len, violations.values()))} violations")
    sys.exit(1 if violations else 0)


def check_planted_violations(options):
    missed_names = list_missed_violations(options.out / RECORD_FILE)
    print(f"{len(missed_names)} planted violations were missed", *missed_names)
    sys.exit(1 if missed_names else 0)


def parse_path(text):
    return Path(text).resolve()


def build_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="run the deployment, and check its record")
    check = commands.add_parser("check", help="check a record; exits with 1 on a violation")
    plant = commands.add_parser("plant", help="verify that the checker reports altered records")
    run.set_defaults(run=run_deployment)
    check.set_defaults(run=check_record)
    plant.set_defaults(run=check_planted_violations)
    for command in (run, check, plant):
        command.add_argument("out", type=parse_path, help="the run's directory")
    run.add_argument("--jar", type=parse_path, default=DEFAULT_JAR)
    run.add_argument("--previous-jar", type=parse_path, required=True, help="of release 0.4.0")
    run.add_argument("--base-port", type=int, default=20000, help="the first of 220 ports")
    run.add_argument("--fault-seconds", type=float, default=240, help="of the phase `incidents`")
    run.add_argument("--mean-uptime-seconds", type=float, default=25)
    run.add_argument("--sends-per-second", type=float, default=0.5, help="of an average node")
    return parser


def abort_process(arguments):
    """A dead client or fault thread would silently weaken the test."""
    traceback.print_exception(arguments.exc_value)
    os.kill(os.getpid(), signal.SIGTERM)


if __name__ == "__main__":
    threading.excepthook = abort_process
    # Unwinds the stack, which ends the daemons.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    parsed_options = build_parser().parse_args()
    parsed_options.run(parsed_options)
