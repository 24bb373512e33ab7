"""The bridge as the SMS centre of Debian's Kannel, behind which a recording application runs."""

import time
import urllib.parse
from datetime import datetime, timedelta

from harness import APPLICATION_PORT, SPECIAL_TEXTS, BRIDGE_PORT
from harness import BridgeTestCase, Process, RecordingServer, copy_example, open_url, wait_until

SMSC_PORT = 23015
SENDSMS_PORT = 23013


class KannelTest(BridgeTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.incoming, cls.reports = [], []
        cls.application = cls.start_service(RecordingServer(cls.record_request))
        cls.start_bridge("kannel", {":13015": f":{SMSC_PORT}", ":8080": f":{APPLICATION_PORT}"})
        cls.incoming_status = 200
        for name in ("store", "dlr"):
            (cls.root / name).mkdir()
        replacements = {
            "= 130": "= 230",
            ":47490": f":{BRIDGE_PORT}",
            "/var/spool/kannel": cls.root,
            "BRIDGE_SECRET": cls.secret,
            "sms-resend-freq = 60": "sms-resend-freq = 1",
            "reconnect-delay = 10": "reconnect-delay = 1",
            "http-queue-delay = 60": "http-queue-delay = 1",
        }
        path = copy_example("kannel.conf", cls.root, replacements)
        bulk_path = copy_example("kannel-bulk.conf", cls.root, {":13013": f":{SENDSMS_PORT}", "reconnect-delay = 10": "reconnect-delay = 1"})
        path.write_text(path.read_text() + "\n" + bulk_path.read_text())
        cls.boxes = [
            cls.start_service(Process([f"/usr/sbin/{name}", path], cls.root / f"{name}.log", port))
            for name, port in (("bearerbox", 23001), ("smsbox", SENDSMS_PORT))
        ]

    @classmethod
    def record_request(cls, path, query, headers, body):
        if path == "/incoming" and cls.incoming_status >= 300:
            return cls.incoming_status, ""
        (cls.incoming if path == "/incoming" else cls.reports).append(dict(urllib.parse.parse_qsl(query)))
        return cls.incoming_status if path == "/incoming" else 200, ""

    def send_sms(self, text, **options):
        parameters = {"username": "application", "password": "SENDSMS_PASSWORD", "charset": "UTF-8"}
        query = urllib.parse.urlencode({**parameters, "to": self.address, "text": text, **options})
        with open_url(f"http://127.0.0.1:{SENDSMS_PORT}/cgi-bin/sendsms?{query}") as response:
            self.assertEqual(response.status, 202)

    def request_report(self, label):
        return {"dlr-mask": 19, "dlr-url": f"http://127.0.0.1:{APPLICATION_PORT}/report?label={label}&type=%d"}

    def wait_for_application(self, ids, texts):
        wait_until("the application", lambda: set(ids) <= {message["id"] for message in self.incoming})
        actual = {(each["id"], each["from"], each["text"]) for each in self.incoming if each["text"] in texts}
        self.assertEqual(actual, {(id, self.address, text) for id, text in zip(ids, texts)})
        wait_until("the read marks", lambda: self.office.call_api("unread")["unread_count"] == 0)

    def restart_kannel(self, while_stopped):
        for box in self.boxes:
            box.kill()
        result = while_stopped()
        for box in self.boxes:
            box.start()
        return result

    def restart_bridge(self):
        """Kannel 1.4.5 can panic when its peer dies during a request. Its service would restart it."""
        self.bridge.start()
        if self.boxes[0].child.poll() is not None:
            self.restart_kannel(lambda: None)

    def test_texts_reach_the_application_unchanged(self):
        texts = [*SPECIAL_TEXTS, "x" * 230]
        self.wait_for_application(self.send_reports(texts), texts)

    def test_texts_reach_the_worker_unchanged_in_both_codings(self):
        for coding in (0, 2):
            # With coding 0, Kannel itself replaces each letter outside the GSM alphabet.
            texts = [f"{coding} {text}" for text in (*SPECIAL_TEXTS, "y" * 220) if coding or text.isascii()]
            for text in texts:
                self.send_sms(text, coding=coding)
            self.wait_for_worker(texts)

    def test_long_text_is_cut_by_the_bridge(self):
        text = " ".join(f"long{index}" for index in range(80))
        self.send_sms(text)
        list_parts = lambda: [part for part in self.worker.list_texts() if part.startswith("long")]
        wait_until("all parts", lambda: "".join(list_parts()) == text)
        self.assertEqual(len(list_parts()), 3)

    def test_delivery_and_rejection_are_reported(self):
        self.send_sms("reported", **self.request_report("known"))
        self.send_sms("reported", to="Nobody", **self.request_report("unknown"))
        expected = [{"label": "known", "type": "1"}, {"label": "unknown", "type": "16"}]
        wait_until("both reports", lambda: all(report in self.reports for report in expected))

    def test_reports_wait_while_kannel_is_down(self):
        texts = [f"during outage {index}" for index in range(20)]
        self.wait_for_application(self.restart_kannel(lambda: self.send_reports(texts)), texts)

    def test_reports_survive_a_restart_of_kannel_while_the_application_is_down(self):
        self.application.kill()
        texts = [f"application down {index}" for index in range(5)]
        ids = self.send_reports(texts)
        wait_until("a failed request", lambda: "ConnectException" in self.bridge.log_path.read_text())
        self.restart_kannel(lambda: None)
        self.assertEqual(self.office.call_api("unread")["unread_count"], len(texts))
        self.application.start()
        self.wait_for_application(ids, texts)

    def test_status_503_is_retried_and_204_is_not(self):
        self.addCleanup(setattr, type(self), "incoming_status", 200)
        type(self).incoming_status = 503
        ids = self.send_reports(["no content"])
        wait_until("a failed request", lambda: "HTTP status 503" in self.bridge.log_path.read_text())
        type(self).incoming_status = 204
        self.wait_for_application(ids, ["no content"])
        self.assertEqual([each["id"] for each in self.incoming].count(ids[0]), 1)

    def test_alarm_keeps_its_mark_and_position(self):
        text = self.send_alarm("help")
        wait_until("the alarm", lambda: text in [each["text"] for each in self.incoming])

    def test_validity_bounds_the_ttl(self):
        self.send_sms("five minutes", validity=5)
        self.wait_for_worker(["five minutes"])
        [message] = [each for each in self.office.call_api("outbox") if each["text"] == "five minutes"]
        created, expires = (datetime.strptime(message[name], "%Y-%m-%dT%H:%M:%S%z") for name in ("created", "expires"))
        self.assertLessEqual(expires - created, timedelta(minutes=5))

    def test_bulk_request_survives_a_restart_and_reports_each_recipient(self):
        absent = ["Absent1", "Absent2"]
        for name in absent:
            self.office.call_api("invitations", {"name": name})
        self.bridge.kill()
        text = SPECIAL_TEXTS[-1] + " to all"
        options = {"dlr-mask": 3, "dlr-url": f"http://127.0.0.1:{APPLICATION_PORT}/report?label=bulk&to=%p&type=%d"}
        self.send_sms(text, username="bulk", password="BULK_PASSWORD", coding=2, to=" ".join([*absent, self.address]), **options)
        count_stored = lambda: sum(path.is_file() for path in (self.root / "store").rglob("*"))
        wait_until("one stored copy for each recipient", lambda: count_stored() >= 3)
        self.restart_kannel(self.bridge.start)
        list_recipients = lambda: {each["to"] for each in self.office.call_api("outbox") if each["text"] == text}
        wait_until("the outbox", lambda: list_recipients() == {*absent, "Sita"})
        list_reports = lambda: {(each["to"], each["type"]) for each in self.reports if each["label"] == "bulk"}
        wait_until("the report", list_reports)
        self.assertEqual(list_reports(), {(self.address, "1")})

    def test_report_names_the_right_one_of_several_recipients(self):
        absent = [f"Away{index}" for index in range(8)]
        for name in absent:
            self.office.call_api("invitations", {"name": name})
        self.worker.kill()
        options = {"dlr-mask": 3, "dlr-url": f"http://127.0.0.1:{APPLICATION_PORT}/report?label=several&to=%p"}
        self.send_sms("several", to=" ".join([*absent[:4], self.address, *absent[4:]]), **options)
        wait_until("the outbox", lambda: self.office.list_texts("outbox").count("several") == 9)
        self.worker.start()
        list_reported = lambda: [each["to"] for each in self.reports if each["label"] == "several"]
        wait_until("the report", list_reported)
        self.assertEqual(list_reported(), [self.address])

    def test_messages_wait_while_the_bridge_is_down_and_kannel_is_killed(self):
        self.bridge.kill()
        texts = [f"queued {index}" for index in range(20)]
        for text in texts:
            self.send_sms(text)
        self.restart_kannel(self.bridge.start)
        self.wait_for_worker(texts)

    def test_kills_of_the_bridge_in_both_streams_lose_and_double_nothing(self):
        self.bridge.kill()
        reports = [f"up {index}" for index in range(150)]
        orders = [f"down {index}" for index in range(150)]
        ids = self.send_reports(reports)
        for text in orders:
            self.send_sms(text)
        for count_progress in (lambda: len(self.incoming), lambda: len(self.office.call_api("outbox"))):
            start_count = count_progress()
            self.restart_bridge()
            deadline = time.monotonic() + 5
            wait_until("progress", lambda: count_progress() > start_count + 5 or time.monotonic() > deadline)
            self.bridge.kill()
        self.restart_bridge()
        self.wait_for_application(ids, reports)
        self.wait_for_worker(orders)
