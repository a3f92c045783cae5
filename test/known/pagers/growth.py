"""Answers while a cluster grows. The argument names the story, and CONTROL=1 leaves its trigger out."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time

from rig import CONTROL, LEASEMAP, PORT, Fleet, choose, every, need


@contextlib.contextmanager
def grown(c, size):
    """Yields the pid of each node."""
    nodes = []
    try:
        for i in range(3, size):
            where = ["--listen", f"127.0.0.1:{PORT + i}", "--peer-listen", f"127.0.0.1:{PORT + 100 + i}", "--peers", f"127.0.0.1:{PORT + 100}"]
            nodes.append(subprocess.Popen([LEASEMAP, "serve", "--name", f"node-{i}", "--data", f"{c.folder}/{i}", *where], stderr=subprocess.DEVNULL))
        pids = []
        for i in range(3):
            with open(f"{c.folder}/cluster/node-{i}/pid") as file:
                pids.append(int(file.read().split()[0]))
        yield pids + [node.pid for node in nodes]
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def counted_twice(c):
    """300 probes are behind. Trigger: nodes join, and take some of them."""
    now = time.time()
    for i in range(300):
        c.send_flows([], now - 30, f"probe-{i}")
    counts = set()
    with grown(c, 3 if CONTROL else 6):
        while time.time() < now + 45:
            time.sleep(0.05)
            counts |= {int(n) for n in re.findall(r"of (\d+) probes", c.text("/v1/edges"))}
    need(300 in counts, "a warning counts the probes")
    return max(counts) > 300 and f"a warning counts {max(counts)} probes"


def no_first_shard(c):
    """Shards have just been added, and no copy of the first answers. This passes: the answer says that it is partial."""
    end = int(time.time())
    f = Fleet(end - 600)
    f.add("box", "proxy")
    for t in every(1, f.start, end):
        f.call(t, "web", "box")
        f.call(t, "box", "db")
    c.replay(f, end)
    with grown(c, 19) as pids:
        groups = {}
        while "shard 6" not in groups and time.time() < end + 100:
            time.sleep(5)
            groups = {g["name"]: g["replicas"] for g in json.loads(c.text("/v1/status"))["groups"]}
        need("shard 6" in groups, "shards are added")
        holders = [int(name.split("-")[1]) for name in groups["shard 0"]]
        for i in holders:
            os.kill(pids[i], signal.SIGKILL)
        answer = json.loads(c.text("/v1/edges?callee=db", node=min(set(range(19)) - set(holders))))
    return not answer["partial"] and "the answer passes for whole"


choose([counted_twice, no_first_shard])
