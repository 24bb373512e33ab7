"""The bridge as RapidPro's External API channel.

The mock follows handlers/external/handler.go of nyaruka/courier, and the duplicate filter of its
backend, which drops a text that repeats the sender's last one within 4 s.
"""

import datetime
import json
import shutil
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

from harness import APPLICATION_PORT, BRIDGE_PORT, SPECIAL_TEXTS
from harness import BridgeTestCase, Node, RecordingServer, open_url, wait_until

DUPLICATE_WINDOW_SECONDS = 4
REQUEST_TIMEOUT_SECONDS = 30


class MockCourier:
    def __init__(self):
        self.messages, self.requests, self.statuses, self.last_by_sender = [], [], [], {}
        self.fault = lambda text: None
        self.status_fault = lambda id, action: None
        self.daemon_response = None

    def handle_request(self, path, query, headers, body):
        if path.startswith("/v1/"):
            return self.daemon_response if path == "/v1/messages" else (503, "{}")
        is_form = headers.get("Content-Type") == "application/x-www-form-urlencoded"
        form = dict(reversed(urllib.parse.parse_qsl(f"{body}&{query}" if is_form else query)))
        action = path.removeprefix("/c/ex/CHANNEL/")
        if action in ("delivered", "failed") and form.get("id", "").isdigit():
            if fault := self.status_fault(int(form["id"]), action):
                return fault
            self.statuses.append((int(form["id"]), action))
            return 200, json.dumps({"message": "Status Update Accepted"})
        if action != "receive" or not form.get("from") or "X-Injected" in headers:
            return 400, json.dumps({"message": "Error"})
        datetime.datetime.strptime(form["date"], "%Y-%m-%dT%H:%M:%S%z")
        sender, text = form["from"], form.get("text", "")
        self.requests.append((headers["Idempotency-Key"], text))
        if fault := self.fault(text):
            return fault if isinstance(fault, tuple) else None
        last_text, last_seconds = self.last_by_sender.get(sender, (None, 0))
        if text != last_text or time.monotonic() - last_seconds > DUPLICATE_WINDOW_SECONDS:
            self.messages.append((sender, text))
            self.last_by_sender[sender] = (text, time.monotonic())
        return 200, json.dumps({"message": "Message Accepted", "data": [{"type": "msg", "msg_uuid": "0199df0f"}]})


