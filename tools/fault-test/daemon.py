"""One node's daemon process, its commands and its HTTP API."""

import http.client
import json
import signal
import subprocess
import threading
import time

API_TIMEOUT_SECONDS = 20
JAVA_OPTIONS = ["-XX:+UseSerialGC", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-Xmx128m"]


def build_command(jar, *arguments):
    return ["java", *JAVA_OPTIONS, "-Dfile.encoding=UTF-8", "-jar", str(jar), *map(str, arguments)]


def run_command(jar, *arguments):
    """Returns the standard output of a Driftpost command, or raises if it fails."""
    result = subprocess.run(build_command(jar, *arguments), capture_output=True, encoding="utf-8")
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


class Daemon:
    def __init__(self, jar, data_directory, record_directory, record, link_options, api_port):
        self.jar = jar
        self.data_directory = data_directory
        self.ready = threading.Event()
        self.audit_path = None
        self._record_directory = record_directory
        self._record = record
        self._link_options = link_options
        self._api_port = api_port
        self._process = None

    def start_process(self):
        sequence = self._record.append_event("start")
        self.audit_path = self._record_directory / f"audit-{sequence}.log"
        command = build_command(
            self.jar, "run", "--data-dir", self.data_directory, "--exit-with-stdin",
            *self._link_options, "--discovery-port", 0,
            "--api", f"127.0.0.1:{self._api_port}", "--audit-log", self.audit_path,
        )  # fmt: skip
        with open(self._record_directory / "daemon.log", "ab") as log:
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def wait_until_ready(self, timeout_seconds):
        """Returns whether the API answers before the timeout and before the process exits."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline and self._process.poll() is None:
            if self._send_request("GET", "/v1/status", None)[0] == 200:
                self._record.append_event("ready")
                self.ready.set()
                return True
            time.sleep(0.1)
        return False

    def end_process(self, signal_number=signal.SIGKILL):
        """Sends the signal and waits. A process that has exited by itself is recorded as such."""
        if self._process is None:
            return
        was_ready = self.ready.is_set()
        self._process.send_signal(signal_number)
        self.ready.clear()
        status = self._process.wait()
        self._process.stdin.close()
        self._process = None
        if status == -signal.SIGKILL == -signal_number:
            self._record.append_event("kill", was_ready=was_ready)
        elif status == 128 + signal_number:
            self._record.append_event("stop")
        else:
            self._record.append_event("exit", status=status)
        # Only now is a sum of file sizes an atomic observation.
        store = self.data_directory / "store"
        sizes = [path.stat().st_size for path in store.iterdir() if not path.name.startswith(".")]
        self._record.append_event("disk_usage", bytes=sum(sizes))

    def pause_process(self, seconds):
        self._record.append_event("pause", seconds=seconds)
        self._process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self._process.send_signal(signal.SIGCONT)

    def call_api(self, method, path, body=None):
        """Records the request and the response. The status is None if no response arrived."""
        sequence = self._record.append_event("request", method=method, path=path, body=body)
        status, response = self._send_request(method, path, body)
        self._record.append_event("response", request=sequence, status=status, body=response)
        return status, response

    def _send_request(self, method, path, body):
        connection = http.client.HTTPConnection("127.0.0.1", self._api_port, API_TIMEOUT_SECONDS)
        try:
            token = (self.data_directory / "api-token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            return None, type(error).__name__
        finally:
            connection.close()
