"""Each check passes a correct record, and fails on a planted violation."""

import datetime
import json
import tempfile
import unittest
from pathlib import Path

from checker import check_records

END_TIME = 1000
TEXT = "0123456789abcdef hello"
GIVER_LOG = "open\ncount e 16\ncommit\ncount e 8\nstep SUBTRACT h 8\ncommit\n"
PROVISIONAL_LOG = "open\ncount e 4\nstep PROVISIONAL_ADD h 8\n"
RECEIVER_LOG = PROVISIONAL_LOG + "commit\ncount e 9\nstep FINAL_ADD h 8\ncommit\n"
CUSTODY_LOG = (
    "open\ncount e 1\ncommit\ncount e 0\nstep SUBTRACT h 1\n"
    "count e 0\nremoved HANDED_OVER e 0\ncommit\n"
)
WITHDRAWAL_LOG = "open\ncount e 4\ncommit\ncount e 0\nremoved WITHDRAWN e 0\n"
ZERO_ADJUSTMENT_LOG = (
    "open\ncount e 1\nstep PROVISIONAL_ADD h 1\ncommit\n"
    "count e 0\nstep FINAL_ADD h 1\ncount e 0\nremoved ADJUSTED_TO_ZERO e 0\ncommit\n"
)


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat()


class FakeNode:
    def __init__(self, contact_name):
        self.events = []
        self.audit_logs = {}
        self.daemon_log = ""
        self.status = {"damaged_region_count": 0, "links": {}}
        self.final_listings = {"inbox": [], "outbox": [], "status": self.status}
        self.contact = {"name": contact_name, "state": "established", "safety_number": "1"}
        self.contact["restored"] = None
        self.final_listings["contacts"] = [self.contact]
        self.add_event(
            0, "set_up", capacity_bytes=99, node_count=2, calm_time=9, end_time=END_TIME,
            contacts=[contact_name], clock_offset_seconds=0, groups=[], home_zone=0,
            separation_time=0,
        )  # fmt: skip

    def set_clock_offset(self, seconds):
        self.events[0]["clock_offset_seconds"] = seconds

    def add_event(self, time, kind, **fields):
        self.events.append({"sequence": len(self.events), "time": time, "kind": kind, **fields})
        return len(self.events) - 1

    def add_call(self, time, resource, response, request=None, status=200, method=""):
        path = f"/v1/{resource}"
        sequence = self.add_event(time, "request", method=method, path=path, body=request)
        self.add_event(time + 0.1, "response", request=sequence, status=status, body=response)

    def add_audit_logs(self, *texts):
        for text in texts:
            self.audit_logs[self.add_event(1, "start")] = "version 2\n" + text

    def add_restore(self, snapshot_time, restore_time, *audit_logs):
        self.add_event(snapshot_time, "kill", was_ready=True)
        self.add_event(snapshot_time, "snapshot")
        self.add_event(restore_time, "restore_begin")
        self.add_audit_logs(*audit_logs)
        self.add_event(restore_time + 1, "ready")

    def write_record(self, directory):
        for resource, response in self.final_listings.items():
            self.add_call(END_TIME + 1, resource, response)
        self.add_event(END_TIME + 2, "finish")
        directory.mkdir()
        (directory / "record.jsonl").write_text("".join(json.dumps(e) + "\n" for e in self.events))
        (directory / "daemon.log").write_text(self.daemon_log)
        for sequence, text in self.audit_logs.items():
            (directory / f"audit-{sequence}.log").write_text(text)


class CheckerTestCase(unittest.TestCase):
    def setUp(self):
        self.alice, self.bob = FakeNode("bob"), FakeNode("alice")

    def assert_violations(self, *expected_checks, requirements=None):
        with tempfile.TemporaryDirectory() as directory:
            self.alice.write_record(Path(directory, "alice"))
            self.bob.write_record(Path(directory, "bob"))
            violations = check_records(Path(directory), requirements or {}).violations
        self.assertEqual({check for check, _ in violations}, set(expected_checks), violations)


