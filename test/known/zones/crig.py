"""What these scripts share: nodes as child processes, cuts, a delaying proxy, senders and the verdict."""

import datetime
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request

LEASEMAP = os.path.abspath(shutil.which(os.environ.get("LEASEMAP", "leasemap")) or "leasemap")
AGENT = os.path.abspath(shutil.which(os.environ.get("LEASEMAP_AGENT", "leasemap-agent")) or "leasemap-agent")
PORT, CONTROL, MODE = int(os.environ["PORT"]), os.environ.get("CONTROL") == "1", "".join(sys.argv[1:2])
COMMITS = {"0.4.0": "66138be", "0.4.1": "b3e646f6"}
FAST = ["--close-delay", "2s", "--outage-pause", "5s"]
TMP = tempfile.mkdtemp(prefix="admitted-")
CART, CHECKOUT, SEARCH = "10.4.0.1", "10.4.0.9", "10.4.0.2"
processes, stopping = [], threading.Event()


class HarnessError(Exception):
    pass


def say(*words):
    print(time.strftime("%H:%M:%S", time.gmtime()), *words, flush=True)


def path(*names):
    return os.path.join(TMP, *names)


def write(name, text):
    with open(path(name + ".new"), "w") as f:
        f.write(text)
    os.rename(path(name + ".new"), path(name))
    return path(name)


def run(*args, check=True, timeout=240, **more):
    done = subprocess.run([str(a) for a in args], capture_output=True, text=True, timeout=timeout, **more)
    done.text = (done.stdout + done.stderr).strip()
    if check and done.returncode != 0:
        raise HarnessError(f"{args[1:]} exited with {done.returncode}: {done.text[-1500:]}")
    return done


def isolate():
    """Runs the script again in a network namespace of its own, which has only loopback and ends with it."""
    if os.environ.get("ISOLATED") != str(os.getpid()):
        os.rmdir(TMP)
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "ISOLATED": str(os.getpid())})
    run("ip", "link", "set", "lo", "up")


def isolated():
    return os.environ.get("ISOLATED") == str(os.getpid())


def cut(one, other, how="drop"):
    """Stops the peer traffic between two lists of nodes, which it tells apart by their group ids."""
    if not isolated():
        raise HarnessError("a cut needs a namespace")
    rules = [f"meta skgid {a.gid} tcp dport {b.port + 100} {how}" for x, y in ((one, other), (other, one)) for a in x for b in y]
    run("nft", "-f", "-", input="table ip cut {\nchain out {\ntype filter hook output priority 0\n" + "\n".join(rules) + "\n}\n}\n")


def heal():
    if isolated():
        run("nft", "delete", "table", "ip", "cut")


def release(version):
    """Returns leasemap and leasemap-agent of an earlier release. $OLD may have them built, by commit."""
    commit = COMMITS[version]
    for where in (os.path.join(os.environ.get("OLD", TMP), commit), path(commit)):
        programs = where + "/leasemap", where + "/leasemap-agent"
        if all(map(os.path.exists, programs)):
            return programs
    os.makedirs(where + "/src")
    tree = subprocess.run(["git", "-C", os.environ["SRC"], "archive", commit], check=True, capture_output=True)
    subprocess.run(["tar", "x", "-C", where + "/src"], input=tree.stdout, check=True)
    subprocess.run(["go", "build", "-o", programs[0], "./cmd/leasemap"], cwd=where + "/src", check=True)
    subprocess.run(["go", "build", "-o", programs[1], "./cmd/leasemap-agent"], cwd=where + "/src/agent", check=True)
    return programs


