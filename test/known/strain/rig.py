"""A three-node cluster on loopback, for the scripts beside this file."""

import datetime
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import traceback

BIN = os.environ.get("LEASEMAP", "leasemap")
PORT = int(os.environ.get("PORT", "10400"))
CONTROL = os.environ.get("CONTROL") == "1"


def iso(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def acquire(t, address, service, role="service"):
    return {"kind": "acquire", "time": iso(t), "address": address, "workload": service + "-" + address, "service": service, "role": role}


def flow(t, src, dst, port=80, **more):
    return {"time": iso(t), "src": src + ":40000", "dst": "%s:%d" % (dst, port), **more}


class Cluster:
    def __init__(self):
        self.dir, self.nodes, self.tls, self.token, self.seq = tempfile.mkdtemp(prefix="strain-"), {}, None, None, 0

    def up(self, flags=(), memory_mib=2048, env=None, wrap=lambda n: []):
        self.flags, self.memory, self.env, self.wrap = list(flags), memory_mib, {**os.environ, **(env or {})}, wrap
        for n in range(3):
            self.start(n)
        order = {}
        for _ in range(300):
            if not order.get("ticket"):
                order = {"ticket": self.call("/v1/init", {}, timeout=2)[1].get("ticket", "")}
            self.call("/v1/init", order, timeout=2)
            if all(self.call("/readyz", node=n, timeout=2)[0] == 200 for n in range(3)) and self.call("/v1/status")[1].get("healthy"):
                return
            time.sleep(0.2)
        raise RuntimeError("the cluster did not form")

    def start(self, n):
        peers = ",".join("127.0.0.1:%d" % (PORT + 10 + i) for i in range(3))
        self.nodes[n] = subprocess.Popen(
            [
                "bash",
                "-c",
                'ulimit -d %d; exec "$@"' % (self.memory * 1024),
                "-",
                *self.wrap(n),
                BIN,
                "serve",
                "--data",
                "%s/n%d" % (self.dir, n),
                "--name",
                "n%d" % n,
                "--listen",
                "127.0.0.1:%d" % (PORT + n),
                "--peer-listen",
                "127.0.0.1:%d" % (PORT + 10 + n),
                "--disk-budget",
                "100000000",
                "--peers",
                peers,
                *self.flags,
            ],
            stdout=subprocess.DEVNULL,
            stderr=open("%s/n%d.log" % (self.dir, n), "a"),
            env=self.env,
        )

    def call(self, path, body=None, node=0, timeout=30, token=None):
        """Returns the status, or 0 for no answer, and the body."""
        if self.tls:
            c = http.client.HTTPSConnection("127.0.0.1", PORT + node, timeout=timeout, context=self.tls)
        else:
            c = http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=timeout)
        token = self.token if token is None else token
        try:
            c.request(
                "GET" if body is None else "POST", path, None if body is None else json.dumps(body), {"Authorization": "Bearer " + token} if token else {}
            )
            r = c.getresponse()
            data = r.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, {"error": repr(e)}
        finally:
            c.close()
        try:
            return r.status, json.loads(data)
        except ValueError:
            return r.status, {"text": data.decode(errors="replace")}

    def must(self, path, body=None, **kw):
        for _ in range(20):
            status, answer = self.call(path, body, **kw)
            if status == 200:
                return answer
            if status not in (0, 429, 503):
                break
            time.sleep(0.5)
        raise RuntimeError("%s: %s %s" % (path, status, answer))

    def flows(self, flows, **more):
        self.seq += 1
        return self.must("/v1/flows", {"source": "probe", "run": "r", "seq": self.seq, "flows": flows, **more})

    def dead(self):
        """Returns why each node that has exited did so."""
        why = {}
        for n, p in self.nodes.items():
            if p.poll() is not None:
                lines = [l.strip() for l in open("%s/n%d.log" % (self.dir, n)) if l.startswith(("fatal", "panic", "runtime:", "runtime/cgo"))]
                why[n] = "; ".join(lines[:2]) or "exit %s" % p.returncode
        return why

    def usage(self, n):
        """Returns a node's peak memory in MiB, and its CPU seconds."""
        try:
            pid = self.nodes[n].pid
            peak = [l for l in open("/proc/%d/status" % pid) if l.startswith("VmHWM")][0]
            stat = open("/proc/%d/stat" % pid).read().split()
            return int(peak.split()[1]) // 1024, (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK")
        except (OSError, IndexError):
            return 0, 0


def main(test):
    """Runs test(cluster), which returns a list of what went wrong."""
    c, code = Cluster(), 2
    try:
        wrong = test(c)
        code, verdict = (1, "BUG: " + "; ".join(wrong)) if wrong else (0, "OK")
    except Exception:
        traceback.print_exc()
        verdict = "HARNESS FAILED"
    finally:
        for p in c.nodes.values():
            p.kill()
            p.wait()
        shutil.rmtree(c.dir, ignore_errors=True)
    print(verdict)
    sys.exit(code)
