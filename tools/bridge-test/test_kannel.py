"""The bridge as the SMS centre of Debian's Kannel, behind which a recording application runs."""

import time
import urllib.parse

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
        cls.start_bridge("kannel", {":13015": f":{SMSC_PORT}"})
        for name in ("store", "dlr"):
            (cls.root / name).mkdir()
        replacements = {
            "= 130": "= 230",
            ":47490": f":{BRIDGE_PORT}",
            ":8080": f":{APPLICATION_PORT}",
            "/var/spool/kannel": cls.root,
            "BRIDGE_SECRET": cls.secret,
            "sms-resend-freq = 60": "sms-resend-freq = 1",
            "reconnect-delay = 10": "reconnect-delay = 1",
            "http-queue-delay = 60": "http-queue-delay = 1",
        }
        path = copy_example("kannel.conf", cls.root, replacements)
        cls.boxes = [
            cls.start_service(Process([f"/usr/sbin/{name}", path], cls.root / f"{name}.log", port))
            for name, port in (("bearerbox", 23001), ("smsbox", SENDSMS_PORT))
        ]

    @classmethod
    def record_request(cls, path, query, headers, body):
        (cls.incoming if path == "/incoming" else cls.reports).append(dict(urllib.parse.parse_qsl(query)))
        return 200, ""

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
