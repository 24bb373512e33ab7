"""Creates, accepts, changes and leaves teams and lists, and writes to them."""

import random
import time

from load import create_message
from plan import get_node_name, is_group_name

# As shares of the fault phase.
REMOVAL_TIME = 0.55
LEAVE_TIME = 0.7
MEAN_INTERVAL_SECONDS = 1.5


class GroupClient:
    def __init__(self, plan, index, daemon, client, get_elapsed_seconds):
        self._plan = plan
        self._name = get_node_name(index)
        self._groups = plan.list_groups(index)
        self._daemon = daemon
        self._client = client
        self._get_elapsed_seconds = get_elapsed_seconds

    def use_groups(self):
        """Acts on the listed state alone, so it repeats whatever a crash or a restore undid."""
        while self._groups:
            self._daemon.ready.wait()
            status, contacts = self._daemon.call_api("GET", "/v1/contacts")
            for group in self._groups if status == 200 else []:
                contact = next((each for each in contacts if each["name"] == group["name"]), None)
                self._use_group(group, contact)
            time.sleep(random.expovariate(1 / MEAN_INTERVAL_SECONDS))

    def _use_group(self, group, contact):
        name, is_creator = group["name"], group["creator"] == self._name
        is_list = name.startswith("list-")
        progress = self._get_elapsed_seconds() / self._plan.fault_seconds
        if contact and contact["state"] == "introduced":
            self._daemon.call_api("POST", "/v1/contacts/accept", {"name": name})
        elif progress >= 1:
            return
        elif contact is None and is_creator:
            body = {"name": name, "members": group["members"], "announce_only": is_list}
            self._daemon.call_api("POST", "/v1/groups", body)
        elif contact and contact["group"]["membership"] == "active":
            status, members = self._daemon.call_api("GET", f"/v1/groups?name={name}")
            names = [member["name"] for member in members] if status == 200 else []
            if is_creator and progress > REMOVAL_TIME and group["removed"] in names:
                names.remove(group["removed"])
                self._daemon.call_api("PUT", "/v1/groups", {"name": name, "members": names})
            if group["leaver"] == self._name and progress > LEAVE_TIME:
                self._daemon.call_api("POST", "/v1/groups/leave", {"name": name})
            elif is_creator or not is_list:
                self._client.send_with_retries([create_message(name)])


def list_group_state(daemon, groups):
    """Records each roster, and each group message's state for each member."""
    for group in groups:
        daemon.call_api("GET", f"/v1/groups?name={group['name']}")
    for message in daemon.call_api("GET", "/v1/outbox")[1] if groups else []:
        if is_group_name(message["to"]):
            daemon.call_api("GET", f"/v1/messages/recipients?id={message['id']}")
