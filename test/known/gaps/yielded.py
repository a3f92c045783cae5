"""A listing brings back a claim that had yielded for good. The argument names the story, and CONTROL=1 leaves its trigger out."""

from typing import Any

from rig import *

STORY, IP, DB = sys.argv[1], "10.0.0.7", acquire("10.0.0.1", "db")


def say(c: Cluster, events: list[Any], t: float | None, **more: Any) -> Any:
    return c.post("/v1/leases", {"source": "scheduler", "run": "r", "events": events, **({"complete_before": at(t)} if t else {}), **more})


def for_good() -> str:
    c = Cluster().up()

    def lists(source: str, run: str, t: int, *tenants: tuple[str, int]) -> None:
        claims = [{"address": IP, "workload": s, "service": s, "since": at(x), "sure": {"from": at(x)}, "yields": "for_good"} for s, x in tenants]
        c.post("/v1/leases", {"source": source, "open": True, "run": run, "claims": claims, "complete_before": at(t)})

    say(c, [DB], 0)
    lists("west", "1", 400, ("job", 0))
    lists("east", "1", 215 if CONTROL else 205, ("cart", 210))
    lists("east", "2", 400)
    now = c.ask(0, "/v1/whois", address=IP, at=time.time() + 5)
    return "job, which cart had ended for good, has the address again" if now["service"] == "job" else ""


run({"for-good": for_good}[STORY])
