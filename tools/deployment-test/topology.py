"""The nodes, contacts, groups and staff sheets of the tested deployment."""

VILLAGE_LONGITUDES = {"North": 0.0, "Middle": 0.3, "South": 0.6}
RELAYS_CSV = """name,latitude,longitude,workers,adjoining
North,0,0.0,150,Middle (3)
Middle,0,0.3,150,South (3)
South,0,0.6,150,
"""

# Name, role and village of each node that exists under the previous release.
INITIAL_NODES = [
    ("gateway-1", "gateway", "North"),
    ("gateway-2", "gateway", "South"),
    ("gateway-3", "gateway", "South"),
    ("relay-1", "relay", "North"),
    ("relay-2", "relay", "South"),
    ("office-1", "office", "North"),
    ("office-2", "office", "South"),
    ("phone-1", "phone", "North"),
    ("phone-2", "phone", "South"),
    *((f"worker-{number}", "worker", "North") for number in (1, 2, 4, 8)),
    *((f"worker-{number}", "worker", "South") for number in (3, 5, 6, 7)),
]
HUB_NAMES = ["hub-1", "hub-2"]

INVITED_PAIRS = [
    ("phone-1", "phone-2"),
    ("phone-1", "worker-2"),
    ("phone-1", "worker-7"),
    ("phone-2", "worker-6"),
    ("worker-1", "worker-3"),
    ("worker-2", "worker-6"),
    ("worker-6", "worker-7"),
    ("office-1", "worker-1"),
]
# The creator comes first. A name that starts with "list-" is an announcement list.
INVITED_GROUPS = {
    "team-invited": ["phone-1", "phone-2", "worker-2", "worker-7"],
    "list-invited": ["phone-2", "phone-1", "worker-6"],
}

# Each office has one team and one list, with its number. The first worker supervises the others.
STAFF = {
    "office-1": [f"worker-{number}" for number in (1, 2, 3, 4, 5)],
    "office-2": [f"worker-{number}" for number in (6, 7, 8)],
    "office-3": [f"worker-{number}" for number in (6, 7, 8)],
}
BRIDGED_OFFICE = "office-1"
DEPARTING_WORKER = "worker-4"
REPLACED_WORKER = "worker-5"
REPLACEMENT_PHONE = "worker-5-new"
LOST_OFFICE = "office-2"
REPLACEMENT_OFFICE = "office-3"
REVOKED_GATEWAY = "gateway-3"


def get_staff_id(worker_name):
    return "s" + worker_name.removeprefix("worker-")


def get_group_names(office_name):
    """Returns the names of the office's team and list."""
    number = office_name.removeprefix("office-")
    return f"team-{number}", f"list-{number}"


def list_groups():
    """Returns the members of each group by its name, with the creator of a list."""
    groups = dict(INVITED_GROUPS)
    for office_name, workers in STAFF.items():
        team_name, list_name = get_group_names(office_name)
        groups |= {team_name: workers, list_name: [office_name, *workers]}
    return groups