class MessageTest(CheckerTestCase):
    def send_message(self, ttl_seconds=5000, status=200):
        """Alice sends at time 10, and keeps the message in her outbox."""
        request = {"to": "bob", "text": TEXT, "ttl_seconds": ttl_seconds}
        request["idempotency_key"] = TEXT[:16]
        self.alice.add_call(10, "messages", {"id": "1"}, request, status)
        created = 10 + self.alice.events[0]["clock_offset_seconds"]
        entry = {"id": "1", "text": TEXT, "created": format_time(created)}
        entry["expires"] = format_time(created + ttl_seconds)
        self.sent = {**entry, "to": "bob", "state": "sent", "can_resend": False}
        self.received = {**entry, "from": "alice", "delivered": format_time(20)}
        self.received.update(sequence_number=5, possible_duplicate=False)
        self.alice.final_listings["outbox"] = [self.sent]

    def deliver_message(self, receive_time=30, includes_marked=False):
        self.bob.final_listings["inbox"] = [self.received]
        request = {"include_possible_duplicates": includes_marked}
        self.bob.add_call(receive_time, "receive", [self.received], request)
        self.sent["state"] = "delivered"

    def test_delivery_with_receipt_passes(self):
        self.send_message()
        self.deliver_message()
        self.assert_violations()

    def test_delivery_without_receipt_fails(self):
        self.send_message()
        self.deliver_message()
        self.sent["state"] = "sent"
        self.assert_violations("missing_receipt")

    def test_expiry_is_set_by_clock_of_sender(self):
        self.alice.set_clock_offset(20)
        self.send_message(ttl_seconds=15)
        self.deliver_message(receive_time=44)
        self.assert_violations()

    def test_handout_after_expiry_by_clock_of_recipient_fails(self):
        self.bob.set_clock_offset(5)
        self.send_message(ttl_seconds=15)
        self.deliver_message(receive_time=21)
        self.assert_violations("late")

    def test_refusal_fails_even_after_restore(self):
        self.send_message()
        self.bob.add_restore(1, 15)
        self.sent["state"] = "refused"
        self.assert_violations("false_refusal")

    def deliver_marked_message(self, notice_time, includes_marked=True):
        self.bob.add_restore(1, 2)
        self.alice.contact["restored"] = format_time(notice_time)
        self.send_message()
        self.received["possible_duplicate"] = True
        self.deliver_message(includes_marked=includes_marked)

    def test_mark_on_send_before_notice_of_restore_passes(self):
        self.deliver_marked_message(notice_time=12)
        self.assert_violations()

    def test_mark_on_send_after_notice_of_restore_fails(self):
        self.deliver_marked_message(notice_time=8)
        self.assert_violations("false_mark")

    def test_handout_of_marked_message_without_request_fails(self):
        self.deliver_marked_message(notice_time=12, includes_marked=False)
        self.assert_violations("duplicate")

    def test_mark_without_restore_fails(self):
        self.send_message()
        self.received["possible_duplicate"] = True
        self.deliver_message(includes_marked=True)
        self.assert_violations("false_mark")

    def deliver_again_with_mark(self, snapshot_time):
        self.send_message()
        self.deliver_message()
        self.bob.add_restore(snapshot_time, 40)
        self.received = {**self.received, "delivered": format_time(50), "possible_duplicate": True}
        self.deliver_message(receive_time=60, includes_marked=True)

    def test_marked_repeat_of_lost_message_passes(self):
        self.deliver_again_with_mark(snapshot_time=15)
        self.assert_violations()

    def test_marked_repeat_of_message_in_snapshot_fails(self):
        self.deliver_again_with_mark(snapshot_time=35)
        self.assert_violations("duplicate")

    def restore_unconfirmed_message(self, earlier_state):
        self.send_message()
        self.alice.add_call(11, "outbox", [{**self.sent, "state": earlier_state}])
        self.alice.add_restore(12, 15)
        self.sent.update(state="unconfirmed", can_resend=True)

    def test_message_that_was_queued_in_snapshot_may_await_resend(self):
        self.restore_unconfirmed_message("queued")
        self.assert_violations()

    def test_message_that_had_left_before_snapshot_must_arrive(self):
        self.restore_unconfirmed_message("sent")
        self.assert_violations("outbox_loss", "undelivered")

    def test_unreported_loss_by_restore_of_recipient_fails(self):
        self.send_message()
        self.bob.add_restore(1, 15)
        self.assert_violations("undelivered")

    def test_expiry_without_delivery_passes(self):
        self.send_message(ttl_seconds=5)
        self.assert_violations()

    def test_undelivered_message_fails(self):
        self.send_message()
        self.assert_violations("undelivered")

    def test_absence_from_outbox_before_delivery_fails(self):
        self.send_message()
        self.alice.add_call(15, "outbox", [])
        self.deliver_message()
        self.assert_violations("outbox_loss")

    def test_restore_exempts_send_after_snapshot(self):
        self.send_message()
        self.alice.final_listings["outbox"] = []
        self.alice.add_restore(5, 15)
        self.assert_violations()

    def test_restore_does_not_exempt_send_before_snapshot(self):
        self.send_message()
        self.alice.final_listings["outbox"] = []
        self.alice.add_restore(12, 15)
        self.assert_violations("outbox_loss", "undelivered")

    def test_restore_of_recipient_does_not_exempt_later_send(self):
        self.bob.add_restore(1, 2)
        self.send_message()
        self.assert_violations("undelivered")

    def test_second_handout_fails_even_after_restore(self):
        self.send_message()
        self.deliver_message()
        self.bob.add_restore(15, 40)
        self.deliver_message(receive_time=50)
        self.assert_violations("duplicate")

    def test_second_delivery_fails_even_after_restore_with_clock_of_sender_ahead(self):
        self.alice.set_clock_offset(35)
        self.send_message()
        self.bob.add_call(25, "inbox", [self.received])
        self.bob.add_restore(15, 40)
        self.received = {**self.received, "delivered": format_time(50), "sequence_number": 6}
        self.deliver_message(receive_time=60)
        self.assert_violations("duplicate")

    def deliver_two_messages(self, second_sequence_number):
        """Returns the inbox entries of a message sent at time 10, and of one sent at time 12."""
        self.send_message()
        self.deliver_message()
        text = TEXT[::-1]
        request = {"to": "bob", "text": text, "ttl_seconds": 5000, "idempotency_key": text[:16]}
        self.alice.add_call(12, "messages", {"id": "2"}, request)
        fields = {"id": "2", "text": text, "created": format_time(12), "expires": format_time(5012)}
        second = {**self.received, **fields, "delivered": format_time(40)}
        second["sequence_number"] = second_sequence_number
        self.bob.add_call(35, "inbox", [self.received])
        self.bob.add_call(50, "receive", [second])
        self.alice.final_listings["outbox"].append({**self.sent, **fields})
        return [self.received, second]

    def test_inbox_in_order_of_writing_passes(self):
        self.bob.final_listings["inbox"] = self.deliver_two_messages(second_sequence_number=6)
        self.assert_violations()

    def test_inbox_in_reverse_order_fails(self):
        self.bob.final_listings["inbox"] = self.deliver_two_messages(second_sequence_number=6)[::-1]
        self.assert_violations("order")

    def test_delivery_below_cursor_fails(self):
        self.bob.final_listings["inbox"] = self.deliver_two_messages(second_sequence_number=5)
        self.assert_violations("cursor")

    def test_delivery_within_margin_before_expiry_fails(self):
        self.send_message(ttl_seconds=11)
        self.bob.final_listings["inbox"] = [self.received]
        self.assert_violations("late")

    def test_vaccine_after_delivery_passes(self):
        self.send_message()
        self.deliver_message()
        self.alice.add_audit_logs("sealed e 1\ncommit\nremoved VACCINATED e 21000\n")
        self.assert_violations()

    def test_vaccine_before_delivery_fails(self):
        self.send_message()
        self.deliver_message()
        self.alice.add_audit_logs("sealed e 1\ncommit\nremoved VACCINATED e 19000\n")
        self.assert_violations("false_vaccine")

    def test_vaccine_for_durable_seal_of_interrupted_commit_fails(self):
        self.send_message()
        self.deliver_message()
        removal = "open\nloaded e 1\ncount e 0\nremoved VACCINATED e 19000\ncommit\n"
        self.alice.add_audit_logs("open\nsealed e 1\ncount e 1\n", "", removal)
        self.assert_violations("false_vaccine")

    def test_vaccine_for_reused_address_of_lost_seal_passes(self):
        self.send_message()
        self.deliver_message()
        removal = "open\nloaded e 1\ncount e 0\nremoved VACCINATED e 19000\ncommit\n"
        reuse = "open\ncount e 1\ncommit\n"
        self.alice.add_audit_logs("open\nsealed e 1\ncount e 1\n", reuse, removal)
        self.assert_violations()

    def test_vaccine_before_delivery_of_first_message_of_bundle_fails(self):
        self.send_message()
        self.deliver_message()
        self.alice.add_audit_logs("sealed e 2\nsealed e 1\ncommit\nremoved VACCINATED e 21000\n")
        self.assert_violations("false_vaccine")

    def test_vaccine_for_bundle_whose_second_seal_was_interrupted_passes(self):
        self.send_message()
        self.deliver_message()
        first = "open\nsealed e 1\ncount e 1\ncommit\n"
        second = "count e 0\nremoved WITHDRAWN e 9000\ncount e 1\nsealed e 1\nsealed e 2\n"
        removal = "open\nloaded e 1\ncount e 0\nremoved VACCINATED e 21000\ncommit\n"
        self.alice.add_audit_logs(first + second, removal)
        self.assert_violations()

    def test_handout_within_allowed_lead_passes(self):
        self.alice.set_clock_offset(172_800)
        self.send_message()
        self.deliver_message()
        self.assert_violations()

    def test_handout_beyond_allowed_lead_fails(self):
        self.alice.set_clock_offset(172_830)
        self.send_message()
        self.deliver_message()
        self.assert_violations("early")

    def test_second_id_for_one_key_fails(self):
        self.send_message()
        self.deliver_message()
        self.received["id"] = "2"
        self.assert_violations("duplicate")

    def test_altered_text_fails(self):
        self.send_message()
        self.deliver_message()
        self.received["text"] += "!"
        self.assert_violations("altered", "undelivered", "false_receipt")

    def test_wrong_sender_fails(self):
        self.send_message()
        self.deliver_message()
        self.received["from"] = "carol"
        self.assert_violations("misdirected", "undelivered", "false_receipt")

    def test_wrong_recipient_fails(self):
        self.send_message()
        self.deliver_message()
        self.alice.add_call(40, "receive", [self.received])
        self.assert_violations("misdirected", "inbox_loss")

    def test_handout_after_expiry_fails(self):
        self.send_message(ttl_seconds=15)
        self.deliver_message(receive_time=25.1)
        self.assert_violations("late")

    def test_delivery_after_expiry_fails(self):
        self.send_message(ttl_seconds=5)
        self.bob.final_listings["inbox"] = [self.received]
        self.assert_violations("late")

    def test_extended_expiry_fails(self):
        self.send_message(ttl_seconds=15)
        self.deliver_message()
        self.received["expires"] = format_time(40)
        self.assert_violations("wrong_expiry")

    def test_receipt_before_delivery_fails(self):
        self.send_message()
        self.alice.add_call(15, "outbox", [{**self.sent, "state": "delivered"}])
        self.deliver_message()
        self.assert_violations("false_receipt")

    def test_stored_message_after_refusal_fails(self):
        self.send_message(status=409)
        self.assert_violations("refused_but_stored")

    def convert_send_to_batch(self, result):
        request, response = self.alice.events[-2:]
        request.update(path="/v1/batch", body={"requests": [request["body"]]})
        response["body"] = [result]

    def test_undelivered_message_of_batch_fails(self):
        self.send_message()
        self.convert_send_to_batch({"id": "1"})
        self.assert_violations("undelivered")

    def test_stored_message_after_refusal_in_batch_fails(self):
        self.send_message()
        self.convert_send_to_batch({"error": "the store is full"})
        self.assert_violations("refused_but_stored")

    def test_message_that_leaves_inbox_fails(self):
        self.send_message()
        self.deliver_message()
        self.bob.final_listings["inbox"] = []
        self.assert_violations("inbox_loss")

    def test_message_that_receive_skips_fails(self):
        self.send_message()
        self.bob.final_listings["inbox"] = [self.received]
        self.bob.add_call(30, "receive", [])
        self.sent["state"] = "delivered"
        self.assert_violations("not_handed_out")

    def test_handout_lost_with_response_passes(self):
        self.send_message()
        self.bob.final_listings["inbox"] = [self.received]
        self.bob.add_call(25, "receive", "ConnectionResetError", status=None)
        self.bob.add_call(30, "receive", [])
        self.sent["state"] = "delivered"
        self.assert_violations()


