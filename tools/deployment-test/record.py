"""The record of a run: one JSON object per line, in the order of completion."""

import json
import threading
import time


def load_events(path):
    with open(path, encoding="utf-8") as lines:
        return [json.loads(line) for line in lines]


class Record:
    """Thread-safe."""

    def __init__(self, path):
        self._file = open(path, "x", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()

    def append_event(self, kind, **fields):
        with self._lock:
            self._file.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")
