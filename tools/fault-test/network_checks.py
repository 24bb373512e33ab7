"""Key rotations reach every phone and cost no enrollment, and gateways stay within their cap."""

from plan import GATEWAY_DAILY_MEGABYTES


def check_network(histories, report):
    installed_numbers = {
        call.response["network_serial_number"]
        for history in histories.values()
        for call in history.list_successful_calls("/v1/network")
    }
    report.figures["key_rotations"] = len(installed_numbers)
    for history in histories.values():
        calls = history.list_successful_calls("/v1/status")
        if installed_numbers:
            _check_rotations(history, calls, max(installed_numbers), report)
        byte_counts = [call.response["links"].get("gateway_bytes_today", 0) for call in calls]
        # Each kill is charged up to 1% of the cap.
        report.figures["gateway_bytes_charged"] += max(byte_counts)
        if max(byte_counts) > GATEWAY_DAILY_MEGABYTES * 1_000_000:
            report.add_violation("gateway_cap", f"{history.name} counts {max(byte_counts)} bytes")


def _check_rotations(history, calls, last_serial_number, report):
    numbers = [call.response["network_serial_number"] for call in calls]
    for earlier, later, old_number, new_number in zip(calls, calls[1:], numbers, numbers[1:]):
        if new_number < old_number and not history.is_rolled_back(earlier, later.end):
            report.add_violation("rotation", f"{history.name} fell back at {later.start}")
    # Nobody dials a relay in the calm phase.
    if history.get_set_up()["contacts"]:
        if numbers[-1] < last_serial_number:
            report.add_violation("rotation", f"{history.name} ends with file {numbers[-1]}")
        if states := {call.response["enrollment"]["state"] for call in calls} - {"enrolled"}:
            report.add_violation("rotation", f"{history.name} had the enrollment states {states}")
