"""What the crews' scripts share: `leasemap serve` nodes on loopback, senders, and the verdict. Ports PORT to PORT+199."""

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
PORT = int(os.environ["PORT"])
CONTROL = os.environ.get("CONTROL") == "1"
TMP = tempfile.mkdtemp(prefix="crews-")
FAST = ["--close-delay", "2s", "--outage-pause", "5s"]
ENV = {k: v for k, v in os.environ.items() if not k.startswith("LEASEMAP_") and "proxy" not in k.lower()}
ENV["GOMAXPROCS"] = "2"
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


def stamp(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def seconds(text):
    whole, _, part = text.rstrip("Z").partition(".")
    at = datetime.datetime.strptime(whole, "%Y-%m-%dT%H:%M:%S").replace(tzinfo=datetime.timezone.utc)
    return at.timestamp() + float("0." + (part or "0"))


def run(*args, check=True, timeout=180, **more):
    done = subprocess.run([str(a) for a in args], capture_output=True, text=True, timeout=timeout, env=ENV, **more)
    done.text = (done.stdout + done.stderr).strip()
    if check and done.returncode != 0:
        raise HarnessError(f"{args[1:]} exited with {done.returncode}: {done.text[-1500:]}")
    return done


def spawn(log, *args):
    with open(path(log), "a") as out:
        p = subprocess.Popen([str(a) for a in args], stdout=out, stderr=out, env=ENV)
    processes.append(p)
    return p


def until(what, test, limit=120, must=True):
    end = time.time() + limit
    while time.time() < end:
        try:
            if got := test():
                return got
        except (OSError, KeyError, ValueError, HarnessError):
            pass
        time.sleep(0.3)
    if must:
        raise HarnessError("gave up waiting for " + what)
    return None


class Cluster:
    """Node i is named ni, and takes PORT+offset+i and PORT+offset+100+i. With tls, each has a copy of its credentials."""

    def __init__(self, name="c", offset=0, flags=FAST, tls=False, proxied=False):
        self.name, self.port, self.flags, self.tls, self.proxied = name, PORT + offset, list(flags), tls, proxied
        self.nodes, self.zones, self.founders, self.cuts, self.pipes = {}, {}, [], set(), []
        self.paused, self.delay = set(), 0
        self.creds, self.token, self.ca = path("creds"), path("creds", "admin.token"), path("creds", "ca.pem")

    def addr(self, i):
        return f"127.0.0.1:{self.port + i}"

    def peer(self, i):
        return f"127.0.0.{2 if self.proxied else 1}:{self.port + 100 + i}"

    def data(self, i):
        return path(f"{self.name}-n{i}")

    def etc(self, i):
        return path(f"{self.name}-etc{i}")

    @property
    def to(self):
        return ",".join(self.addr(i) for i in sorted(self.nodes))

    def credentials(self, *args):
        return run(LEASEMAP, "credentials", args[0], self.creds, *args[1:])

    def copy_credentials(self, *nodes):
        for i in nodes:
            shutil.copytree(f"{self.creds}/hosts/h{i}", self.etc(i), dirs_exist_ok=True)

    def start(self, i, *flags):
        more = ["--zone", self.zones[i]] if self.zones.get(i) else []
        if self.tls:
            if not os.path.exists(self.etc(i)):
                run(LEASEMAP, "credentials", self.creds, f"h{i}")
                self.copy_credentials(i)
            more += ["--credentials", self.etc(i)]
        if self.proxied:
            more += ["--advertise", "127.0.0.2"]
            if i not in self.nodes:
                self.proxy(i)
        peers = self.founders if "--create" in flags else sorted({*self.founders, *self.nodes})
        self.nodes[i] = spawn(
            f"{self.name}-n{i}.log",
            LEASEMAP,
            "serve",
            "--data",
            self.data(i),
            "--name",
            f"n{i}",
            "--listen",
            self.addr(i),
            "--peer-listen",
            f"127.0.0.1:{self.port + 100 + i}",
            "--peers",
            ",".join(map(self.peer, peers)),
            *self.flags,
            *more,
            *flags,
        )

    def create(self, zones=("", "", ""), *flags):
        self.zones, self.founders = dict(enumerate(zones)), list(range(len(zones)))
        for i in self.founders:
            self.start(i, "--create", *flags)
        self.cli("init", check=False)  # An earlier release needs none.
        self.wait_healthy()
        return self

    def restore(self, file, zones=("", "", ""), *flags):
        self.zones, self.founders = dict(enumerate(zones)), list(range(len(zones)))
        founders = ",".join(f"n{i}={self.peer(i)}" for i in self.founders)
        for i in self.founders:
            run(LEASEMAP, "restore", file, "--data", self.data(i), "--name", f"n{i}", "--founders", founders)
        for i in self.founders:
            self.start(i, *flags)
        self.wait_healthy()
        return self

    def stop(self, *nodes, how=signal.SIGKILL):
        nodes = nodes or list(self.nodes)
        for i in nodes:
            self.nodes[i].send_signal(how)
        for i in nodes:
            self.nodes[i].wait(30)

    def live(self):
        return [i for i in sorted(self.nodes) if self.nodes[i].poll() is None and i not in self.paused]

    def wait_healthy(self, limit=90, must=True):
        return until("a healthy cluster", lambda: all(self.status(i)["healthy"] for i in self.live()), limit, must)

    def status(self, node=0):
        return self.http("/v1/status", node=node, timeout=5)[1]

    def proxy(self, i):
        """Passes node i's traffic on. A peer's greeting names its address, so a link can be cut."""

        def pump(a, b, first=b""):
            try:
                b.sendall(first)
                while data := a.recv(1 << 20):
                    time.sleep(self.delay)
                    b.sendall(data)
            except OSError:
                pass
            for s in a, b:
                hang_up(s)

        def carry(a, port):
            try:
                b = socket.create_connection(("127.0.0.1", port))
                for s in a, b:
                    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                first = a.recv(1 << 16)
            except OSError:
                return a.close()
            link = frozenset([i, *[j for j in list(self.nodes) if self.peer(j).encode() in first and j != i][:1]])
            if link in self.cuts and port >= self.port + 100:
                return a.close(), b.close()
            if port >= self.port + 100:
                self.pipes.append((link, a))
            threading.Thread(target=pump, args=(b, a), daemon=True).start()
            pump(a, b, first)

        def accept(server, port):
            while True:
                threading.Thread(target=carry, args=(server.accept()[0], port), daemon=True).start()

        for port in self.port + i, self.port + 100 + i:
            threading.Thread(target=accept, args=(socket.create_server(("127.0.0.2", port)), port), daemon=True).start()

    def cut(self, i, j):
        self.cuts.add(frozenset([i, j]))
        for link, s in self.pipes:
            if link in self.cuts:
                hang_up(s)

    def access(self, token=None):
        return ["--ca", self.ca, "--token", "@" + (token or self.token)] if self.tls else []

    def cli(self, *args, to=None, **more):
        return run(LEASEMAP, *args, "--to", to or self.to, *self.access(), **more)

    def http(self, where, body=None, node=0, timeout=25):
        handlers, headers = [urllib.request.ProxyHandler({})], {}
        if self.tls:
            trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            trust.load_verify_locations(self.ca)
            handlers.append(urllib.request.HTTPSHandler(context=trust))
            with open(self.token) as f:
                headers["Authorization"] = "Bearer " + f.read().strip()
        opener = urllib.request.OpenerDirector()
        for h in handlers + [urllib.request.HTTPHandler()]:
            opener.add_handler(h)
        url = f"http{'s' if self.tls else ''}://{self.addr(node)}{where}"
        with opener.open(urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers), timeout=timeout) as answer:
            text = answer.read()
            return answer.status, json.loads(text) if text[:1] == b"{" else text

    def post(self, where, body, limit=90, node=None, timeout=25):
        """Sends a request until it has a fate."""
        end, turn = time.time() + limit, 0
        while time.time() < end and not stopping.is_set():
            live = self.live() or [0]
            try:
                code, answer = self.http(where, body, live[turn % len(live)] if node is None or turn else node, timeout)
                if code not in (429, 503):
                    return code, answer
            except Exception:
                pass
            turn += 1
            time.sleep(0.2)
        raise HarnessError("no answer to " + where)

    def send(self, where, body, **more):
        code, answer = self.post(where, body, **more)
        if code != 200:
            raise HarnessError(f"{where} gave {code}: {answer}")
        return answer

    def leases(self, source, **fields):
        return self.send("/v1/leases", {"source": source, "events": [], **fields})

    def flows(self, source, seq, flows, **fields):
        return self.send("/v1/flows", {"source": source, "run": "r", "seq": seq, "flows": flows, **fields})

    def get(self, where, node=None, **query):
        return self.send(where + "?" + urllib.parse.urlencode({k.rstrip("_"): v for k, v in query.items()}), None, node=node)

    def ask(self, where, start, end, **query):
        return self.get(where, from_=stamp(start), to=stamp(end), **query)

    def final(self):
        return seconds(self.get("/v1/status")["final_before"])

    def wait_final(self, t, limit=150, must=True):
        def there():
            answer = self.ask("/v1/hops", t - 10, t)
            return not answer["partial"] and seconds(answer["final_before"]) >= t

        return until("final windows up to " + stamp(t), there, limit, must)

    def sources(self, **query):
        return {s["name"]: s for s in self.get("/v1/sources", **query)["sources"]}

    def static(self, lines, *flags, name="static", token=None):
        return spawn(name + ".log", AGENT, "static", "--dir", path(name), "--to", self.to, *self.access(token), *flags, write(name + ".txt", lines))