class GroupTest(CheckerTestCase):
    def setUp(self):
        """Alice writes to her team at time 10, and Bob gets the message at time 20."""
        super().setUp()
        self.group = {"name": "team-0", "creator": "alice", "members": ["bob"]}
        self.group.update(leaver=None, removed=None)
        for node, other in ((self.alice, "bob"), (self.bob, "alice")):
            node.events[0]["groups"] = [self.group]
            node.final_listings["groups?name=team-0"] = [{"name": other}]
        request = {"to": "team-0", "text": TEXT, "ttl_seconds": 5000, "idempotency_key": TEXT[:16]}
        self.alice.add_call(10, "messages", {"id": "1"}, request)
        entry = {"id": "1", "text": TEXT, "expires": format_time(5010)}
        self.alice.final_listings["outbox"] = [{**entry, "to": "team-0"}]
        self.recipient = {"name": "bob", "state": "delivered"}
        self.alice.final_listings["messages/recipients?id=1"] = [self.recipient]
        self.received = {**entry, "from": "team-0", "author": "alice", "sequence_number": 5}
        self.received.update(delivered=format_time(20), possible_duplicate=False)
        self.bob.final_listings["inbox"] = [self.received]

    def test_delivery_passes(self):
        self.assert_violations()

    def lose_send_response(self):
        next(each for each in self.alice.events if each["kind"] == "response")["status"] = None

    def test_vaccine_after_delivery_of_unacknowledged_send_passes(self):
        self.lose_send_response()
        self.alice.add_audit_logs("sealed e 1\ncommit\nremoved VACCINATED e 21000\n")
        self.assert_violations()

    def test_vaccine_before_delivery_of_unacknowledged_send_fails(self):
        self.lose_send_response()
        self.alice.add_audit_logs("sealed e 1\ncommit\nremoved VACCINATED e 19000\n")
        self.assert_violations("false_vaccine")

    def test_delivery_under_the_id_of_another_message_fails(self):
        self.received["id"] = "2"
        self.alice.final_listings["outbox"].append({**self.received, "to": "team-0"})
        self.alice.add_audit_logs("sealed e 2\ncommit\nremoved VACCINATED e 21000\n")
        self.assert_violations("duplicate")

    def list_second_contact_of_member(self, first_state):
        first = {**self.alice.contact, "state": first_state, "safety_number": None}
        self.alice.add_call(5, "contacts", [first, {**self.alice.contact, "name": "bob-2"}])

    def test_member_beside_its_unanswered_invitation_passes(self):
        self.list_second_contact_of_member("invited")
        self.assert_violations()

    def test_second_contact_of_connected_member_fails(self):
        self.list_second_contact_of_member("established")
        self.assert_violations("contact")

    def test_team_message_in_private_conversation_fails(self):
        self.received["from"] = "alice"
        self.assert_violations("altered", "false_receipt", "undelivered")

    def test_wrong_author_fails(self):
        self.received["author"] = "carol"
        self.assert_violations("misdirected")

    def test_second_handout_fails(self):
        for time in (30, 40):
            self.bob.add_call(time, "receive", [self.received])
        self.assert_violations("duplicate")

    def test_refusal_without_restore_fails(self):
        self.bob.final_listings["inbox"] = []
        self.recipient["state"] = "refused"
        self.assert_violations("undelivered")

    def lose_message_of_former_member(self, role, membership, state):
        """Bob is the creator, and never gets the message of Alice, whose membership ends."""
        self.group.update({"creator": "bob", "members": ["alice"], role: "alice"})
        team = {"name": "team-0", "safety_number": None, "restored": None}
        team.update(state="established", group={"membership": membership})
        self.alice.final_listings["contacts"].append(team)
        self.bob.final_listings["inbox"] = []
        self.recipient["state"] = state

    def test_refused_message_of_removed_member_passes(self):
        self.lose_message_of_former_member("removed", "removed", "refused")
        self.assert_violations()

    def test_pending_message_of_removed_member_fails(self):
        self.lose_message_of_former_member("removed", "removed", "sent")
        self.assert_violations("undelivered")

    def test_cancelled_message_of_leaver_without_restore_fails(self):
        self.lose_message_of_former_member("leaver", "left", "cancelled")
        self.assert_violations("undelivered")

    def test_message_that_omits_a_member_fails(self):
        self.group.update(creator="bob", members=["alice"])
        self.bob.final_listings["inbox"] = []
        self.alice.final_listings["messages/recipients?id=1"] = []
        self.assert_violations("undelivered")

    def test_missing_outbox_entry_fails(self):
        self.alice.final_listings["outbox"] = []
        self.assert_violations("outbox_loss")

    def test_delivery_to_removed_member_fails(self):
        self.group["removed"] = "bob"
        self.alice.add_call(5, "groups", {}, {"name": "team-0"}, method="PUT")
        self.alice.final_listings["groups?name=team-0"] = []
        self.assert_violations("group_leak")

    def test_delivery_after_leave_fails(self):
        self.bob.add_call(15, "groups/leave", {}, {"name": "team-0"}, method="POST")
        self.assert_violations("group_leak")

    def test_different_rosters_fail(self):
        self.bob.final_listings["groups?name=team-0"].append({"name": "carol"})
        self.assert_violations("roster")


