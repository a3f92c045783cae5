"""Runs real leasemap nodes on loopback, for the scripts beside it."""

import atexit
import datetime
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

LEASEMAP = os.environ.get("LEASEMAP", "leasemap")
PORT = int(os.environ.get("PORT", "24000"))
CONTROL = os.environ.get("CONTROL") == "1"


def iso(t):
    """Formats seconds since the epoch, to the microsecond."""
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def secs(text):
    head, _, fraction = text.rstrip("Z").partition(".")
    whole = datetime.datetime.strptime(head, "%Y-%m-%dT%H:%M:%S").replace(tzinfo=datetime.timezone.utc).timestamp()
    return whole + float("0." + (fraction or "0"))


def call(port, path, body=None, timeout=10):
    """Returns the status and the JSON answer. The status is 0 if there was no answer."""
    c = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        if body is not None and not isinstance(body, (bytes, str)):
            body = json.dumps(body)
        c.request("GET" if body is None else "POST", path, body)
        r = c.getresponse()
        data = r.read()
        try:
            return r.status, json.loads(data)
        except ValueError:
            return r.status, {"text": data.decode(errors="replace")}
    except (OSError, http.client.HTTPException) as e:
        return 0, {"error": {"code": "none", "message": repr(e)}}
    finally:
        c.close()


def wait(what, test, limit=90, pause=0.2):
    end = time.time() + limit
    while time.time() < end:
        got = test()
        if got:
            return got
        time.sleep(pause)
    raise RuntimeError("gave up waiting for " + what)


class Cluster:
    def __init__(self, founders=3, flags=(), port=None, program=None):
        self.dir, self.base, self.program = tempfile.mkdtemp(prefix="gaps-"), port or PORT, program or LEASEMAP
        self.founders, self.flags, self.procs, self.mounts = founders, list(flags), {}, []
        self.peers, self.args = list(range(founders)), {}
        atexit.register(self.close)

    def port(self, n):
        return self.base + 2 * n

    def data(self, n):
        return os.path.join(self.dir, "n%d" % n)

    def log(self, n):
        return open(self.data(n) + ".log", errors="replace").read()

    def running(self):
        return [n for n, p in list(self.procs.items()) if p.poll() is None]

    def start(self, n, *more, create=False, env=None):
        args = [
            self.program,
            "serve",
            "--data",
            self.data(n),
            "--name",
            "n%d" % n,
            "--listen",
            "127.0.0.1:%d" % self.port(n),
            "--peer-listen",
            "127.0.0.1:%d" % (self.port(n) + 1),
            "--peers",
            ",".join("127.0.0.1:%d" % (self.port(i) + 1) for i in self.peers),
        ]
        self.args[n] = args + self.flags
        with open(self.data(n) + ".log", "a") as log:
            self.procs[n] = subprocess.Popen(
                args + ["--create"] * create + self.flags + list(more), stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "2", **(env or {})}
            )

    def up(self):
        for n in range(self.founders):
            self.start(n, create=True)
        subprocess.run([self.program, "init", "--to", "127.0.0.1:%d" % self.port(0)], capture_output=True)  # An earlier release needs none.
        self.healthy()
        return self

    def healthy(self, nodes=None, limit=120):
        try:
            wait("a healthy cluster", lambda: all(self.status(n).get("healthy") for n in nodes or self.running()), limit)
        except RuntimeError:
            for n in self.procs:
                print(n in self.running(), self.status(n), self.log(n)[-2500:])
            raise

    def status(self, n):
        return call(self.port(n), "/v1/status", timeout=5)[1]

    def mark(self, n, name="final_before"):
        text = self.status(n).get(name)
        return secs(text) if text else 0

    def stop(self, n, sig=signal.SIGKILL):
        p = self.procs.pop(n, None)
        if p and p.poll() is None:
            p.send_signal(sig)
            p.send_signal(signal.SIGCONT)
            p.wait()

    def wipe(self, n):
        for name in os.listdir(self.data(n)):
            path = os.path.join(self.data(n), name)
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)

    def post(self, path, body, nodes=None, limit=90, expect=(200, 202)):
        """Sends a request until it has a fate."""
        end, i = time.time() + limit, 0
        while True:
            at = nodes or self.running()
            status, answer = call(self.port(at[i % len(at)]), path, body)
            if status not in (0, 429, 503) or time.time() > end:
                if expect and status not in expect:
                    raise RuntimeError("%s gave %d %s" % (path, status, answer))
                return dict(answer, http=status)
            i += 1
            time.sleep(0.1)

    def ask(self, n, path, **query):
        """Asks one node until its answer is neither stale nor partial."""
        query = {k.rstrip("_"): iso(v) if k in ("from_", "to", "at") else v for k, v in query.items()}

        def once():
            status, answer = call(self.port(n), path + "?" + urllib.parse.urlencode(query), timeout=25)
            if status == 400:
                raise RuntimeError("%s gave %s" % (path, answer))
            return status == 200 and not answer.get("stale") and not answer.get("partial") and answer

        return wait("an answer from n%d to %s" % (n, path), once)

    def command(self, n, *args, timeout=120):
        return subprocess.run([self.program, *args, "--to", "127.0.0.1:%d" % self.port(n)], capture_output=True, text=True, timeout=timeout)

    def close(self):
        for n in list(self.procs):
            if "panic" in (log := self.log(n)):
                print("n%d:" % n, log[log.index("panic") :][:3000])
                break
        for n in list(self.procs):
            self.stop(n)
        while self.mounts:
            subprocess.run(["umount", self.mounts.pop()])
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


def run(main):
    """Main returns what is wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = main()
    except Exception:
        traceback.print_exc()
        print("HARNESS FAILED")
        sys.exit(2)
    print("BUG: " + wrong if wrong else "OK: the bug did not show")
    sys.exit(1 if wrong else 0)


BASE = int(time.time()) // 3600 * 3600 - 3 * 3600


def at(t):
    return iso(BASE + t)


def acquire(address, service, t=0, **more):
    return {"kind": "acquire", "time": at(t), "address": address, "workload": service + "-1", "service": service, **more}


def release(address, service, t):
    return {"kind": "release", "time": at(t), "address": address, "workload": service + "-1"}


def word(kind, service, t):
    return {"kind": kind, "time": at(t), "service": service}


def flow(t, src, dst, port=80, **more):
    return {"time": at(t), "src": src + ":40000", "dst": "%s:%d" % (dst, port), **more}


def final(c, t):
    wait("finality at %d" % t, lambda: all(c.mark(n) >= BASE + t for n in c.running()), 120)


def view(c, name, start, end, n=0, **more):
    return c.ask(n, "/v1/" + name, from_=BASE + start, to=BASE + end, **more)


def codes(answer):
    return sorted({w["code"] for w in answer["warnings"]})


def backup(c):
    done = c.command(0, "backup", c.dir + "/backup.tar")
    if done.returncode:
        raise RuntimeError(done.stderr)
    return c.dir + "/backup.tar"


def restore(old, archive):
    """Kills a cluster, and returns the one that replaces it."""
    for n in old.running():
        old.stop(n)
    c = Cluster(port=old.base + 10)
    founders = ",".join("n%d=127.0.0.1:%d" % (n, c.port(n) + 1) for n in range(3))
    for n in range(3):
        subprocess.run([LEASEMAP, "restore", archive, "--data", c.data(n), "--name", "n%d" % n, "--founders", founders], check=True, capture_output=True)
        c.start(n)
    c.healthy()
    return c
