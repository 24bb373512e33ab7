"""The checks of the processes and the network file. Each yields a description of each violation."""

import re

import topology

# A name after a slash is part of the node's own path.
TEXT_OR_NAME = re.compile(r"(durable|expiring|probe|custody) #\d+|(?<!/)worker-\d")


def check_incomplete(history):
    yield from (f"timeout until {each['description']}" for each in history.list_events("timeout"))


def check_daemon(history):
    for event in history.list_events("exit"):
        yield f"run {event['run']} of {event.get('process', event['node'])} exited by itself"
    for call in history.list_events("call"):
        if call["status"] in (500, 507):
            yield f"{call['path']} on {call['node']} returned {call['status']}: {call['response']}"
    for event in history.list_events("log"):
        if match := re.search(r".*\n\tat ", event["text"]):
            yield f"the log of {event['node']} has a stack trace: {match[0].splitlines()[0]}"
    for call in history.list_calls("GET", "/v1/status"):
        if call["response"]["damaged_region_count"]:
            yield f"{call['node']} reports damage in run {call['run']}"


def check_log_leak(history):
    for event in history.list_events("log"):
        if match := TEXT_OR_NAME.search(event["text"]):
            yield f"the log of {event['node']} has '{match[0]}'"


def get_final_statuses(history):
    statuses = history.get_last_responses("/v1/status", history.phase_times["final"])
    return {node: statuses[node] for node in statuses if node != topology.LOST_OFFICE}


def check_network_file(history):
    """A relay takes only the updates that it needs, and a revoked gateway none from a hub."""
    statuses = get_final_statuses(history)
    expected_number = statuses[topology.BRIDGED_OFFICE]["network_serial_number"]
    for node, status in statuses.items():
        number = status["network_serial_number"]
        is_due = history.roles[node] != "relay" and node != topology.REVOKED_GATEWAY
        if is_due and number != expected_number:
            yield f"{node} ends with the network file {number}, and not {expected_number}"


def check_gateway(history):
    for node, status in get_final_statuses(history).items():
        if history.roles[node] != "gateway":
            continue
        # A gateway that knows of its own revocation starts no link, and has no such figures.
        counters = {"gateway_connections": 0} | status["links"]
        expected_count = 0 if node == topology.REVOKED_GATEWAY else len(topology.HUB_NAMES)
        if counters["gateway_connections"] != expected_count:
            yield f"{node} ends with {counters['gateway_connections']} connections"
        if expected_count and counters["gateway_pending_copies"]:
            yield f"{node} ends with {counters['gateway_pending_copies']} copies in custody"
