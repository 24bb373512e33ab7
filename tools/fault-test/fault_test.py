#!/usr/bin/env python3
"""Runs real daemons under load and faults, and checks the records. See docs/fault-tests.md."""

import argparse
import dataclasses
import json
import signal
import sys
from pathlib import Path

from checker import check_records
from local_runner import run_nodes
from network_plan import create_network
from node_runner import NodeRunner
from plan import Plan

DEFAULT_JAR = Path(__file__).resolve().parents[2] / "cli/target/driftpost.jar"
MAX_PRINTED_VIOLATIONS = 40
# Peers notice the last kill only by the link's timeout.
MIN_CALM_SECONDS = 15


def create_plan(options):
    plan = Plan(**{field.name: getattr(options, field.name) for field in dataclasses.fields(Plan)})
    if plan.calm_seconds < MIN_CALM_SECONDS:
        sys.exit(f"--calm-seconds is {plan.calm_seconds}, but must be at least {MIN_CALM_SECONDS}")
    options.out.mkdir(parents=True)
    plan.save(options.out)
    settings = dict(pair.partition("=")[::2] for pair in ["privacy_delay_seconds=2", *options.set])
    create_network(plan, options.out, options.jar, options.design, settings)
    return plan


def run_local(options):
    run_nodes(create_plan(options), options.out, options.jar, options.mount_tmpfs)
    print_verdict(options.out / "records", options.require)


def print_verdict(records_directory, requirements):
    report = check_records(records_directory, dict(requirements))
    print(json.dumps(dict(sorted(report.figures.items())), indent=2))
    for check, description in report.violations[:MAX_PRINTED_VIOLATIONS]:
        print(f"{check}: {description}")
    print(f"{len(report.violations)} violations")
    sys.exit(1 if report.violations else 0)


def parse_requirement(text):
    name, _, minimum = text.partition("=")
    return name, int(minimum)


def build_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    plan = commands.add_parser("plan", help="write the plan and network file that all nodes need")
    local = commands.add_parser("local", help="plan, run all nodes on loopback, and check")
    node = commands.add_parser("node", help="run one node of a plan, or resume it after a crash")
    check = commands.add_parser("check", help="judge the records; exits with 1 on a violation")
    plan.set_defaults(run=create_plan)
    local.set_defaults(run=run_local)
    node.set_defaults(run=lambda options: NodeRunner(options).run_phases())
    check.set_defaults(run=lambda options: print_verdict(options.records, options.require))
    for command in (plan, local, node):
        command.add_argument("--jar", type=Path, default=DEFAULT_JAR)
    for command in (plan, local):
        command.add_argument("--out", type=Path, required=True, help="a new directory")
        command.add_argument("--design", choices=("zoned", "baseline"), default="zoned")
        command.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
        for field in dataclasses.fields(Plan):
            flag = "--" + field.name.replace("_", "-")
            command.add_argument(flag, type=field.type, default=field.default, help="%(default)s")
    for command in (local, check):
        command.add_argument(
            "--require", action="append", default=[], type=parse_requirement, metavar="FIGURE=MIN"
        )
    local.add_argument("--mount-tmpfs", action="store_true", help="test full disks; needs root")
    node.add_argument("--plan", type=Path, required=True, help="the output directory of `plan`")
    node.add_argument("--index", type=int, required=True)
    node.add_argument("--hosts", required=True, help="comma-separated; node i is on host i mod n")
    node.add_argument("--base-port", type=int, default=12000, help="each node takes three ports")
    node.add_argument(
        "--start-time", type=float, required=True, help="Unix time of the first fault"
    )
    node.add_argument("--disk", type=Path, required=True, help="the data directory's parent")
    node.add_argument(
        "--record", type=Path, required=True, help="a directory that keeps all writes"
    )
    node.add_argument("--fill-disk", action="store_true", help="fill --disk's whole file system")
    check.add_argument("records", type=Path, help="holds each node's --record as n00, n01, ...")
    return parser


if __name__ == "__main__":
    # Unwinds the stack, which ends the daemons and unmounts the file systems.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    arguments = build_parser().parse_args()
    arguments.run(arguments)
