"""One node's data directory, daemon process, commands and HTTP API."""

import http.client
import json
import shutil
import signal
import subprocess
import threading
import time

JAVA_OPTIONS = ["-XX:+UseSerialGC", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-Xmx192m"]
API_TIMEOUT_SECONDS = 30
START_TIMEOUT_SECONDS = 120
# Consecutive runs use different ports, so that a response always belongs to a known run.
API_PORT_COUNT = 6
PORTS_PER_NODE = 4 + API_PORT_COUNT


def build_command(jar, *arguments):
    return ["java", *JAVA_OPTIONS, "-Dfile.encoding=UTF-8", "-jar", str(jar), *map(str, arguments)]


def run_command(jar, *arguments):
    """Returns the standard output of a Driftpost command, or raises if it fails."""
    result = subprocess.run(
        build_command(jar, *arguments), stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def send_request(port, token, method, path, body):
    """Returns the status and the JSON body. The status is None if no response arrived."""
    connection = http.client.HTTPConnection("127.0.0.1", port, API_TIMEOUT_SECONDS)
    try:
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, http.client.HTTPException, ValueError) as error:
        return None, type(error).__name__
    finally:
        connection.close()


def read_secret(path):
    try:
        return path.read_text().strip()
    except FileNotFoundError:
        return ""


class Node:
    """A *run* is one daemon process. Its *parent run* is the one that left its data directory."""

    def __init__(self, name, role, village, jar, directory, base_port, record):
        self.name = name
        self.role = role
        self.village = village
        self.jar = jar
        self.directory = directory
        self.data_directory = directory / "data"
        self.udp_port = base_port
        # A hub's public port belongs to a proxy, which forwards to its tcp_port.
        self.public_port, self.tcp_port, self.bridge_port = range(base_port + 1, base_port + 4)
        self.extra_options = []
        # Held during a fault and during a command, since a command locks a stopped directory.
        self.lock = threading.RLock()
        self.is_ready = False
        self.is_cut_off = False
        self.is_destroyed = False
        self.is_restorable = role not in ("worker", "office")
        self.snapshot_run = None
        self.restore_count = 0
        self.run = 0
        self.parent_run = None
        self.process = None
        self._first_api_port = base_port + 4
        self._record = record
        directory.mkdir(parents=True)

    def append_event(self, kind, **fields):
        self._record.append_event(kind, **{"node": self.name, "run": self.run, **fields})

    def run_command(self, *arguments):
        with self.lock:
            return run_command(self.jar, *arguments, "--data-dir", self.data_directory)

    def start_process(self):
        self.run += 1
        self.append_event("start", parent_run=self.parent_run, jar=self.jar.name)
        self.parent_run = self.run
        if self.role == "hub":
            arguments = ["hub", self.directory / "code"]
            arguments += ["--gateway-listen", f"127.0.0.1:{self.tcp_port}"]
        else:
            arguments = ["run", "--listen", f"127.0.0.1:{self.udp_port}", *self.extra_options]
        command = build_command(
            self.jar, *arguments, "--data-dir", self.data_directory, "--exit-with-stdin",
            "--discovery-port", 0, "--api", f"127.0.0.1:{self._get_api_port(self.run)}",
        )  # fmt: skip
        with open(self.directory / "daemon.log", "ab") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def start_daemon(self):
        """Starts the daemon and lists its state. Like a service manager, retries after an exit."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        self.start_process()
        while self._send_request(self.run, "GET", "/v1/status", None)[0] != 200:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{self.name} did not start in {START_TIMEOUT_SECONDS} s")
            if self.process.poll() is not None:
                self.kill_process()
                self.start_process()
            time.sleep(0.1)
        self.list_state()
        self.is_ready = True

    def kill_process(self):
        if self.process is None:
            return
        self.is_ready = False
        process, self.process = self.process, None
        process.kill()
        status = process.wait()
        process.stdin.close()
        if status != -signal.SIGKILL:
            self.append_event("exit", status=status)

    def pause_process(self, seconds):
        process = self.process
        process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        process.send_signal(signal.SIGCONT)

    def erase_data_directory(self):
        """First records the inbox, which is the only evidence of the latest deliveries."""
        if self.has_messages():
            lines = self.run_command("inbox", "--json").split("\n")
            self.append_event("erased_inbox", messages=[json.loads(line) for line in lines if line])
        shutil.rmtree(self.data_directory)
        self.parent_run = None
        self.restore_count += 1

    def has_messages(self):
        return self.role in ("phone", "worker", "office")

    def list_state(self):
        self.call_api("GET", "/v1/status")
        if self.has_messages():
            for path in ("/v1/contacts", "/v1/outbox", "/v1/inbox"):
                self.call_api("GET", path)

    def call_api(self, method, path, body=None):
        """Returns the response's body if its status is 200, and otherwise None."""
        status, response = self.call_api_with_status(method, path, body)
        return response if status == 200 else None

    def call_api_with_status(self, method, path, body=None):
        run, start_time = self.run, time.time()
        status, response = self._send_request(run, method, path, body)
        self.append_event(
            "call", run=run, start_time=start_time, method=method, path=path, body=body,
            status=status, response=response,
        )  # fmt: skip
        return status, response

    def call_api_or_raise(self, method, path, body=None):
        with self.lock:
            status, response = self.call_api_with_status(method, path, body)
        if status != 200:
            raise RuntimeError(f"{method} {path} on {self.name} returned {status}: {response}")
        return response

    def _get_api_port(self, run):
        return self._first_api_port + run % API_PORT_COUNT

    def _send_request(self, run, method, path, body):
        token = read_secret(self.data_directory / "api-token")
        return send_request(self._get_api_port(run), token, method, path, body)
