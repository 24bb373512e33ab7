"""An office, a worker and a bridge as real processes, and a recording HTTP server."""

import http.server
import json
import os
import socket
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
EXAMPLES = REPOSITORY / "docs/examples/bridge"
JAR = os.environ.get("DRIFTPOST_JAR", REPOSITORY / "cli/target/driftpost.jar")
DRIFTPOST = ["java", "-Xmx96m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-jar", JAR]
TIMEOUT_SECONDS = 90
BRIDGE_PORT = 23490
APPLICATION_PORT = 23080

# Each would change its meaning in a URL, a form, a header, JSON or a template without encoding.
SPECIAL_TEXTS = [
    "a&from=id:0000000000000000&text=b#c?d=%41+e",
    'line 1\r\nX-Injected: "yes"\\',
    "{{from}} $1 %p",
    "नमस्ते 🙂",
]


def wait_until(description, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.02)


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def open_url(request):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)


def copy_example(name, directory, replacements):
    """Copies a documented configuration, in which every key of replacements must occur."""
    text = (EXAMPLES / name).read_text()
    for old, new in replacements.items():
        assert old in text, f"{name} lacks {old!r}"
        text = text.replace(old, str(new))
    (directory / name).write_text(text)
    return directory / name


class Process:
    """A child process that can be killed and started again. It is ready once port is open."""

    def __init__(self, command, log_path, port):
        self.command, self.log_path, self.port = command, log_path, port
        self.child = None

    def start(self):
        with open(self.log_path, "ab") as log:
            self.child = subprocess.Popen(self.command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        wait_until(self.log_path.name, lambda: self.child.poll() is not None or is_listening(self.port))
        assert self.child.poll() is None, self.log_path.read_text()

    def kill(self):
        if self.child:
            self.child.kill()
            self.child.wait()
            self.child.stdin.close()
            self.child = None


class Node(Process):
    def __init__(self, directory, port, *options):
        subprocess.run([*DRIFTPOST, "init", f"--data-dir={directory}"], check=True, capture_output=True)
        addresses = [f"--api=127.0.0.1:{port}", f"--listen=127.0.0.1:{port}", "--discovery-port=0"]
        command = [*DRIFTPOST, "run", "--exit-with-stdin", f"--data-dir={directory}", *addresses, *options]
        super().__init__(command, directory.with_suffix(".log"), port)
        self.directory = directory

    def call_api(self, path, body=None, method=None):
        token = (self.directory / "api-token").read_text().strip()
        data = None if body is None else json.dumps(body).encode()
        url = f"http://127.0.0.1:{self.port}/v1/{path}"
        request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"}, method=method)
        with open_url(request) as response:
            return json.load(response)

    def list_texts(self, box="inbox"):
        return [message["text"] for message in self.call_api(box)]


class RecordingServer:
    """Calls handler(path, query, headers, body), which returns (status, text) or None to hang up."""

    def __init__(self, handler):
        self.handler = handler
        self.server = None

    def start(self):
        handler = self.handler

        class RequestHandler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
                path, _, query = self.path.partition("?")
                answer = handler(path, query, self.headers, body)
                if answer:
                    self.send_response(answer[0])
                    self.send_header("Content-Length", len(answer[1].encode()))
                    self.end_headers()
                    self.wfile.write(answer[1].encode())

            do_POST = do_GET

            def log_message(self, *arguments):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", APPLICATION_PORT), RequestHandler)
        threading.Thread(target=self.server.serve_forever, args=(0.02,), daemon=True).start()

    def kill(self):
        if self.server:
            self.server.shutdown()
            self.server.server_close()
            self.server = None


class BridgeTestCase(unittest.TestCase):
    """The tests of a class share the two nodes, and each uses its own texts."""

    @classmethod
    def setUpClass(cls):
        directory = tempfile.TemporaryDirectory()
        cls.addClassCleanup(directory.cleanup)
        cls.root = Path(directory.name)
        cls.office = cls.start_service(Node(cls.root / "office", 23101))
        cls.worker = cls.start_service(Node(cls.root / "worker", 23102, "--peer=127.0.0.1:23101"))
        uri = cls.office.call_api("invitations", {"name": "Sita"})["uri"]
        cls.worker.call_api("contacts", {"name": "Office", "uri": uri})
        wait_until("the contact", lambda: cls.office.call_api("contacts")[0]["state"] == "established")
        cls.address = "id:" + cls.office.call_api("contacts")[0]["contact_id"]

    @classmethod
    def start_service(cls, service):
        cls.addClassCleanup(service.kill)
        service.start()
        return service

    @classmethod
    def start_bridge(cls, name, replacements):
        path = copy_example(f"{name}.toml", cls.root, {":47490": f":{BRIDGE_PORT}", **replacements})
        command = [*DRIFTPOST, "bridge", f"--config={path}", "--exit-with-stdin"]
        cls.bridge = cls.start_service(Process(command, cls.root / "bridge.log", BRIDGE_PORT))
        cls.secret = (cls.root / f"{name}.state/secret").read_text().strip()

    def send_reports(self, texts):
        """Returns the IDs of the worker's messages, once all are in the office's inbox."""
        ids = [self.worker.call_api("messages", {"to": "Office", "text": text})["id"] for text in texts]
        wait_until("the inbox", lambda: set(ids) <= {message["id"] for message in self.office.call_api("inbox")})
        return ids

    def send_alarm(self, text):
        """Returns the text that the far end must get, once the alarm is in the office's inbox."""
        self.worker.call_api("messages", {"to": "Office", "text": text, "alarm": True, "latitude": 0.0005, "longitude": -86.72})
        wait_until("the inbox", lambda: text in self.office.list_texts())
        return f"ALARM 0.0005,-86.72 - {text}"

    def wait_for_worker(self, texts):
        """Waits for each text, and requires that the office has sent it exactly once."""
        wait_until("the worker's inbox", lambda: set(texts) <= set(self.worker.list_texts()))
        self.assertCountEqual([text for text in self.office.list_texts("outbox") if text in texts], texts)
