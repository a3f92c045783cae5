#!/usr/bin/env python3
"Random logs that grow for 38 days, across an upgrade on the day given, with killed imports. Arguments: first seed, count, day."

import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor

import rig
from rig import *

DAYS, D = 38, 86400
T, NEW, UP = hours_ago(24 * (DAYS + 2)), BIN, int(sys.argv[3])
HEAD = "time,exporter,src_ip,src_port,dst_ip,dst_port,proto,action,network,local"


class Log:
    def __init__(s, seed):
        r = s.r = random.Random(seed)
        s.seed, s.src = seed, f"10.1.{seed // 250}.{seed % 250 + 1}"
        s.o = dict(
            exp=r.choice([1, 1, 2, 3]),
            whole=r.random() < 0.6,
            noport=r.choice([0, 0.1, 1]),
            icmp=r.choice([0, 0, 0.1]),
            deny=r.choice([0, 0.3]),
            skew=r.choice([0, 3]),
            distinct=r.random() < 0.3,
            nets=r.random() < 0.3,
            skip=r.random() < 0.2,
            n=r.choice([1, 2, 10]),
            kill=r.random() < 0.3,
            rsync=r.random() < 0.3,
        )
        s.rows, s.log, s.n, s.held, s.late, s.sound_from = [], [], 0, [], 0, 15

    def step(s, day):
        r, o = s.r, s.o
        if r.random() < 0.2 and 0 < day < DAYS - 1:
            return
        new = s.held
        for t in sorted(r.uniform(100, D - 100) for _ in range(o["n"] + (day == 0))):
            s.n += 1
            icmp = r.random() < o["icmp"] and day > 0
            port = 0 if icmp or r.random() < o["noport"] else 40000 + s.n
            net = r.choice(["east,172.16.0.0/16", "west,172.16.0.0/16"]) if o["nets"] else ","
            for e in r.sample(range(o["exp"]), r.randint(1, o["exp"]) if port else 1):
                at = day * D + t + r.uniform(0, o["skew"])
                new.append(
                    "%s,fw%d,%s,%d,%s,%d,%s,%s,%s"
                    % (
                        ts(T + (int(at) if o["whole"] else at)),
                        e,
                        s.src,
                        port,
                        "10.0.0.8" if icmp else "10.0.0.9",
                        0 if icmp else 80,
                        "icmp" if icmp else "tcp",
                        "deny" if r.random() < o["deny"] else "allow",
                        net,
                    )
                )
        s.rows += new
        s.held = []
        s.name = f"l{s.seed}.csv"
        write(s.name + ".t" * o["rsync"], HEAD, *s.rows)
        if o["rsync"]:
            os.rename(f"{TMP}/{s.name}.t", f"{TMP}/{s.name}")
        args = ["--feed", f"f{s.seed}", *(["--distinct"] if o["distinct"] else ["--skip-covered"] * o["skip"]), s.name]
        if o["kill"] and day >= UP:
            p = spawn("import", *args)
            time.sleep(r.uniform(0.02, 0.15))
            p.kill()
            p.communicate()
        x = imp(*args, quiet=True)
        late = sum(int(l.split()[1].replace(",", "")) for l in x.stdout.splitlines() if l.startswith("LATE"))
        if day < UP:  # What the earlier release counted twice or made late stays so.
            s.late = max(s.late, late)
            s.sound_from = UP if x.returncode or late else s.sound_from
        elif x.returncode or late > s.late or "SKIPPED" in x.stdout:
            s.log.append(
                (day, x.returncode, " | ".join(l[:260] for l in x.stdout.splitlines() if l.startswith(("leasemap:", "Imported", "LATE", "REFUSED", "SKIP"))))
            )


def test():
    logs = [Log(n) for n in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2]))]
    lease_file(T)
    append("leases.csv", *(f"acquire,{ts(T)},{l.src},w{l.seed},s{l.seed}" for l in logs))
    if UP:
        rig.BIN = os.environ["LEASEMAP_OLD"]
    start()
    routes = {
        "ab": [(0, "a"), (2, "b")],
        "aa": [(0, "a"), (2, "a")],
        "aba": [(0, "a"), (1, "b"), (2, "a")],
        "later": [(0, "a"), (2, "b"), (20, "c")],
        "gap": [(0, "a"), (1, ""), (2, "b")],
        "daily": [(d, "a") for d in range(30)],
    }
    for k, rows in routes.items():
        write(k + ".csv", "kind,time,service,port,backend", *(f"route,{ts(T + d * D + 5)},gw{k},443,{b}" for d, b in rows))
    with ThreadPoolExecutor(4) as pool:
        for day in range(DAYS + 1):
            if day == UP and UP:
                down()
                rig.BIN = NEW
                up()
            write("hold.csv", "time,src,dst", f"{ts(T + day * D)},10.0.0.7:1,10.0.0.8:2")
            assert imp("--more", *["leases.csv", *(k + ".csv" for k in routes)] * (day == 0), "hold.csv", quiet=True).returncode == 0
            if day > 28:
                time.sleep(3)
            if day < DAYS:
                list(pool.map(lambda l: l.step(day), logs))
    for k in routes:
        imp("--more", k + ".csv")
    a = final(T + 15 * D, T + DAYS * D - 50)
    bad = 0
    print(codes(a), counts(a["late"]))
    for l in logs:
        since = T + max(15, l.sound_from) * D
        got = counts(edges(since, T + DAYS * D - 50)["edges"])
        write("x.csv", HEAD, *(r for r in l.rows if secs(r) >= since))
        want = counts(json.loads(subprocess.run([NEW, "recompute", "--json", "leases.csv", "x.csv"], cwd=TMP, capture_output=True, text=True).stdout)["edges"])
        k = (f"s{l.seed}", "checkout")
        if l.log or got.get(k) != want[k]:
            bad += 1
            print("SEED", l.seed, "days", [x[0] for x in l.log], "got", got.get(k), "want", want[k], l.o)
            for x in l.log:
                print("    ", x)
            print(
                "     day, got, rows:",
                [
                    (d, counts(edges(T + d * D, T + d * D + D - 1)["edges"]).get(k, 0), sum(d * D <= secs(r) - T < d * D + D for r in l.rows))
                    for d in range(15, DAYS)
                ],
            )
    return bad


main(test, "a grown log is refused or miscounted", "all logs count once")
