"""Runs program.go, built against $SRC, or the binary $PROGRAM."""

import functools
from typing import Any

from rig import *

IP, DB = "10.0.0.7", acquire("10.0.0.1", "db")


@functools.cache
def build() -> str:
    if path := os.environ.get("PROGRAM"):
        return path
    folder = tempfile.mkdtemp(prefix="gaps-")
    atexit.register(shutil.rmtree, folder)
    subprocess.run(["go", "build", "-o", folder + "/p", os.path.dirname(os.path.abspath(__file__)) + "/program.go"], cwd=os.environ["SRC"], check=True)
    return folder + "/p"


class Program:
    def __init__(self, name: str = "scheduler", resumes: bool = False, scope: str = "") -> None:
        nodes = [f"127.0.0.1:{PORT + i}" for i in (0, 2, 4, 10, 12, 14)]
        self.p = subprocess.Popen([build(), name, str(resumes), *nodes], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        atexit.register(self.kill)
        if scope:
            self.scope(scope)

    def scope(self, prefix: str) -> None:
        print(json.dumps({"op": "scope", "scope": [prefix]}), file=self.p.stdin, flush=True)
        self.p.stdout.readline()

    def ask(self, op: str, events: Any = (), t: float | None = None) -> Any:
        print(json.dumps({"op": op, "events": events, **({"time": at(t)} if t else {})}), file=self.p.stdin, flush=True)
        return json.loads(self.p.stdout.readline())

    def do(self, op: str, events: Any = (), t: float | None = None) -> bool:
        """Returns MustList."""
        r = self.ask(op, events, t)
        if "err" in r:
            raise RuntimeError((op, r))
        return r["must"]

    def step(self, events: Any, current: Any, t: float | None) -> bool:
        """One turn of the manual's loop."""
        if must := self.do("send", events, t):
            self.do("list", current, t)
        return must

    def kill(self) -> None:
        self.p.kill()
        self.p.wait()


def other(c: Cluster, events: Any, t: float, name: str = "network") -> Any:
    return c.post("/v1/leases", {"source": name, "run": "r", "events": events, "complete_before": at(t)})


def retire(c: Cluster, name: str = "scheduler") -> None:
    order = {"name": name, "kind": "leases", "action": "retire"}
    c.post("/v1/sources", order | {"ticket": c.post("/v1/tickets", {"source": order})["ticket"]})


def caller(c: Cluster, t: int = 350) -> str:
    """Returns who has the address's calls in a final window."""
    flows = [flow(t + i, IP, "10.0.0.1") for i in range(1, 10)]
    c.post("/v1/flows", {"source": "probe", "run": "r", "seq": 1, "watching_since": at(0), "complete_before": at(400), "flows": flows})
    final(c, 400)
    a = view(c, "edges", t, t + 10)
    now = c.ask(0, "/v1/whois", address=IP)
    print([(e["caller"], e["callee"], e["flows"], e["confirmed"]) for e in a["edges"]], a["windows"][0]["state"], codes(a), "owner now:", now.get("service"))
    return a["edges"][0]["caller"]


def report(c: Cluster, name: str, news: list[Any], earlier: list[Any], **more: Any) -> None:
    """Sends a source's news up to 400 s, and lists if it must."""
    beat = {"source": name, "run": "r", "events": news, "complete_before": at(400)}
    if (answer := c.post("/v1/leases", beat | more)).get("must_list"):
        c.post("/v1/leases", beat | {"events": earlier + news, "listed": answer["restored_at"]})
