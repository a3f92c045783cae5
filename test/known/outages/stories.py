"""Outages that every range must tell alike, asked through the HTTP API.

Usage: LEASEMAP=BINARY PORT=N [CONTROL=1] stories.py CASE

Exits 1 with a last line "BUG: ..." if the fault shows, 0 if it does not, and 2 if the harness failed.
CONTROL=1 leaves the trigger out, and must exit 0.
"""

import os
import signal
import sys
import time
import traceback

import rig
from rig import Fleet, ask, clock, during, has, iso, rows, spells, unix

CONTROL, CASES = os.environ.get("CONTROL") == "1", {}
MINUTE, HOUR = 60, 3600
END = int(time.time()) // 60 * 60 - MINUTE  # Old enough to become final at once.


def case(f):
    """A case returns what is wrong, or nothing."""
    CASES[f.__name__.replace("_", "-")] = f
    return f


def require(condition, what):
    if not condition:
        raise RuntimeError("the case proves nothing: " + what)


def show(title, told):
    print(title + ":", "; ".join(f"{c} {clock(a)}-{clock(b)}" for c in sorted(told) for a, b, _ in told[c]) or "nobody")
    return told


@case
def gave_up():
    """A caller fails every call for 20 s, and never calls again. Control: it keeps calling."""
    a, b = END - 10 * MINUTE, END - 7 * MINUTE
    f = Fleet(END - HOUR)
    f.calls("web", "checkout", 12, during((a, b)))
    f.calls("cart", "checkout", 4, during((a, b)))
    f.calls("crashed", "checkout", 3 if CONTROL else during((0, a + 20), share=3), during((a, b)))
    f.replay(END)
    missing = []
    for when, end in (("during", a + 2 * MINUTE), ("after", END)):
        told = show(when, spells("checkout", end - 30 * MINUTE, end, doubtful=True))
        require("web" in told, "the steady caller is not listed")
        if "crashed" not in told:
            missing.append(when)
    if missing:
        return f"a caller that failed 60 of its last 60 calls is in no failing row of a 30-minute range, {' or '.join(missing)} the outage"


@case
def unrelayed_earlier():
    """A gateway relays nothing for six minutes. Control: it makes the relays, and they fail."""
    a, b = END - 13 * MINUTE, END - 7 * MINUTE
    f = Fleet(END - HOUR)
    f.route("edge-gw", 8444, "orders"), f.route("edge-gw", 8450, "catalog")
    for c in ("partner", "kiosk"):
        f.calls(c, "orders", 2, during((a, b)), via=("edge-gw", 8444), dropped=0 if CONTROL else during((a, b)))
    f.calls("browser", "catalog", 2, via=("edge-gw", 8450))
    f.calls("web", "orders", 3, during((a, b)))
    f.replay(END)
    show("inside the outage", spells("orders", a + MINUTE, b - 30))
    wrong = []
    for minutes in (15, 30):
        told = show(f"{minutes} min", spells("orders", END - minutes * MINUTE, END))
        require("web" in told, "the direct caller is not listed")
        wrong += [f"{c} at {minutes} min" for c in ("partner", "kiosk") if c not in told]
    if wrong:
        return "callers whose 720 calls were not relayed look healthy afterwards: " + ", ".join(wrong)


