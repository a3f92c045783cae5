"""A real three-node cluster on loopback, and a small fleet that is replayed into it in old time.

Needs $LEASEMAP (the binary) and $PORT (PORT to PORT+199). Times are Unix seconds.
"""

import datetime
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request

iso = lambda t: datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
unix = lambda s: datetime.datetime.fromisoformat(s.replace("Z", "+00:00")).timestamp()
clock = lambda t: iso(t)[11:19] if t else "-"
folder = None


def up():
    global folder
    binary, port = os.environ["LEASEMAP"], os.environ["PORT"]
    folder = tempfile.mkdtemp()
    subprocess.run([binary, "up", "--dir", folder + "/c", "--port", port], check=True, capture_output=True)


def down():
    if folder:
        if os.path.exists(folder + "/c"):
            subprocess.run([os.environ["LEASEMAP"], "down", "--dir", folder + "/c"], capture_output=True)
        shutil.rmtree(folder, ignore_errors=True)


def http(path, body=None, optional=False):
    """The JSON answer, or None if an optional path does not exist. Repeats a request on 429 and 503."""
    url, deadline = f"http://127.0.0.1:{os.environ['PORT']}{path}", time.time() + 30
    while True:
        try:
            with urllib.request.urlopen(url, body and json.dumps(body).encode(), timeout=30) as r:
                answer = json.load(r)
                if r.status != 200 or answer.get("too_late"):
                    raise RuntimeError(f"{path}: the replay came too late: {answer}")
                return answer
        except urllib.error.HTTPError as e:
            if e.code == 404 and optional:
                return None
            if e.code not in (429, 503) or time.time() > deadline:
                raise RuntimeError(f"{path}: {e.code} {e.read()[:300]}") from None
            time.sleep(0.3)


def ask(path, start=None, end=None, optional=False, **query):
    query.update({k: iso(t) for k, t in (("from", start), ("to", end)) if t})
    return http(f"/v1/{path}?{urllib.parse.urlencode(query)}", optional=optional)


def during(*spans, share=1, otherwise=0):
    """A function of time that gives share inside the (start, end) spans."""
    return lambda t: share if any(a <= t < b for a, b in spans) else otherwise


class Fleet:
    def __init__(self, start):
        self.start, self.address, self.events, self.streams = start, {}, [], []
        self.random = random.Random(1)

    def service(self, name, role="service"):
        if name not in self.address:
            n = len(self.address)
            self.address[name] = f"10.0.{n // 200}.{n % 200 + 1}"
            self.event("acquire", self.start - 60, address=self.address[name], workload=name + "-1", service=name, role=role)
        return self.address[name]

    def event(self, kind, t, **fields):
        self.events.append((t, dict(kind=kind, time=iso(t), **fields)))

    def release(self, name, t):
        self.event("release", t, address=self.address[name], workload=name + "-1")

    def route(self, gateway, port, backend):
        self.service(gateway, "gateway"), self.service(backend)
        self.event("route", self.start - 60, service=gateway, port=port, backend=backend, backend_port=8080)

    def calls(self, caller, callee, rate, fail=0, via=None, dropped=0):
        """rate, fail and dropped are numbers or functions of time. via is (gateway, port): the call to the
        gateway then succeeds, and its relay fails, or is never made if it is dropped."""
        timed = [x if callable(x) else (lambda t, x=x: x) for x in (rate, fail, dropped)]
        self.streams.append((self.service(caller), self.service(callee), via, *timed))

    def second(self, t):
        chance = self.random.random
        for src, dst, via, rate, fail, dropped in self.streams:
            for _ in range(int(rate(t)) + (chance() < rate(t) % 1)):
                at, source = iso(t + chance() * 0.99), src
                if via:
                    source = self.address[via[0]]
                    yield dict(time=at, src=f"{src}:{self.random.randint(32768, 60000)}", dst=f"{source}:{via[1]}")
                    if chance() < dropped(t):
                        continue
                yield dict(time=at, src=f"{source}:{self.random.randint(32768, 60000)}", dst=f"{dst}:8080", failed=chance() < fail(t))

    def replay(self, end, final=None):
        """Sends everything before end, and waits until it is all counted and is final up to final."""
        events, sent = [e for _, e in sorted(self.events, key=lambda e: e[0])], 0
        http("/v1/leases", dict(source="scheduler", events=events, complete_before=iso(self.start)))
        for seq, t in enumerate(range(self.start, end, 120), 1):
            until = min(end, t + 120)
            flows = [f for s in range(t, until) for f in self.second(s)]
            sent += len(flows)
            http("/v1/flows", dict(source="probe", run="r", seq=seq, flows=flows, complete_before=iso(until)))
            http("/v1/leases", dict(source="scheduler", events=[], complete_before=iso(until)))
        deadline = time.time() + 70
        while True:
            a = ask("hops", self.start, end, limit=1)
            if a["flows"] == sent and unix(a["final_before"]) >= (final or end):
                return
            if time.time() > deadline:
                raise RuntimeError(f"{a['flows']} of {sent} flows are counted, final before {a['final_before']}")
            time.sleep(0.3)


def rows(service, start=None, end=None, **query):
    """The failing rows of /v1/edges."""
    return ask("edges", start, end, callee=service, limit=0, **query).get("failing") or []


def spells(service, start, end, doubtful=False):
    """{caller: [(since, until, object)]}: each time that the API says a caller failed or was hit, in the failing
    rows, the unrelayed list or /v1/outages if it is served. A row that is too few to judge counts only if doubtful."""
    told, answer = {}, ask("edges", start, end, callee=service, limit=0)

    def tell(callers, o):
        until = None if o.get("ongoing") else o.get("until") or o.get("ended") or o.get("last_failed")
        for c in callers:
            told.setdefault(c, []).append((unix(o["since"]), until and unix(until), o))

    for r in answer.get("failing") or []:
        if doubtful or not r.get("inconclusive") or r.get("unrecovered"):
            nested = [o for v in r.values() if isinstance(v, list) for o in v if isinstance(o, dict) and "since" in o]
            for o in [r, *nested]:
                tell([r["caller"], *(r.get("behind") or [])], o)
    for e in answer.get("edges") or []:
        if e.get("unrelayed_since"):
            tell([e["caller"]], dict(since=e["unrelayed_since"], until=e.get("unrelayed_until")))
    for outage in (ask("outages", start, end, optional=True, service=service) or {}).get("outages") or []:
        for v in outage.get("victims") or []:
            tell([v["caller"]], v)
    return told


def has(told, caller, since, until, within=20):
    """Whether a caller has a spell with those times."""
    return any(abs(a - since) <= within and b and abs(b - until) <= within for a, b, _ in told.get(caller, []))
