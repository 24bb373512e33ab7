"""Connects a node to its contacts. Inviters publish their URIs on a read-only TCP port."""

import json
import socket
import threading
import time

from plan import get_node_name

EXCHANGE_TIMEOUT_SECONDS = 180


def exchange_invitations(plan, index, daemon, node_addresses):
    """Invites the contacts with a higher index, and accepts the invitations of the others."""
    contacts = plan.list_contacts(index)
    uris = {
        get_node_name(other): _post(daemon, "/v1/invitations", name=get_node_name(other))["uri"]
        for other in contacts
        if other > index
    }
    server = socket.create_server(node_addresses[index])
    threading.Thread(target=_serve_uris, args=(server, uris), daemon=True).start()
    for other in contacts:
        if other < index:
            uri = _fetch_uris(node_addresses[other])[get_node_name(index)]
            _post(daemon, "/v1/contacts", name=get_node_name(other), uri=uri)


def _post(daemon, path, **body):
    status, response = daemon.call_api("POST", path, body)
    if status != 200:
        raise RuntimeError(f"POST {path} returned {status}: {response}")
    return response


def _serve_uris(server, uris):
    while True:
        with server.accept()[0] as connection:
            connection.sendall(json.dumps(uris).encode())


def _fetch_uris(address):
    deadline = time.monotonic() + EXCHANGE_TIMEOUT_SECONDS
    while True:
        try:
            with socket.create_connection(address, timeout=10) as connection:
                return json.load(connection.makefile())
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.3)