def stamp(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def seconds(text):
    whole, _, part = text.rstrip("Z").partition(".")
    return datetime.datetime.strptime(whole, "%Y-%m-%dT%H:%M:%S").replace(tzinfo=datetime.timezone.utc).timestamp() + float("0." + (part or "0"))


def window(t=None):
    return int(t or time.time()) // 10 * 10


def sleep_to(t):
    time.sleep(max(0, t - time.time()))


def spawn(log, *args, **more):
    with open(path(log), "a") as out:
        processes.append(subprocess.Popen([str(a) for a in args], stdout=out, stderr=out, env={"GOMAXPROCS": "2", **os.environ}, **more))
    return processes[-1]


def stop(p, how=signal.SIGTERM):
    p.send_signal(how)
    p.wait(60)


def until(what, test, limit=90, must=True):
    end = time.time() + limit
    while time.time() < end:
        try:
            if got := test():
                return got
        except (OSError, KeyError, HarnessError):
            pass
        time.sleep(0.3)
    if must:
        raise HarnessError("gave up waiting for " + what)


class Node:
    """Takes PORT+number for clients, and 100 more for peers."""

    ca = token = None

    def __init__(self, name, number, folder=None, program=LEASEMAP):
        self.name, self.port, self.gid, self.program, self.process = name, PORT + number, 61000 + number, program, None
        self.dir, self.to, self.peer = path(folder or name), f"127.0.0.1:{self.port}", f"127.0.0.1:{self.port + 100}"

    def start(self, *flags):
        self.flags = flags or self.flags
        self.process = spawn(
            self.dir + ".log",
            self.program,
            "serve",
            "--name",
            self.name,
            "--data",
            self.dir,
            "--listen",
            self.to,
            "--peer-listen",
            self.peer,
            *self.flags,
            **({"group": self.gid} if isolated() else {}),
        )

    def stop(self, how=signal.SIGTERM):
        stop(self.process, how)

    def kill(self):
        self.stop(signal.SIGKILL)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def cli(self, *args, **more):
        return run(self.program, *args, "--to", self.to, **more)

    def http(self, where, body=None, timeout=20, token=None):
        """Gives the status, or 0 if there was no answer, and the body."""
        handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.ca or PLAIN)]
        request = urllib.request.Request(
            f"http{'s' * bool(self.ca)}://{self.to}{where}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer " + (token or self.token)} if self.token else {},
        )
        try:
            with urllib.request.build_opener(*handlers).open(request, timeout=timeout) as answer:
                code, text = answer.status, answer.read()
        except urllib.error.HTTPError as refusal:
            code, text = refusal.code, refusal.read()
        except OSError as failure:
            return 0, {"error": str(failure)}
        return code, json.loads(text) if text[:1] == b"{" else {"text": text.decode()}

    def post(self, where, body, limit=60, **more):
        """Sends a request until it has a fate."""
        end = time.time() + limit
        while True:
            code, answer = self.http(where, body, **more)
            if code not in (0, 429, 503) or time.time() > end or stopping.wait(0.2):
                return code, answer

    def send(self, where, body, **more):
        code, answer = self.post(where, body, **more)
        if code != 200:
            raise HarnessError(f"{where} gave {code}: {answer}")
        return answer

    def leases(self, before, *events, source="sched", **fields):
        return self.send("/v1/leases", {"source": source, "events": events, **({"complete_before": stamp(before)} if before else {}), **fields})

    def flows(self, seq, before, *flows, **fields):
        return self.send("/v1/flows", batch(seq, before, *flows, **fields))

    def get(self, where, **query):
        return self.send(where + "?" + urllib.parse.urlencode(query), None)

    def status(self):
        return self.http("/v1/status", timeout=5)[1]

    def ask(self, start, end, where="/v1/edges", **query):
        return self.get(where, **{"from": stamp(start), "to": stamp(end)}, **query)

    def final(self, start, end, wait=90, must=True, **query):
        """Gives the edges of a range once that is final."""
        return until("final windows", lambda: (a := self.ask(start, end, **query)) and not a["partial"] and seconds(a["final_before"]) >= end and a, wait, must)

    def sources(self, **query):
        return {s["name"]: s for s in self.get("/v1/sources", **query)["sources"]}


PLAIN = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


def peers(nodes):
    return ["--peers", ",".join(n.peer for n in nodes)]


def healthy(nodes, limit=90, must=True):
    return until("a healthy cluster", lambda: all(n.status()["healthy"] for n in nodes), limit, must)