@case
def wide_range():
    """A two-minute total outage over background failures, in wide ranges. Control: ranges of up to an hour."""
    end = END // 600 * 600  # Elsewhere on the clock, the victims may be listed with times rounded to 10 minutes.
    a, b = end - 8 * MINUTE - 10, end - 6 * MINUTE - 10
    f = Fleet(end - 75 * MINUTE)
    victims = {f"caller-{i}": x for i, x in enumerate([(12, 0.01), (4, 0.005), (3, 0.03), (1, 0.005), (2, 0.02), (1.5, 0.01), (6, 0.02), (2, 0.005)])}
    for c, (rate, background) in victims.items():
        f.calls(c, "checkout", rate, during((a, b), otherwise=background))
    f.replay(end)
    print(f"truth: {clock(a)}-{clock(b)}")
    wrong = []
    for name, length in [("1 h", HOUR)] + ([("30 min", HOUR // 2)] if CONTROL else [("6 h", 6 * HOUR), ("1 d", 24 * HOUR), ("7 d", 168 * HOUR)]):
        told = show(name, spells("checkout", end - length, end))
        missing = sum(c not in told for c in victims)
        mistimed = sum(c in told and not has(told, c, a, b, within=30) for c in victims)
        if missing or mistimed:
            wrong.append(f"{name}: {missing} missing, {mistimed} mistimed")
    if wrong:
        return f"of {len(victims)} victims of a two-minute total outage, at " + "; ".join(wrong)


@case
def two_outages():
    """Five minutes down, and 30 s more nine minutes later. Control: only the first."""
    first, second = (END - 22 * MINUTE, END - 17 * MINUTE), (END - 8 * MINUTE, END - 8 * MINUTE + 30)
    outages, callers = [first] if CONTROL else [first, second], {"web": 12, "cart": 4, "mobile": 3}
    f = Fleet(END - HOUR)
    for c, rate in callers.items():
        f.calls(c, "inventory", rate, during(*outages))
    f.replay(END)
    told = show("30 min", spells("inventory", END - 30 * MINUTE, END))
    for a, b in outages:
        untold = [c for c in callers if not has(told, c, a, b)]
        if untold:
            return f"a 30-minute range does not tell of the {b - a} s outage at {clock(a)} for {', '.join(untold)}"


@case
def red_again():
    """Quiet callers recover from a 50 s outage, over 2% background failures. Control: no background."""
    a, b = END - 5 * MINUTE, END - 5 * MINUTE + 50
    f = Fleet(END - 30 * MINUTE)
    for i in range(40):
        f.calls(f"quiet-{i}", "reviews", 0.3 + 0.05 * (i % 5), during((a, b), otherwise=0 if CONTROL else 0.02))
    f.calls("web", "reviews", 10, during((a, b), otherwise=0 if CONTROL else 0.02))
    f.replay(END)
    require(any(r.get("ongoing") for r in rows("reviews", b - 5 * MINUTE, b)), "the outage itself is not ongoing")
    red = [
        (after, r)
        for after in range(40, 150, 10)
        for r in rows("reviews", b + after - 5 * MINUTE, b + after)
        if r.get("ongoing") and r["recent_failed"] <= 1 and unix(r["since"]) < b
    ]
    for after, r in red:
        print(f"{after} s after the end: {r['caller']} is ongoing since {r['since']}, on {r['recent_failed']} of {r['recent_flows']}")
    if red:
        after, r = red[-1]
        return (
            f"{len({r['caller'] for _, r in red})} of 40 recovered callers are ongoing again since the outage, "
            f"one {after} s after its end on {r['recent_failed']} failure in {r['recent_flows']} flows"
        )


@case
def early_since():
    """An outage begins for callers at 1/s with 2% background failures. Control: no background."""
    a = END - 4 * MINUTE
    f = Fleet(END - 70 * MINUTE)
    for i in range(30):
        f.calls(f"caller-{i}", "search", 1, during((a, END), otherwise=0 if CONTROL else 0.02))
    f.replay(END)
    seen = {}
    for end in (a + 30, a + MINUTE, a + 2 * MINUTE, END):
        for minutes in (5, 15, 30, 60):
            ongoing = [r for r in rows("search", end - minutes * MINUTE, end) if r.get("ongoing")]
            require(len(ongoing) == 30, f"only {len(ongoing)} of 30 callers are ongoing")
            for r in ongoing:
                seen.setdefault(r["caller"], set()).add(int(a - unix(r["since"])))
    early = {c: sorted(s) for c, s in seen.items() if max(s) > 20}
    print("seconds early, over all ranges:", early)
    if early:
        return (
            f"since is over 20 s before the outage for {len(early)} of 30 callers, by up to {max(map(max, early.values()))} s, "
            f"and moves with the range for {sum(len(s) > 1 for s in early.values())} of them"
        )


@case
def pods_gone():
    """A failing service's leases are released, and its callers go on failing there. Control: the leases stay."""
    now = int(time.time())
    gone, callers = now - 45, [f"caller-{i}" for i in range(5)]
    f = Fleet(now // 10 * 10 - 20 * MINUTE)
    for c in callers:
        f.calls(c, "ledger", 1, during((gone - 36, now)))
    if not CONTROL:
        f.release("ledger", gone)
    f.replay(now, final=now - MINUTE)
    answer = ask("edges", callee="ledger", since="5m")
    failing = answer.get("failing") or []
    print("warnings:", [w["code"] for w in answer.get("warnings") or []], *failing, sep="\n")
    ongoing = {r["caller"] for r in failing if r.get("ongoing")}
    if not ongoing >= set(callers):
        return (
            f"45 s after a failing service's leases were released, {len(ongoing)} of 5 callers that still fail every call are ongoing; "
            f"{sum(bool(r.get('inconclusive')) for r in failing)} rows with {sum(r['failed'] for r in failing)} failures are inconclusive"
        )


@case
def diluted():
    """An ended total outage should come with its own counts, under any names. Control: the range is the outage."""
    a, b = END - 8 * MINUTE, END - 8 * MINUTE + 190
    f = Fleet(END - 30 * MINUTE)
    f.calls("web", "billing", 4, during((a, b)))
    f.replay(END)
    told = spells("billing", *((a, b + 10) if CONTROL else (END - 15 * MINUTE, END))).get("web")
    require(told, "the outage is not listed")

    def shares(o):
        for key, value in o.items():
            if isinstance(value, dict):
                yield from shares(value)
            elif "failed" in key and isinstance(value, int) and value:
                yield from (value / o[k] for k in (key.replace("failed", "flows"), key.replace("failed", "calls")) if o.get(k))

    print(*(o for _, _, o in told), sep="\n")
    best = max((s for _, _, o in told for s in shares(o)), default=0)
    if best < 0.9:
        return f"every call failed from {clock(a)} to {clock(b)}, but the only share given with those times is the whole range's, {best:.1%}"


@case
def periodic():
    """Jobs have run every 7 and 10 minutes for 75 minutes. Control: they call steadily."""
    f = Fleet(END - 75 * MINUTE)
    f.calls("web", "catalog", 6)
    f.calls("every7", "catalog", 1 if CONTROL else lambda t: 10 * ((t - END + 120) % 420 < 10))
    f.calls("every10", "catalog", 1 if CONTROL else lambda t: 4 * ((t - END + 420) % 600 < 10))
    f.calls("newcomer", "catalog", during((END - 150, END), share=2))
    f.replay(END)
    wrong = set()
    for end in (END - 5 * MINUTE, END - 3 * MINUTE, END):
        answer = ask("changes", end - 5 * MINUTE, end, callee="catalog")
        sure = [(c["caller"], kind) for kind in ("new", "vanished") for c in answer.get(kind) or []]
        print(f"sure in the 5 minutes to {clock(end)}:", sure)
        wrong |= {f"{c} is {kind}" for c, kind in sure if c.startswith("every")}
    require(("newcomer", "new") in sure, "a really new caller is not sure")
    if wrong:
        return "jobs that keep their schedule are sure, final changes: " + ", ".join(sorted(wrong))


@case
def dead_path():
    """A caller's direct calls all fail, and its calls through a gateway are fine. Control: those are another caller's."""
    a = END - 3 * MINUTE
    f = Fleet(END - 30 * MINUTE)
    f.route("edge-gw", 8443, "checkout")
    f.calls("web", "checkout", 3, during((a, END)))
    f.calls("kiosk" if CONTROL else "web", "checkout", 3, via=("edge-gw", 8443))
    f.replay(END)
    answer = ask("edges", END - 5 * MINUTE, END, callee="checkout")
    ongoing = [r for r in answer.get("failing") or [] if r.get("ongoing")]
    print(*answer["edges"], *ongoing, sep="\n")
    require(ongoing, "the direct calls are not failing")
    good = next(e for e in answer["edges"] if e.get("via"))
    direct = next(e for e in answer["edges"] if not e.get("via"))
    if good.get("failed") or good.get("failing"):
        return "the path through the gateway is marked as failing, though none of its calls failed"
    for r in ongoing:
        if good["caller"] in (r.get("behind") or []):
            return "the path through the gateway is hit, though none of its calls failed"
        if r["caller"] == good["caller"] and r["flows"] > direct["flows"]:
            return (
                f"one failing row covers both of web's paths: {r['recent_failed']} of {r['recent_flows']} recent flows failed, "
                "though every direct call did and none through the gateway"
            )


@case
def never_watched():
    """whois for a time six hours before the cluster's first record. Control: a time that was watched."""
    f = Fleet(END - 10 * MINUTE)
    f.calls("web", "checkout", 2)
    f.replay(END)
    answer = ask("whois", address=f.address["web"], at=iso(END - (MINUTE if CONTROL else 6 * HOUR)))
    print(answer)
    if answer.get("reason") == "never_leased" and answer.get("settled") and not answer.get("warnings"):
        return f"six hours before the first record, whois says {answer['reason']!r}, settled and with no warning"


def main():
    if len(sys.argv) != 2 or sys.argv[1] not in CASES:
        print(__doc__, *(f"{name:18} {f.__doc__}" for name, f in CASES.items()), sep="\n")
        return 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        try:
            rig.up()
            bug = CASES[sys.argv[1]]()
        finally:
            rig.down()
    except Exception:
        traceback.print_exc()
        return 2
    print(f"BUG: {bug}" if bug else "ok")
    return 1 if bug else 0


if __name__ == "__main__":
    sys.exit(main())