def hang_up(s):
    try:
        s.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def flow(t, src, dst, **more):
    return {"time": stamp(t), "src": src + ":40000", "dst": dst if ":" in dst else dst + ":80", **more}


def acquire(t, address, service, workload=None, **more):
    return {"kind": "acquire", "time": stamp(t), "address": address, "workload": workload or service + "-1", "service": service, **more}


def edges(answer, key="edges"):
    return {(e["caller"], e["callee"], *(e.get("via") or [])): e["flows"] for e in answer[key]}


def codes(answer):
    return sorted({w["code"] for w in answer.get("warnings") or []})


class Probe(threading.Thread):
    """Sends calls(t) for each second, in order, with stated progress. It keeps its batches through an outage."""

    def __init__(self, cluster, name, calls, limit=900):
        super().__init__(daemon=True)
        self.cluster, self.name, self.calls, self.limit = cluster, name, calls, limit
        self.began, self.sent, self.late, self.over, self.acks = int(time.time()), [], [], threading.Event(), []
        self.start()

    def run(self):
        for n in range(self.limit):
            t = self.began + n
            if self.over.wait(max(0, t + 1 - time.time())) or stopping.is_set():
                return
            flows = self.calls(t + 0.5)
            body = {"source": self.name, "run": "r", "seq": n + 1, "flows": flows, "complete_before": stamp(t + 1)}
            while True:
                try:
                    code, _ = self.cluster.post("/v1/flows", body, 3, timeout=3)
                    break
                except HarnessError:
                    if stopping.is_set():
                        return
            (self.sent if code == 200 else self.late).extend(flows)
            self.acks.append(time.time())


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
        if os.environ.get("KEEP"):
            say("kept", TMP)
        else:
            shutil.rmtree(TMP, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(code)
