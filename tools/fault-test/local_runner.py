"""Runs every node of a plan on this machine, on loopback."""

import contextlib
import os
import random
import socket
import subprocess
import sys
import time
from pathlib import Path

from plan import PORTS_PER_NODE, get_node_name

TMPFS_BYTES = 8_000_000
# Per node, for `init` and the first `run`.
SET_UP_CPU_SECONDS = 3
PORT_RANGE = (10_000, 16_000)


def run_nodes(plan, directory, jar, mount_tmpfs):
    """Returns once all runners have exited. Their records are in directory/records."""
    base_port = _find_free_ports(PORTS_PER_NODE * plan.node_count)
    core_count = len(os.sched_getaffinity(0))
    start_time = time.time() + 3 + SET_UP_CPU_SECONDS * plan.node_count / core_count
    with contextlib.ExitStack() as stack:
        runners = []
        for index in range(plan.node_count):
            disk = directory / "disks" / get_node_name(index)
            disk.mkdir(parents=True)
            if mount_tmpfs:
                options = f"size={TMPFS_BYTES + plan.get_storage_bytes(index)}"
                subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)
                stack.callback(subprocess.run, ["umount", disk], check=False)
            command = [
                sys.executable, Path(__file__).with_name("fault_test.py"), "node", "--jar", jar,
                "--plan", directory, "--index", index, "--hosts", "127.0.0.1",
                "--base-port", base_port, "--start-time", start_time, "--disk", disk,
                "--record", directory / "records" / get_node_name(index),
                *(["--fill-disk"] if mount_tmpfs else []),
            ]  # fmt: skip
            runner = stack.enter_context(subprocess.Popen(list(map(str, command))))
            stack.callback(runner.terminate)
            runners.append(runner)
        for runner in runners:
            runner.wait()


def _find_free_ports(port_count):
    """Returns the first of port_count consecutive ports that are free for TCP and UDP."""
    while True:
        base_port = random.randrange(*PORT_RANGE)
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + port_count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(socket.AF_INET, kind) as probe:
                        probe.bind(("127.0.0.1", port))
            return base_port
