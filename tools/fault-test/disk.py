"""Disk faults: a full file system, and copies of a data directory."""

import errno
import os
import shutil

BLOCK_BYTES = 1024


def fill_file_system(filler_path):
    """Grows filler_path until its file system has no free block."""
    with open(filler_path, "ab") as filler:
        statistics = os.fstatvfs(filler.fileno())
        step_bytes = max(BLOCK_BYTES, statistics.f_bfree * statistics.f_frsize // 2)
        while step_bytes >= BLOCK_BYTES:
            try:
                os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step_bytes)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                step_bytes //= 2


def replace_directory(source, destination):
    """Copies source durably, so that a later power loss tests the daemon and not this copy."""
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)
    for path in (*destination.rglob("*"), destination, destination.parent):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
