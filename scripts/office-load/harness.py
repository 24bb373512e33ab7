"""An enrolled network, daemons as separate processes, and many embedded phones (PhoneHost.java, which needs a JDK).

DRIFTPOST names the launcher (default ./driftpost). PORT_RANGE=FIRST-LAST sets the listening ports.
advance_clock needs `cc`, and changes only the clocks of these processes. KEEP_FILES keeps the temporary directory.
"""
import atexit
import contextlib
import csv
import http.client
import json
import mmap
import os
import random
import shutil
import socket
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import urlencode

LAUNCHER = Path(os.environ.get("DRIFTPOST", "./driftpost")).resolve()
FIRST_PORT, LAST_PORT = map(int, os.environ.get("PORT_RANGE", "47500-47599").split("-"))
TEMPORARY_DIRECTORY = Path(tempfile.mkdtemp(prefix="driftpost-"))
NETWORK_DIRECTORY = TEMPORARY_DIRECTORY / "network"
HOUR_SECONDS, DAY_SECONDS = 3600, 86400
APP_STORAGE_BYTES = 128_000_000
_processes, _allocated_ports, _daemons, _hosts, _clock_environment = [], set(), [], [], {}
_clock_mapping, _start_time = None, time.monotonic()


class SetupError(Exception):
    """A precondition of the case failed."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def print_progress(*values):
    print(f"[{time.monotonic() - _start_time:4.0f} s]", *values, flush=True)


def get_service_java_options(memory_megabytes):
    """Returns the Debian service's JAVA_OPTS, on a computer with `memory_megabytes`. The JVM derives its default heap from that."""
    return f"-XX:+ExitOnOutOfMemoryError -XX:MaxRAM={memory_megabytes}m"


def allocate_port():
    for _ in range(1000):
        port = random.randint(FIRST_PORT, LAST_PORT)
        with socket.socket() as tcp_socket, socket.socket(type=socket.SOCK_DGRAM) as udp_socket, contextlib.suppress(OSError):
            tcp_socket.bind(("127.0.0.1", port))
            udp_socket.bind(("127.0.0.1", port))
            if port not in _allocated_ports:
                _allocated_ports.add(port)
                return port
    raise SetupError(f"no free port in {FIRST_PORT}-{LAST_PORT}")


def poll_until(condition, timeout_seconds, interval_seconds=0.2):
    """Returns whether `condition` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def wait_until(condition, description, timeout_seconds=60):
    require(poll_until(condition, timeout_seconds), f"timeout after {timeout_seconds} s: {description}")


def run_command(*arguments, check=True, java_options=""):
    result = subprocess.run([LAUNCHER, *map(str, arguments)], capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=600,
                            env=os.environ | _clock_environment | {"JAVA_OPTS": java_options})
    require(not check or result.returncode == 0, f"{arguments[:2]} exited with {result.returncode}: {result.stderr}")
    return result


def install_clock():
    """Call it before any other set-up, if the case uses advance_clock."""
    global _clock_mapping
    run_command("--version")
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", "clock.so", Path(__file__).with_name("clock_offset.c"), "-ldl"], cwd=TEMPORARY_DIRECTORY, check=True)
    (TEMPORARY_DIRECTORY / "offset").write_bytes(bytes(8))
    with open(TEMPORARY_DIRECTORY / "offset", "r+b") as offset_file:
        _clock_mapping = mmap.mmap(offset_file.fileno(), 8)
    _clock_environment.update(LD_PRELOAD=str(TEMPORARY_DIRECTORY / "clock.so"), CLOCK_OFFSET_FILE=str(TEMPORARY_DIRECTORY / "offset"))


def get_clock_offset():
    return struct.unpack("q", _clock_mapping[:8])[0] if _clock_mapping else 0


def advance_clock(seconds, waits=True):
    """Steps the clock of all nodes. With `waits`, returns once each daemon has run its periodic tasks."""
    _clock_mapping[:8] = struct.pack("q", get_clock_offset() + int(seconds))
    for host in _hosts:
        host.execute_command("advance", seconds=int(seconds))
    for daemon in _daemons:
        for _ in range(2 if waits and daemon.is_running() else 0):
            daemon.send_request("GET", "/v1/cursors")


def advance_to_hour(hour_utc):
    advance_clock((hour_utc * HOUR_SECONDS - time.time() - get_clock_offset()) % DAY_SECONDS + 1)


def get_position(village_index):
    return {"latitude": round(-3.0 - 0.1 * (village_index // 8), 2), "longitude": round(36.0 + 0.1 * (village_index % 8), 2)}


def create_network(village_count, *settings):
    """Creates the villages v0, v1, ..., one zone each. Each adjoins the next one."""
    rows = "".join("v{},{latitude},{longitude},200,{}\n".format(index, f"v{index + 1} (10)" * (index + 1 < village_count), **get_position(index))
                   for index in range(village_count))
    (TEMPORARY_DIRECTORY / "relays.csv").write_text("name,latitude,longitude,workers,adjoining\n" + rows)
    run_command("network", "create", TEMPORARY_DIRECTORY / "relays.csv", "--out", NETWORK_DIRECTORY, "--no-encrypt", "--office", "v0",
                *(f"--set={setting}" for setting in settings))
    run_command("network", "enroll", "--all", "--network-dir", NETWORK_DIRECTORY)


def create_office(java_options="", name="office"):
    """Follows the operator guide: creates an office in v0, lists it in the network file, and issues the villages' codes again."""
    office = Daemon(name, java_options=java_options)
    key = office.run_command("staff", "key").stdout.split()[-1]
    run_command("network", "add-office", name, key, "--network-dir", NETWORK_DIRECTORY)
    office.run_command("network", "install", NETWORK_DIRECTORY / "network.dpn")
    shutil.rmtree(NETWORK_DIRECTORY / "codes")
    run_command("network", "enroll", "--all", "--network-dir", NETWORK_DIRECTORY)
    return office