class NetworkTest(CheckerTestCase):
    def setUp(self):
        super().setUp()
        self.alice.add_call(5, "network", {"network_serial_number": 2})
        for node in (self.alice, self.bob):
            node.status.update(network_serial_number=2, enrollment={"state": "enrolled"})

    def test_rotation_that_reaches_every_phone_passes(self):
        self.assert_violations()

    def test_old_network_file_at_end_fails(self):
        self.bob.status["network_serial_number"] = 1
        self.assert_violations("rotation")

    def test_lost_enrollment_fails(self):
        self.bob.status["enrollment"] = {"state": "revoked"}
        self.assert_violations("rotation")

    def test_gateway_above_cap_fails(self):
        self.bob.status["links"] = {"gateway_bytes_today": 10**10}
        self.assert_violations("gateway_cap")


class HandoffTest(CheckerTestCase):
    def test_complete_handoff_passes(self):
        self.alice.add_audit_logs(GIVER_LOG, "open\nloaded e 8\nclose\n")
        self.bob.add_audit_logs(RECEIVER_LOG, "open\nloa", "open\nloaded e 9\nclose\n")
        self.assert_violations()

    def test_interrupted_commit_that_was_kept_passes(self):
        self.alice.add_audit_logs("open\ncount e 16\ncommit\n")
        self.bob.add_audit_logs(PROVISIONAL_LOG, "open\nloaded e 4\nclose\n")
        self.assert_violations()

    def test_subtraction_without_durable_provisional_copies_fails(self):
        self.alice.add_audit_logs(GIVER_LOG)
        self.bob.add_audit_logs(PROVISIONAL_LOG, "open\nclose\n")
        self.assert_violations("handoff_order", "handoff_bound")

    def test_adjustment_above_bound_fails(self):
        self.alice.add_audit_logs(GIVER_LOG)
        self.bob.add_audit_logs(RECEIVER_LOG.replace("e 9", "e 13"))
        self.assert_violations("handoff_bound")

    def test_repeated_step_fails(self):
        self.alice.add_audit_logs(GIVER_LOG)
        self.bob.add_audit_logs(RECEIVER_LOG + "count e 10\nstep FINAL_ADD h 8\ncommit\n")
        self.assert_violations("handoff_order")

    def test_lost_commit_fails(self):
        self.alice.add_audit_logs(GIVER_LOG, "open\nloaded e 16\nclose\n")
        self.bob.add_audit_logs(RECEIVER_LOG)
        self.assert_violations("durability")

    def test_partial_commit_fails(self):
        self.alice.add_audit_logs("open\ncount e 1\ncount f 1\n", "open\nloaded e 1\nclose\n")
        self.assert_violations("durability", "last_copy")

    def test_adjustment_that_removes_last_copy_fails(self):
        self.alice.add_audit_logs(CUSTODY_LOG)
        self.bob.add_audit_logs(ZERO_ADJUSTMENT_LOG)
        self.assert_violations("last_copy")

    def test_adjustment_that_removes_custody_fails_even_after_restore(self):
        self.alice.add_audit_logs(CUSTODY_LOG)
        self.bob.add_audit_logs(ZERO_ADJUSTMENT_LOG + "count e 1\nstep PROVISIONAL_ADD i 1\n")
        self.bob.add_restore(5, 6)
        self.assert_violations("last_copy")

    def test_removal_of_cache_copy_changes_no_count(self):
        self.alice.add_audit_logs("open\ncount e 16\nremoved EVICTED f 0\ncommit\n")
        self.alice.add_audit_logs("open\nloaded e 16\nclose\n")
        self.assert_violations()

    def test_withdrawal_by_carrier_fails(self):
        self.alice.add_audit_logs(GIVER_LOG)
        self.bob.add_audit_logs(RECEIVER_LOG + "count e 0\nremoved WITHDRAWN e 0\ncommit\n")
        self.assert_violations("count")

    def add_capped_handoff(self, cap):
        self.alice.add_audit_logs(GIVER_LOG.replace("e 16", "e 9").replace("e 8", "e 1"))
        steps = f"count e {cap}\nstep CAP h 8\ncapped {cap}\ncommit\n"
        self.bob.add_audit_logs(RECEIVER_LOG.replace("e 9", "e 12") + steps)

    def test_cap_at_first_count_passes(self):
        self.add_capped_handoff(9)
        self.assert_violations()

    def test_cap_below_first_count_fails(self):
        self.add_capped_handoff(8)
        self.assert_violations("count")

    def add_second_cap(self, label_count):
        self.add_capped_handoff(9)
        steps = "count e 14\nstep PROVISIONAL_ADD i 10\ncount e 11\nstep CAP i 10\n"
        self.bob.add_audit_logs(f"open\nloaded e 9\n{steps}capped {label_count}\ncommit\n")

    def test_cap_with_copies_under_second_label_passes(self):
        self.add_second_cap(label_count=9)
        self.assert_violations()

    def test_cap_that_varies_fails(self):
        self.add_second_cap(label_count=11)
        self.assert_violations("count")

    def test_unexplained_count_change_fails(self):
        self.alice.add_audit_logs("open\ncount e 16\ncount e 40\ncommit\n")
        self.assert_violations("count")

    def test_restored_copies_that_stay_fail(self):
        self.alice.add_audit_logs("open\ncount e 16\ncommit\n")
        self.alice.add_restore(5, 6, "open\nloaded e 16\ncommit\n")
        self.assert_violations("restore")

    def test_restore_response_without_restore_fails(self):
        self.alice.add_audit_logs("open\ncount e 16\ncount e 0\nremoved RESTORED e 0\ncommit\n")
        self.assert_violations("restore")

    def test_repeat_of_withdrawn_handshake_passes(self):
        self.alice.add_audit_logs(WITHDRAWAL_LOG + "count e 4\ncommit\n")
        self.assert_violations()

    def test_message_at_used_address_fails(self):
        self.alice.add_audit_logs(WITHDRAWAL_LOG + "sealed e 1\ncount e 4\ncommit\n")
        self.assert_violations("count")


