#!/usr/bin/env python3
"""backup-1: release 0.4.0 restores one backup twice, and the second cluster is upgraded. A founder is then started on its disk
from the first, and the healthy nodes give up theirs. CONTROL=1: the first cluster came from another backup.
Exit 1: the bug shows; 0: it does not; 2: the harness failed."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path
from typing import Any

NEW, OLD, PORT = os.environ["LEASEMAP"], os.environ["LEASEMAP_OLD"], int(os.environ.get("PORT", 26000))
TMP, TO = Path(tempfile.mkdtemp()), f"127.0.0.1:{PORT}"


def run(program: str, *args: object, check: bool = True) -> None:
    subprocess.run([program, *map(str, args)], stdout=subprocess.DEVNULL, timeout=180, check=check)


def send(path: str, body: dict[str, Any]) -> None:
    urllib.request.urlopen(f"http://{TO}/v1/{path}", json.dumps(body).encode(), 30).read()


def restore(name: str, backup: str, writes: int) -> None:
    run(OLD, "restore", TMP / backup, "--dir", TMP / name, "--port", PORT)
    for _ in range(writes):
        send("leases", {"source": name, "now": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())})
    run(OLD, "down", "--dir", TMP / name)


def test() -> bool:
    run(OLD, "up", "--dir", TMP / "origin", "--port", PORT)
    for backup in "a.tar", "b.tar":
        run(OLD, "backup", TMP / backup, "--to", TO)
    run(OLD, "down", "--dir", TMP / "origin")
    restore("rehearsal", "a.tar" if os.environ.get("CONTROL") == "1" else "b.tar", 2000)
    restore("present", "b.tar", 1)
    run(NEW, "up", "--dir", TMP / "present")
    pid = int((TMP / "present/node-2/pid").read_text())
    command = Path(f"/proc/{pid}/cmdline").read_text().replace("/present/", "/rehearsal/").split("\0")[:-1]
    os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as twin:
        time.sleep(8)
        if twin.poll() is not None:
            raise RuntimeError("the node did not start")
        twin.kill()
    return all("retiring this node's store" in (TMP / f"present/node-{i}/log").read_text() for i in (0, 1))


try:
    code = int(test())
except Exception:
    traceback.print_exc()
    code = 2
for name in "origin", "rehearsal", "present":
    if (TMP / name).exists():
        run(NEW, "down", "--dir", TMP / name, check=False)
shutil.rmtree(TMP)
print(["PASS: the healthy nodes keep their stores", "BUG: both healthy nodes have given up their stores", "HARNESS FAILED"][code])
sys.exit(code)
