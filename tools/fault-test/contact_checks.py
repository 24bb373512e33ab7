"""Contacts survive every fault, keep one safety number, and are connected in the end."""

import collections


def check_contacts(histories, report):
    safety_numbers = collections.defaultdict(set)
    for history in histories.values():
        expected_names = set(history.get_set_up()["contacts"])
        optional_names = set()
        for group in history.get_set_up()["groups"]:
            is_team = group["name"].startswith("team-")
            optional_names.update([group["name"]], group["members"] if is_team else [])
        listings = history.list_successful_calls("/v1/contacts")
        # Earlier calls on this path accept the invitations.
        listings = [call for call in listings if call.start > history.get_set_up()["time"]]
        for listing in listings:
            invited_names = {one["name"] for one in listing.response if one["state"] == "invited"}
            # Until an invitation is answered, nothing shows that a team's member is its holder.
            aliases = {f"{name}-2": name for name in invited_names & optional_names}
            names = {aliases.get(each["name"], each["name"]) for each in listing.response}
            if not expected_names <= names <= expected_names | optional_names:
                report.add_violation("contact", f"{history.name} lists {names} at {listing.start}")
            for contact in listing.response:
                if contact["safety_number"]:
                    pair = frozenset((history.name, aliases.get(contact["name"], contact["name"])))
                    safety_numbers[pair].add(contact["safety_number"])
            if any(one["state"] == "connecting" for one in listing.response):
                # Before the calm phase, contacts never meet and may have no carrier in common.
                seconds = round(listing.start - history.get_set_up()["calm_time"])
                figure = "max_connecting_seconds_in_calm_phase"
                report.figures[figure] = max(report.figures[figure], seconds)
        for contact in listings[-1].response:
            if contact["name"] in expected_names and contact["state"] != "established":
                report.add_violation("contact", f"{history.name} ends with {contact}")
    for pair, numbers in safety_numbers.items():
        if len(numbers) > 1:
            report.add_violation("contact", f"{sorted(pair)} have the safety numbers {numbers}")