class ContactTest(CheckerTestCase):
    def test_contact_that_is_absent_once_fails(self):
        self.alice.add_call(5, "contacts", [])
        self.assert_violations("contact")

    def test_different_safety_numbers_fail(self):
        self.bob.contact["safety_number"] = "2"
        self.assert_violations("contact")

    def test_unfinished_handshake_fails(self):
        self.bob.contact["state"] = "connecting"
        self.assert_violations("contact")


class DaemonTest(CheckerTestCase):
    def test_message_text_in_log_fails(self):
        self.alice.daemon_log = f"stored {TEXT}\n"
        self.assert_violations("log_leak")

    def test_contact_name_in_log_fails(self):
        self.alice.daemon_log = "met bob\n"
        self.assert_violations("log_leak")

    def test_files_above_cap_fail(self):
        self.alice.add_event(5, "disk_usage", bytes=100)
        self.assert_violations("disk_cap")

    def test_damage_fails(self):
        self.alice.add_call(5, "status", {"damaged_region_count": 1, "links": {}})
        self.assert_violations("damage")

    def test_disk_error_on_healthy_disk_fails(self):
        self.alice.add_call(5, "receive", {}, status=507)
        self.assert_violations("daemon")

    def test_stack_trace_fails(self):
        self.alice.daemon_log = "internal error\n\tat Example.run\n"
        self.assert_violations("daemon")

    def test_missing_final_listing_fails(self):
        del self.bob.final_listings["outbox"]
        self.assert_violations("incomplete")

    def test_too_few_kills_fail(self):
        self.assert_violations("coverage", requirements={"kills": 1})