class RapidProTestCase(BridgeTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.courier = MockCourier()
        cls.server = cls.start_service(RecordingServer(cls.courier.handle_request))
        cls.start_bridge("rapidpro", {"https://rapidpro.example": f"http://127.0.0.1:{APPLICATION_PORT}"})

    def setUp(self):
        self.courier.messages.clear()
        self.courier.requests.clear()
        self.courier.fault = lambda text: None
        self.courier.status_fault = lambda id, action: None

    def send_message(self, id, text, secret=None, **fields):
        """Posts RapidPro's default body, and returns the status code and the JSON response."""
        to = fields.pop("to", self.address)
        form = {"id": id, "text": text, "to": to, "to_no_plus": to, "from": "office", "channel": "CHANNEL"}
        request = urllib.request.Request(
            f"http://127.0.0.1:{BRIDGE_PORT}/send",
            urllib.parse.urlencode({**form, **fields}).encode(),
            {"Authorization": f"Bearer {secret or self.secret}"},
        )
        try:
            response = open_url(request)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.load(response)

    def wait_for_courier(self, texts):
        wait_until("the courier", lambda: len(self.courier.messages) >= len(texts))
        self.assertEqual(self.courier.messages, [(self.address, text) for text in texts])

    def wait_for_cursor(self):
        last_number = max((each["sequence_number"] for each in self.office.call_api("inbox")), default=0)
        wait_until("the cursor", lambda: [each["sequence_number"] for each in self.office.call_api("cursors")] == [last_number])


class ForwardingTest(RapidProTestCase):
    def test_staff_id_is_the_address_in_both_directions(self):
        self.office.call_api("staff", {"rows": [{"id": "017", "name": "Ram", "village": "Ford"}]}, "PUT")
        phone = self.start_service(Node(self.root / "phone", 23103, "--peer=127.0.0.1:23101"))
        [card] = [worker["card"] for worker in self.office.call_api("staff") if worker["id"] == "017"]
        phone.call_api("contacts", {"name": "Office", "uri": card})
        phone.call_api("messages", {"to": "Office", "text": "SOS", "alarm": True})
        wait_until("the courier", lambda: self.courier.messages == [("017", "ALARM - SOS")])
        self.assertEqual(self.send_message(50, "coming", to="017")[0], 200)
        wait_until("the reply", lambda: phone.list_texts() == ["coming"])

    def test_number_that_matches_a_name_and_a_padded_staff_id_is_rejected(self):
        rows = [{"id": "007", "name": "Sita", "village": "Ford"}, {"id": "8", "name": "7", "village": "Ford"}]
        self.office.call_api("staff", {"rows": rows}, "PUT")
        status, response = self.send_message(51, "for Sita", to="7")
        self.assertEqual((status, response["result"]), (400, "rejected"))
        self.assertIn("'007'", response["error"])
        self.assertEqual(self.send_message(52, "for nobody", to="70")[1]["code"], "unknown_contact")

    def test_reply_to_a_departed_worker_reaches_no_list_of_that_name(self):
        rows = [{"id": "12", "name": "Sita", "village": "Ford"}, {"id": "13", "name": "Ram", "village": "Ford", "lists": ["12"]}]
        self.office.call_api("staff", {"rows": rows}, "PUT")
        self.assertEqual(self.send_message(53, "for Sita", to="012")[0], 200)
        self.office.call_api("staff/remove", {"ids": ["12"]}, "POST")
        self.assertEqual(self.send_message(54, "for Sita", to="12")[1]["code"], "unknown_contact")

    def test_backlog_arrives_in_order_after_an_outage(self):
        self.server.kill()
        texts = [*SPECIAL_TEXTS, "yes", "yes"]
        for text in texts:
            self.send_reports([text])
        self.office.kill()
        self.office.start()
        self.server.start()
        self.wait_for_courier(texts)
        wait_until("the read marks", lambda: self.office.call_api("unread")["unread_count"] == 0)

    def test_kill_before_the_response_repeats_the_same_id(self):
        self.courier.fault = lambda text: self.bridge.kill() or "hang up"
        (id,) = self.send_reports(["interrupted"])
        wait_until("the kill", lambda: self.bridge.child is None)
        self.courier.fault = lambda text: None
        self.bridge.start()
        self.wait_for_courier(["interrupted"])
        self.assertEqual(self.courier.requests, [(id, "interrupted")] * 2)

    def test_rejected_message_delays_no_other_and_is_retried(self):
        self.courier.fault = lambda text: (400, "Error") if text == "poison" else None
        self.send_reports(["poison"])
        self.send_reports(["later"])
        self.wait_for_courier(["later"])
        last_number = self.office.call_api("inbox?limit=1")[0]["sequence_number"]
        wait_until("the cursor", lambda: self.office.call_api("cursors")[0]["sequence_number"] == last_number)
        self.assertEqual(self.office.call_api("unread")["unread_count"], 1)
        self.bridge.kill()
        self.courier.fault = lambda text: None
        self.bridge.start()
        self.wait_for_courier(["later", "poison"])

    def test_dropped_message_is_retried_without_the_state_directory(self):
        dropped = (200, json.dumps({"message": "Message Accepted", "data": []}))
        self.courier.fault = lambda text: dropped if text == "dropped" else None
        self.send_reports(["dropped"])
        self.send_reports(["stored"])
        self.wait_for_courier(["stored"])
        self.wait_for_cursor()
        self.bridge.kill()
        shutil.rmtree(self.root / "rapidpro.state/rejected")
        self.courier.fault = lambda text: None
        self.bridge.start()
        self.wait_for_courier(["stored", "dropped"])
        wait_until("the release", lambda: self.office.call_api("holds?name=rapidpro") == [])

    def test_alarm_and_later_message_overtake_a_forbidden_text(self):
        self.courier.fault = lambda text: (403, "Forbidden") if text == "select" else None
        (id,) = self.send_reports(["select"])
        self.send_reports(["ordinary"])
        alarm_text = self.send_alarm("injured")
        wait_until("both messages", lambda: len(self.courier.messages) == 2)
        self.wait_for_cursor()
        self.assertCountEqual([text for _, text in self.courier.messages], [alarm_text, "ordinary"])
        self.assertEqual(len(self.office.call_api("holds?name=rapidpro")), 1)
        self.office.call_api(f"messages?id={id}", method="DELETE")

    def test_alarm_overtakes_the_backlog_once(self):
        self.bridge.kill()
        self.send_reports(["backlog"])
        alarm_text = self.send_alarm("first")
        self.bridge.start()
        self.wait_for_cursor()
        self.wait_for_courier([alarm_text, "backlog"])
        self.assertEqual(len(self.courier.requests), 2)

    def test_alarm_is_not_repeated_if_the_state_directory_takes_no_file(self):
        self.wait_for_cursor()
        directory = self.root / "rapidpro.state/accepted"
        shutil.rmtree(directory)
        self.addCleanup(directory.mkdir)
        alarm_text = self.send_alarm("full disk")
        self.wait_for_cursor()
        self.assertEqual([text for _, text in self.courier.requests], [alarm_text])

    def test_cursor_that_is_set_during_a_request_is_followed(self):
        self.wait_for_cursor()
        self.send_reports(["again"])
        self.wait_for_cursor()
        number = self.office.call_api("inbox?limit=1")[0]["sequence_number"]

        def move_cursor(text):
            self.courier.fault = lambda text: None
            self.office.call_api("cursors", {"name": "rapidpro", "sequence_number": number - 1}, "PUT")

        self.courier.fault = move_cursor
        self.send_reports(["in progress"])
        wait_until("the repeat", lambda: [text for _, text in self.courier.requests].count("again") == 2)
        self.wait_for_cursor()


class RecoveryTest(RapidProTestCase):
    def test_accepted_number_of_another_node_skips_no_message(self):
        self.wait_for_cursor()
        self.bridge.kill()
        self.send_reports(["reused number"])
        number = self.office.call_api("inbox?limit=1")[0]["sequence_number"]
        (self.root / f"rapidpro.state/accepted/{number:016}").write_text("0123456789abcdef")
        self.bridge.start()
        self.wait_for_cursor()
        self.assertEqual(self.courier.messages, [(self.address, "reused number")])

    def test_outage_after_an_accepted_alarm_holds_nothing(self):
        self.wait_for_cursor()
        self.bridge.kill()
        self.send_reports(["before the alarm"])
        alarm_text = self.send_alarm("accepted")
        # The fifth failure is over 5 s after the first, so a probe is due.
        self.courier.fault = lambda text: (503, "") if text != alarm_text else None
        self.bridge.start()
        wait_until("the failures", lambda: len(self.courier.requests) >= 6)
        time.sleep(0.5)
        self.assertEqual(self.office.call_api("holds?name=rapidpro"), [])
        self.courier.fault = lambda text: None
        self.wait_for_courier([alarm_text, "before the alarm"])

    def test_outage_that_ends_during_a_slow_failure_keeps_the_order(self):
        self.wait_for_cursor()
        self.bridge.kill()
        texts = ["slow 0", "slow 1", "slow 2"]
        for text in texts:
            self.send_reports([text])
        failed_texts = []

        def fail_slowly(text):
            # The third request for the first text is the first during which a probe is due.
            if failed_texts.count(texts[0]) < 3:
                time.sleep(4)
                failed_texts.append(text)
                return 504, ""

        self.courier.fault = fail_slowly
        self.bridge.start()
        self.wait_for_courier(texts)

    def test_slow_success_after_fast_failures_keeps_the_order(self):
        self.wait_for_cursor()
        self.bridge.kill()
        texts = ["first", "second", "third"]
        for text in texts:
            self.send_reports([text])
        requested_texts = []

        def fail_and_then_delay(text):
            # The outage ends at the fifth request for the first text, during which a probe is due.
            requested_texts.append(text)
            if requested_texts.count(texts[0]) < 5:
                return 503, ""
            if text == texts[0]:
                time.sleep(2)

        self.courier.fault = fail_and_then_delay
        self.bridge.start()
        self.wait_for_courier(texts)

    def test_held_alarm_precedes_held_messages_after_a_restart(self):
        self.courier.fault = lambda text: (500, "")
        self.send_reports(["held"])
        alarm_text = self.send_alarm("held alarm")
        self.wait_for_cursor()
        self.bridge.kill()
        self.courier.fault = lambda text: None
        self.bridge.start()
        self.wait_for_courier([alarm_text, "held"])
        wait_until("the release", lambda: self.office.call_api("holds?name=rapidpro") == [])

    def test_hold_survives_a_cursor_that_is_set_back_and_forward(self):
        self.courier.fault = lambda text: (400, "")
        self.send_reports(["kept"])
        self.wait_for_cursor()
        number = self.office.call_api("inbox?limit=1")[0]["sequence_number"]
        self.bridge.kill()
        self.office.call_api("cursors", {"name": "rapidpro", "sequence_number": number - 1}, "PUT")
        self.courier.requests.clear()
        self.courier.fault = lambda text: (503, "")
        self.bridge.start()
        wait_until("the request", lambda: self.courier.requests)
        self.bridge.kill()
        self.office.call_api("cursors", {"name": "rapidpro", "sequence_number": number}, "PUT")
        self.courier.fault = lambda text: None
        self.bridge.start()
        self.wait_for_courier(["kept"])
        wait_until("the release", lambda: self.office.call_api("holds?name=rapidpro") == [])


class SendingTest(RapidProTestCase):
    def test_repeated_send_is_stored_once_and_reported(self):
        first = [self.send_message(index + 1, text) for index, text in enumerate(SPECIAL_TEXTS)]
        repeated = [self.send_message(index + 1, text) for index, text in enumerate(SPECIAL_TEXTS)]
        self.assertEqual(repeated, first)
        self.wait_for_worker(SPECIAL_TEXTS)
        wait_until("the reports", lambda: {(1, "delivered"), (4, "delivered")} <= set(self.courier.statuses))

    def test_send_is_stored_while_the_daemon_is_down_and_reported_after_a_kill(self):
        self.office.kill()
        self.assertEqual(self.send_message(20, "no daemon")[0], 200)
        self.bridge.kill()
        self.office.start()
        self.wait_for_worker(["no daemon"])
        self.bridge.start()
        wait_until("the report", lambda: (20, "delivered") in self.courier.statuses)

    def test_expired_message_is_reported_as_failed(self):
        self.worker.kill()
        self.addCleanup(self.worker.start)
        self.assertEqual(self.send_message(30, "too late", ttl_seconds=1)[0], 200)
        wait_until("the report", lambda: (30, "failed") in self.courier.statuses)

    def test_resend_of_a_failed_message_is_delivered_and_reported(self):
        def resend(id, action):
            # The resend precedes the response to the report.
            if (id, action) == (32, "failed"):
                self.send_message(32, "resent")

        self.courier.status_fault = resend
        self.worker.kill()
        self.send_message(32, "resent", ttl_seconds=1)
        wait_until("the failure", lambda: (32, "failed") in self.courier.statuses)
        self.worker.start()
        wait_until("the delivery", lambda: (32, "delivered") in self.courier.statuses)
        self.assertEqual(self.worker.list_texts().count("resent"), 1)

    def test_failing_report_blocks_no_other_and_keeps_its_outcome(self):
        failed_ids = set()
        self.courier.status_fault = lambda id, action: failed_ids.add(id) or (404, "") if id < 65 and id >= 60 else None
        message_ids = [self.send_message(id, f"report {id}")[1]["message_ids"][0] for id in range(60, 70)]
        wait_until("the other reports", lambda: {(id, "delivered") for id in range(65, 70)} <= set(self.courier.statuses))
        wait_until("the failures", lambda: len(failed_ids) == 5)
        for message_id in message_ids:
            self.office.call_api(f"messages?id={message_id}", method="DELETE")
        self.courier.status_fault = lambda id, action: None
        wait_until("the reports", lambda: {(id, "delivered") for id in range(60, 65)} <= set(self.courier.statuses))

    def test_long_texts_with_one_id_share_no_part(self):
        start = "shared " * 32
        responses = [self.send_message(70, start + end)[1] for end in ("on Monday", "on Tuesday", "on Monday")]
        self.assertEqual(len({id for response in responses for id in response["message_ids"]}), 4)
        self.assertEqual(responses[0], responses[2])

    def test_repeat_finds_the_parts_that_were_stored_one_by_one(self):
        # Release 0.5.0 cut after the hyphen, and made one request for each part.
        parts = ["x" * 220 + " long-", "hyphenated end"]
        key = "bridge\nrapidpro\n71\n"
        expected_ids = [
            self.office.call_api("messages", {"to": "Sita", "text": text, "idempotency_key": f"{key}{index}"})["id"]
            for index, text in enumerate(parts)
        ]
        self.assertEqual(self.send_message(71, "".join(parts))[1]["message_ids"], expected_ids)
        other_ids = self.send_message(71, "".join(parts) + "ing")[1]["message_ids"]
        self.assertEqual(len({*expected_ids, *other_ids}), 4)

    def test_repeat_of_a_cancelled_message_is_rejected(self):
        self.office.call_api("invitations", {"name": "Absent"})
        (id,) = self.send_message(72, "withdrawn", to="Absent")[1]["message_ids"]
        self.office.call_api("messages/cancel", {"id": id})
        status, response = self.send_message(72, "withdrawn", to="Absent")
        self.assertEqual((status, response["result"], response.get("code")), (409, "rejected", "message_cancelled"))
        self.assertEqual([each["state"] for each in self.office.call_api("outbox?contact=Absent")], ["cancelled"])

    def test_daemon_that_lacks_a_parameter_gives_retry(self):
        address_path = self.office.directory / "api-address"
        self.addCleanup(address_path.write_text, address_path.read_text())
        error = json.dumps({"code": "malformed", "error": "unknown parameter 'texts'; expected [text]"})
        self.addCleanup(setattr, self.courier, "daemon_response", None)
        self.courier.daemon_response = (400, error)
        address_path.write_text(address_path.read_text().replace(str(self.office.port), str(APPLICATION_PORT)))
        status, response = self.send_message(73, "during the upgrade")
        self.assertEqual((status, response["result"], response["code"]), (503, "retry", "daemon_outdated"))

    def test_report_without_a_response_delays_no_other(self):
        response_allowed, pending_ids = threading.Event(), []
        self.addCleanup(response_allowed.set)
        self.courier.status_fault = lambda id, action: id == 74 and (pending_ids.append(id) or not response_allowed.wait())
        self.send_message(74, "no response")
        wait_until("the request", lambda: pending_ids)
        start_time = time.monotonic()
        self.send_message(75, "prompt")
        wait_until("the report", lambda: (75, "delivered") in self.courier.statuses)
        self.assertLess(time.monotonic() - start_time, REQUEST_TIMEOUT_SECONDS - 5)

    def test_charset_does_not_apply_to_json(self):
        body = json.dumps({"to": self.address, "text": "café", "charset": "ISO-8859-1"}).encode()
        headers = {"Authorization": f"Bearer {self.secret}", "Content-Type": "application/json"}
        open_url(urllib.request.Request(f"http://127.0.0.1:{BRIDGE_PORT}/send", body, headers)).close()
        self.wait_for_worker(["café"])

    def test_message_that_has_left_the_outbox_is_reported_as_failed(self):
        self.worker.kill()
        self.addCleanup(self.worker.start)
        (id,) = self.send_message(31, "deleted")[1]["message_ids"]
        self.office.call_api(f"messages?id={id}", method="DELETE")
        wait_until("the report", lambda: (31, "failed") in self.courier.statuses)

    def test_bad_requests_store_nothing(self):
        outbox = self.office.list_texts("outbox")
        cases = [
            (401, "retry", dict(text="a", secret="0" * 32)),
            (409, "rejected", dict(text="a", to="Nobody")),
            (409, "rejected", dict(text=" ")),
            (400, "rejected", dict(text=b"\xff")),
            (400, "rejected", dict(text="a", ttl_seconds="soon")),
            (413, "rejected", dict(text="word " * 500)),
            (413, "rejected", dict(text="a", padding="x" * 40_000)),
        ]
        for expected_status, expected_result, fields in cases:
            status, response = self.send_message(40, **fields)
            self.assertEqual((status, response["result"]), (expected_status, expected_result), response)
        self.assertEqual(self.office.list_texts("outbox"), outbox)
