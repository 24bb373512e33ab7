"""Writes the operator's files of a plan: the network, gateway codes and rotated network files."""

import os
import shutil

from daemon import run_command
from plan import GATEWAY_KEY_FILE, get_code_file, get_longitude, get_rotation_file


def create_network(plan, directory, jar, design, settings):
    relays, network = directory / "relays.csv", directory / "network"
    rows = [f"zone {zone},0,{get_longitude(zone)},150\n" for zone in range(plan.zone_count)]
    relays.write_text("name,latitude,longitude,workers\n" + "".join(rows))
    run_command(
        jar, "network", "create", relays, "--out", network, "--design", design,
        *(f"--set={name}={value}" for name, value in settings.items()),
    )  # fmt: skip
    (directory / GATEWAY_KEY_FILE).write_bytes(os.urandom(32))
    for index in plan.list_gateways():
        run_command(
            jar, "network", "enroll", "--network-dir", network, "--courier", f"gateway-{index}",
            "--gateway", "--out", directory / get_code_file(index),
            "--route", f"zone {plan.get_home_zone(index)}",
        )  # fmt: skip
    # Nodes enroll from the original directory, so that they start with the first keys.
    rotated = shutil.copytree(network, directory / "rotated-network")
    run_command(jar, "network", "confirm", "--network-dir", rotated)
    for number in range(1, plan.rotation_count + 1):
        # The earlier files switch keys on arrival. The last one's switch may still be pending.
        overlap_seconds = plan.fault_seconds if number == plan.rotation_count else 0
        run_command(
            jar, "network", "update", "--network-dir", rotated, "--rotate-key", "--yes",
            "--overlap", f"{overlap_seconds}s",
        )  # fmt: skip
        shutil.copy(rotated / "network.dpn", directory / get_rotation_file(number))