def found(nodes: list[Node]) -> None:
    """Earlier releases have no init, and found their cluster on --create."""
    nodes[0].cli("init", check=False)
    healthy(nodes)


def cluster(*flags, name="", first=0, program=LEASEMAP, backup=None):
    """Founds a cluster of three, or restores one."""
    nodes = [Node(n, first + i, name + n, program) for i, n in enumerate("abc")]
    for n in nodes:
        if backup:
            run(program, "restore", backup, "--data", n.dir, "--name", n.name, "--founders", ",".join(f"{m.name}={m.peer}" for m in nodes))
        n.start("--create", *peers(nodes), *flags)
    found(nodes)
    return nodes


def down(nodes):
    for n in nodes:
        n.process.terminate()
    for n in nodes:
        n.process.wait(60)


class Delay:
    """A proxy that takes one request at once, and hands it to a node when told to, as a congested load balancer does."""

    def __init__(self, node, where, body):
        self.node = node
        with socket.create_server(("127.0.0.1", PORT + 50)) as server:
            threading.Thread(target=Node("proxy", 50).http, args=(where, body, 1), daemon=True).start()  # The sender gives up after a second.
            with server.accept()[0] as sender:
                self.request = b"".join(iter(lambda: sender.recv(65536), b""))

    def deliver(self):
        with socket.create_connection(("127.0.0.1", self.node.port), 30) as s:
            s.sendall(self.request)
            answer = b"".join(iter(lambda: s.recv(65536), b"")).decode()
        return answer.split()[1], answer.partition("\r\n\r\n")[2].strip()


def every(step, pause=1, limit=900):
    """Calls step(1), step(2) and so on in the background, until the event that it gives is set."""
    over = threading.Event()

    def loop():
        for n in range(1, limit):
            try:
                step(n)
            except HarnessError as failure:
                if not stopping.is_set() and not over.is_set():
                    say("a sender:", failure)
            if over.wait(pause) or stopping.is_set():
                return

    threading.Thread(target=loop, daemon=True).start()
    return over


def fleet(node):
    """Leases cart, search and checkout, and keeps a lease source and an idle probe current."""
    node.leases(None, *tenants(time.time() - 7200))
    began = stamp(time.time())
    return every(lambda _: (node.leases(time.time()), node.flows(0, time.time(), source="steady", watching_since=began)))


def tenants(t):
    return [acquire(t, CART, "cart"), acquire(t, SEARCH, "search"), acquire(t, CHECKOUT, "checkout")]


def batch(seq, before, *flows, source="probe", run="r", **fields):
    return {"source": source, "run": run, "flows": flows, **({"seq": seq} if seq else {}), **({"complete_before": stamp(before)} if before else {}), **fields}


def flow(t, src, dst=CHECKOUT, port=80, **more):
    return {"time": stamp(t), "src": src + ":40000", "dst": f"{dst}:{port}", **more}


def acquire(t, address, service, **more):
    return {"kind": "acquire", "time": stamp(t), "address": address, "workload": service + "-1", "service": service, **more}


def released(t, address, service):
    return {"kind": "release", "time": stamp(t), "address": address, "workload": service + "-1"}


def edges(answer, key="edges"):
    return {(e["caller"], e["callee"]): e["flows"] for e in answer.get(key) or []}


def codes(answer):
    return sorted({w["code"] for w in answer.get("warnings") or []})


def brief(answer):
    states = sorted({w["state"] for w in answer["windows"]})
    return f"edges {edges(answer)}, late {edges(answer, 'late')}, windows {states}, watched {answer['watched_seconds']} s, warnings {codes(answer)}"


def main(test):
    """Runs a test that returns what is wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = test()
        code, verdict = (1, "BUG: " + wrong) if wrong else (0, "OK: the bug did not show")
    except Exception as failure:
        traceback.print_exc()
        code, verdict = 2, f"HARNESS FAILED: {failure}"
    finally:
        stopping.set()
        for p in processes:
            if p.poll() is None:
                p.kill()
                p.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(TMP, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(code)