def sync_staff(office, rows):
    """Each row is id, name, village, team, supervisor and lists. Returns the unused cards by id."""
    with open(TEMPORARY_DIRECTORY / "staff.csv", "w", newline="") as sheet:
        csv.writer(sheet).writerows([("id", "name", "village", "team", "supervisor", "lists"), *rows])
    run_command("staff", "sync", TEMPORARY_DIRECTORY / "staff.csv", "--yes", "--data-dir", office.directory)
    return {row["id"]: row["card"] for row in office.call_api("GET", "/v1/staff") if row["card"]}


def get_code_path(village_index):
    return NETWORK_DIRECTORY / f"codes/v{village_index}.code"


class ApiClient:
    """The API calls that a daemon and an embedded phone share. A subclass has `name` and `send_request`."""

    def call_api(self, method, path, /, **parameters):
        status, response = self.send_request(method, path, **parameters)
        require(status == 200, f"{self.name}: {method} {path} returned {status}: {response}")
        return response

    def send_message(self, to, text, **fields):
        return self.call_api("POST", "/v1/messages", to=to, text=text, **fields)["id"]

    def execute_batch(self, path, requests):
        return [result for start in range(0, len(requests), 50) for result in self.call_api("POST", "/v1/batch", path=path, requests=requests[start:start + 50])]

    def get_status(self):
        return self.call_api("GET", "/v1/status")

    def receive_texts(self):
        texts = []
        while rows := self.call_api("POST", "/v1/receive", limit=1000):
            texts += [row["text"] for row in rows]
        return texts

    def invite_contact(self, invitee):
        uri = self.call_api("POST", "/v1/invitations", name=invitee.name)["uri"]
        invitee.call_api("POST", "/v1/contacts", name=self.name, uri=uri)


class Daemon(ApiClient):
    def __init__(self, name, village_index=0, init_options=(), java_options=""):
        """Runs `init`, unless `village_index` is None."""
        self.name, self.directory, self.log_path = name, TEMPORARY_DIRECTORY / name, TEMPORARY_DIRECTORY / f"{name}.log"
        self.port, self.process, self.java_options = allocate_port(), None, java_options
        if village_index is not None:
            self.run_command("init", "--enrollment", get_code_path(village_index), "--no-encrypt",
                             "--position={latitude},{longitude}".format(**get_position(village_index)), *init_options)
        _daemons.append(self)

    def run_command(self, *arguments, check=True):
        return run_command(*arguments, "--data-dir", self.directory, check=check, java_options=self.java_options)

    def start_daemon(self, timeout_seconds=180):
        """Returns whether the daemon answers."""
        self.token = (self.directory / "api-token").read_text().strip()
        address = f"127.0.0.1:{self.port}"
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [LAUNCHER, "run", "--data-dir", self.directory, "--listen", address, "--api", address, "--discovery-port", "0", "--exit-with-stdin"],
                env=os.environ | _clock_environment | {"JAVA_OPTS": self.java_options}, stdin=subprocess.PIPE, stdout=log, stderr=log)
        _processes.append(self.process)
        wait_until(lambda: not self.is_running() or self.send_request("GET", "/v1/cursors")[0] == 200, f"{self.name} does not start", timeout_seconds)
        return self.is_running()

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop_daemon(self):
        self.process.terminate()
        self.process.wait()

    def send_request(self, method, path, /, **parameters):
        """Returns the HTTP status and the JSON body, or (None, None) without a response."""
        has_body = method in ("POST", "PUT")
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=500)) as connection:
            try:
                connection.request(method, path if has_body or not parameters else f"{path}?{urlencode(parameters)}",
                                   json.dumps(parameters) if has_body else None, {"Authorization": "Bearer " + self.token})
                response = connection.getresponse()
                return response.status, json.loads(response.read())
            except (OSError, http.client.HTTPException):
                return None, None

    def get_loop_cpu_seconds(self):
        """Returns the CPU time of the event loop's thread, without the garbage collector and the compiler."""
        for task in Path(f"/proc/{self.process.pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                if (task / "comm").read_text().startswith("driftpost-node"):
                    return int((task / "schedstat").read_text().split()[0]) / 1e9
        return 0

    def measure_heap_megabytes(self):
        """Returns the size of the live objects, after a full collection."""
        histogram = subprocess.run(["jcmd", str(self.process.pid), "GC.class_histogram"], capture_output=True, text=True, check=True).stdout
        return int(histogram.split()[-1]) // 1_000_000


class StallMonitor:
    """Polls a daemon with a trivial request, and records the event loop's CPU time and the wall time until each response."""

    def __init__(self, daemon):
        self.daemon, self.cpu_seconds, self.wall_seconds, self.is_stopped = daemon, [0], [0], False
        self.thread = threading.Thread(target=self.poll_daemon, daemon=True)

    def poll_daemon(self):
        while not self.is_stopped and self.daemon.is_running():
            cpu_seconds, start_time = self.daemon.get_loop_cpu_seconds(), time.monotonic()
            self.daemon.send_request("GET", "/v1/cursors")
            self.cpu_seconds.append(max(0, self.daemon.get_loop_cpu_seconds() - cpu_seconds))
            self.wall_seconds.append(time.monotonic() - start_time)
            time.sleep(0.005)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *exception):
        self.is_stopped = True
        self.thread.join()

    def __str__(self):
        return f"longest call {max(self.cpu_seconds):.2f} s of CPU, slowest request {max(self.wall_seconds):.2f} s"


