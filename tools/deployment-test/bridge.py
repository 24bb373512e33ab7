"""The bridge's process, and an unreliable HTTP server in the role of the other system."""

import http.server
import json
import random
import signal
import subprocess
import threading
import time
import urllib.parse

from node import build_command, read_secret, send_request

# None closes the connection without a response.
FAULT_STATUSES = [200] * 30 + [503, None]


class Bridge:
    def __init__(self, office):
        self.office = office
        self.has_faults = True
        self._process = None
        self._configuration_path = office.directory / "bridge.toml"
        url = f"http://127.0.0.1:{office.public_port}"
        self._configuration_path.write_text(
            f'data_dir = "data"\nlisten = "127.0.0.1:{office.bridge_port}"\n'
            f'forward_url = "{url}/forward"\n'
            f'delivered_url = "{url}/delivered?id={{{{id}}}}"\n'
            f'failed_url = "{url}/failed?id={{{{id}}}}"\n'
        )
        server = http.server.ThreadingHTTPServer(("127.0.0.1", office.public_port), RequestHandler)
        server.bridge = self
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def start_process(self):
        self.office.append_event("bridge_start")
        command = build_command(self.office.jar, "bridge", "--config", self._configuration_path)
        with open(self.office.directory / "bridge.log", "ab") as log:
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def kill_process(self):
        if self._process is not None:
            self._process.kill()
            if (status := self._process.wait()) != -signal.SIGKILL:
                self.office.append_event("exit", status=status, process="bridge")
            self._process = None

    def send_message(self, body):
        """Returns the status and the response."""
        office = self.office
        run, start_time = office.run, time.time()
        secret = read_secret(office.directory / "bridge.state/secret")
        status, response = send_request(office.bridge_port, secret, "POST", "/send", body)
        office.append_event(
            "call", run=run, start_time=start_time, method="POST", path="/send", body=body,
            status=status, response=response,
        )  # fmt: skip
        return status, response


class RequestHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        bridge = self.server.bridge
        length = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(length)
        if len(body) < length:
            return
        status = random.choice(FAULT_STATUSES) if bridge.has_faults else 200
        url = urllib.parse.urlsplit(self.path)
        if url.path == "/forward":
            bridge.office.append_event("bridge_forward", status=status, message=json.loads(body))
        else:
            request_id = urllib.parse.parse_qs(url.query)["id"][0]
            bridge.office.append_event(
                "bridge_report", status=status, result=url.path[1:], id=request_id
            )
        if status is not None:
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

    def log_message(self, *_):
        pass
