"""A node's record: one JSON object per line, synced, and outside the data directory."""

import json
import os
import threading
import time
from pathlib import Path

RECORD_FILE = "record.jsonl"


def load_events(directory):
    """Returns the events. A last line without a line feed is a torn write, and is ignored."""
    path = Path(directory, RECORD_FILE)
    lines = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in lines]


class Record:
    """Appends events after those of earlier runners. Thread-safe."""

    def __init__(self, directory):
        self.events = load_events(directory)
        self._lock = threading.Lock()
        path = Path(directory, RECORD_FILE)
        self._file = path.open("ab")
        self._file.truncate(path.read_bytes().rfind(b"\n") + 1)

    def append_event(self, kind, **fields):
        """Returns the event's sequence number once the event is durable."""
        with self._lock:
            event = {"sequence": len(self.events), "time": time.time(), "kind": kind, **fields}
            self._file.write(json.dumps(event).encode() + b"\n")
            self._file.flush()
            self.events.append(event)
        os.fsync(self._file.fileno())
        return event["sequence"]

    def find_last_event(self, *kinds):
        return next((event for event in reversed(self.events) if event["kind"] in kinds), None)