class PhoneHost:
    """One process with many embedded phones."""

    def __init__(self, heap="3g"):
        run_command("--version")
        self.process = subprocess.Popen(
            ["java", f"-Xmx{heap}", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=2", "-XX:CICompilerCount=2", "-XX:+ExitOnOutOfMemoryError",
             "-cp", LAUNCHER.parent / "cli/target/driftpost.jar", Path(__file__).with_name("PhoneHost.java")],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, encoding="utf-8")
        _processes.append(self.process)
        _hosts.append(self)
        self.execute_command("advance", seconds=get_clock_offset())

    def execute_command(self, command, **fields):
        self.process.stdin.write(json.dumps({"command": command, **fields}) + "\n")
        self.process.stdin.flush()
        response = json.loads(self.process.stdout.readline())
        require("exception" not in response, f"{command}: {response.get('exception')}")
        return response["result"]

    def create_phones(self, names, village_index=0):
        first_index = self.execute_command("create", code=str(get_code_path(village_index)), count=len(names),
                                           storage_bytes=APP_STORAGE_BYTES, position=get_position(village_index))
        return [Phone(self, name, first_index + offset) for offset, name in enumerate(names)]

    def run_jobs(self, jobs, thread_count=3):
        """Runs `jobs` in parallel. Each is a list of the steps that Phone's create_* methods return, and no two jobs may share a phone."""
        return self.execute_command("run", jobs=jobs, thread_count=thread_count)


class Phone(ApiClient):
    def __init__(self, host, name, index):
        self.host, self.name, self.index = host, name, index

    def create_request(self, method, path, /, **parameters):
        return ["api", self.index, method, path, parameters]

    def create_encounter(self, peer, seconds=10, link="wifi"):
        return ["encounter", self.index, peer.index, link, seconds]

    def create_visit(self, daemon, max_seconds=60, idle_seconds=0.3):
        """Its result is the milliseconds until the link was idle or -1, the bytes received, and the number of dials."""
        return ["visit", self.index, daemon.port, max_seconds, idle_seconds]

    def create_close(self):
        return ["close", self.index]

    def run_step(self, step):
        return self.host.run_jobs([[step]])[0][0]

    def send_request(self, method, path, /, **parameters):
        return self.run_step(self.create_request(method, path, **parameters))

    def visit_daemon(self, daemon, max_seconds=60, idle_seconds=0.3):
        return self.run_step(self.create_visit(daemon, max_seconds, idle_seconds))


def use_cards(host, phones, cards, group_size=100):
    """Each phone scans its card and meets one carrier. Returns (carrier, phones) for each group of `group_size` phones."""
    groups = [phones[start:start + group_size] for start in range(0, len(phones), group_size)]
    routes = list(zip(host.create_phones([f"carrier{index}" for index in range(len(groups))]), groups))
    host.run_jobs([[step for phone in group for step in (
        phone.create_request("POST", "/v1/contacts", name="Office", uri=cards[phone.name]), phone.create_encounter(carrier), phone.create_close())]
        for carrier, group in routes])
    return routes


@atexit.register
def remove_resources():
    for process in _processes:
        if process.poll() is None:
            process.kill()
            process.wait()
    if "KEEP_FILES" not in os.environ:
        shutil.rmtree(TEMPORARY_DIRECTORY, ignore_errors=True)
