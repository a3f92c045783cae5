#!/usr/bin/env python3
"""history-3: a probe starts beyond a partition, beside one node, and the cut outlasts `outage-pause`. Its flows are late,
so answers must warn of that during the cut, and their windows ever after.
CONTROL=1: `outage-pause` outlasts the cut. Needs root and nft: it runs in a network namespace of its own."""

import datetime
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

if os.environ.get("INSIDE") != "1":
    tmp, src = tempfile.mkdtemp(), os.path.abspath(os.environ["SRC"])
    open(tmp + "/go.mod", "w").write(
        "module drv\ngo 1.26.0\nrequire github.com/leasemap/leasemap v0.0.0\nreplace github.com/leasemap/leasemap => %s\n" % os.path.relpath(src, tmp)
    )
    open(tmp + "/main.go", "w").write("""package main
import ("context"; "fmt"; "net/netip"; "os"; "strings"; "time"
  "github.com/leasemap/leasemap/api"; "github.com/leasemap/leasemap/client")
func main() {
  nodes := strings.Split(os.Args[1], ",")
  c, err := client.New(client.Config{Nodes: nodes}); if err != nil { panic(err) }
  last, gap, why, now := time.Now(), time.Duration(0), "", ""
  p, err := c.NewProbe(client.ProbeConfig{Source: os.Args[2], OnError: func(err error) { if api.CodeOf(err) != "" { now = err.Error() } }, OnBatch: func(client.Report) {
    if time.Since(last) > gap { gap, why = time.Since(last), now }
    last = time.Now() }})
  if err != nil { panic(err) }
  d, _ := time.ParseDuration(os.Args[4]); added := 0
  for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
    t := time.Now()
    if err := p.Add(context.Background(), api.Flow{Time: t, Src: netip.MustParseAddrPort(os.Args[3] + ":5"), Dst: netip.MustParseAddrPort("10.0.1.1:80")}); err != nil { panic(err) }
    p.Advance(t); added++
  }
  ctx, cancel := context.WithTimeout(context.Background(), time.Minute); defer cancel()
  if err := p.Close(ctx); err != nil { panic(err) }
  fmt.Printf("[%d, %.0f, %q]", added, gap.Seconds(), why)
}""")
    shutil.copy(src + "/go.sum", tmp)
    try:
        if subprocess.run(["go", "build", "-mod=mod", "-o", "drv", "."], cwd=tmp).returncode:
            print("HARNESS build")
            sys.exit(2)
        sys.exit(subprocess.run(["unshare", "-n", sys.executable, __file__], env=dict(os.environ, INSIDE="1", TMP=tmp)).returncode)
    finally:
        shutil.rmtree(tmp, ignore_errors=True)
E = os.environ
BIN, PORT, TMP, N = E["LEASEMAP"], int(E.get("PORT", 20000)), E["TMP"], int(E.get("PROBES", 3))
CONTROL, CUT, kids, stop = E.get("CONTROL") == "1", 55, [], threading.Event()


def iso(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).isoformat().replace("+00:00", "Z")


def call(path, body=None, node=1):
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}{path}", json.dumps(body).encode() if body else None, timeout=5) as r:
        return json.load(r)


def bg(f, *a):
    threading.Thread(target=f, args=a, daemon=True).start()


def scheduler():
    while not stop.wait(0.5):
        try:
            call("/v1/leases", {"source": "sched", "events": [], "complete_before": iso(time.time())})
        except OSError:
            pass


def sh(line):
    subprocess.run(line, shell=True, check=True)


def main():
    sh("ip link set lo up")  # The group id of node 0 and probe 0 tells their connections from the others.
    sh(
        "nft 'add table ip t; add chain ip t o { type filter hook output priority 0; }; add rule ip t o ct state new meta skgid 4242 ct mark set 1;"
        "add chain ip t i { type filter hook input priority 0; }'"
    )
    for i in range(3):
        kids.append(
            subprocess.Popen(
                [
                    BIN,
                    "serve",
                    "--name",
                    f"n{i}",
                    "--data",
                    f"{TMP}/n{i}",
                    "--listen",
                    f"127.0.0.1:{PORT + i}",
                    "--peer-listen",
                    f"127.0.0.1:{PORT + 10 + i}",
                    "--peers",
                    ",".join(f"127.0.0.1:{PORT + 10 + k}" for k in range(3)),
                ]
                + ["--outage-pause", "5m" if CONTROL else "10s"],
                stderr=subprocess.DEVNULL,
                group=4242 + i,
            )
        )
    subprocess.run([BIN, "init", "--to", f"127.0.0.1:{PORT}"], capture_output=True, check=True)
    for _ in range(120):
        time.sleep(0.5)
        if subprocess.run([BIN, "status", "--to", f"127.0.0.1:{PORT}"], capture_output=True).returncode == 0:
            break
    t0 = time.time()
    call(
        "/v1/leases",
        {
            "source": "sched",
            "events": [
                {"kind": "acquire", "time": iso(t0 - 60), "address": a, "workload": s, "service": s}
                for a, s in [(f"10.0.0.{i + 1}", f"caller-{i}") for i in range(N)] + [("10.0.1.1", "checkout")]
            ],
        },
    )
    bg(scheduler)
    to = ",".join(f"127.0.0.1:{PORT + i}" for i in range(3))
    probes = {}

    def start(i):
        probes[i] = subprocess.Popen([TMP + "/drv", to, f"probe-{i}", f"10.0.0.{i + 1}", f"{CUT + 20}s"], stdout=subprocess.PIPE, text=True, group=4242 + i)
        kids.append(probes[i])

    for i in range(1, N):
        start(i)
    time.sleep(5)
    sh(
        f"nft 'add rule ip t i ct mark 1 meta l4proto tcp ct original proto-dst != {PORT} drop; add rule ip t i meta l4proto tcp ct original proto-dst {PORT + 10} drop'"
    )
    start(0)
    time.sleep(CUT)
    s = call("/v1/status")
    print(
        f"as the cut ends: final_before is {time.time() - datetime.datetime.fromisoformat(s['final_before']).timestamp():.0f} s old;",
        [w["code"] for w in s["warnings"]],
    )
    during = call(f"/v1/edges?callee=checkout&from={iso(t0)}")
    sh("nft flush chain ip t i")
    sent = [json.loads(probes[i].communicate(timeout=120)[0]) for i in range(N)]
    time.sleep(5)  # So that the last batches have been counted.
    a = call(f"/v1/edges?callee=checkout&from={iso(t0)}")
    if a["stale"]:
        raise RuntimeError("stale")
    got, late = {e["caller"]: e["flows"] for e in a["edges"]}, {e["caller"]: e["flows"] for e in a.get("late", [])}
    stuck = [i for i in range(N) if got.get(f"caller-{i}", 0) != sent[i][0]]
    for i in stuck:
        print(
            f"probe-{i}: added {sent[i][0]}, counted {got.get(f'caller-{i}', 0)}, late {late.get(f'caller-{i}', 0)}; nothing stored for {sent[i][1]} s: {sent[i][2]}"
        )
    marked = [any(w["code"] == "node_out_of_reach" for w in answer["warnings"]) for answer in (during, a)]
    wrong = marked != [bool(stuck)] * 2
    print("BUG" if wrong else "OK", f"after a partition of {CUT} s, {sum(late.values())} flows are in no total; notices during and after it: {marked}")
    return int(wrong)


try:
    rc = main()
except Exception as e:
    print("HARNESS", repr(e))
    rc = 2
finally:
    stop.set()
    for k in kids:
        k.kill()
        k.wait()
sys.exit(rc)
