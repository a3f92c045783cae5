#!/usr/bin/env python3
# Probe.Lost is called in a second whose only flow is older than history. The report rides on that refused
# batch, progress goes on, and the windows become final with no flows_lost. CONTROL=1 leaves that flow out.

import datetime
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request

PORT = int(os.environ.get("PORT", 24000))

LM = os.environ.get("LEASEMAP", "leasemap")
CONTROL = os.environ.get("CONTROL") == "1"
TO = "127.0.0.1:%d" % PORT
TMP = tempfile.mkdtemp()
DONE = threading.Event()
KIDS = []


def ts(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def secs(s):
    return datetime.datetime.fromisoformat(s.replace("Z", "+00:00")).timestamp() if s else 0


def call(path, body=None):
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://" + TO + path, data, 10) as r:
        return json.load(r)


def lm(*a):
    r = subprocess.run([LM, *a], capture_output=True, text=True, cwd=TMP, timeout=150)
    return r.returncode, (r.stdout + r.stderr).strip()


def up(*flags):
    rc, out = lm("up", "--dir", "c", "--port", str(PORT), *flags)
    assert rc == 0, out


def write(name, text):
    with open(os.path.join(TMP, name), "w") as f:
        f.write(text)


def edges(a, b):
    return call("/v1/edges?from=%s&to=%s" % (ts(a), ts(b)))


def final(ans):
    return secs(ans.get("watermarks", ans).get("final_before"))


def total(ans):
    return sum(e["flows"] for e in ans["edges"])


def every(gap, f):
    def loop():
        for _ in range(2000):
            try:
                f()
            except Exception:
                pass
            if DONE.wait(gap):
                return

    f()
    threading.Thread(target=loop, daemon=True).start()


def finish(main):
    try:
        bug, text = main()
        code = 1 if bug else 0
        text = ("BUG: " if bug else "OK: ") + text
    except BaseException as e:
        traceback.print_exc()
        code, text = 2, "HARNESS FAILED: %r" % e
    DONE.set()
    for k in KIDS:
        k.kill()
    lm("down", "--dir", "c")
    shutil.rmtree(TMP, ignore_errors=True)
    print(text)
    sys.exit(code)


GO = r"""package main

import ("bufio"; "context"; "fmt"; "net/netip"; "os"; "time"
	"github.com/leasemap/leasemap/api"; "github.com/leasemap/leasemap/client")

// A probe that takes one call a line: add UNIXMS COUNT, advance UNIXMS, lost COUNT, sync, flush or close.
func main() {
	c, err := client.New(client.Config{Nodes: []string{os.Args[1]}, OnlyNodes: true})
	if err != nil { panic(err) }
	p, err := c.NewProbe(client.ProbeConfig{Source: "p1", SpoolDir: os.Args[2], OnBatch: func(r client.Report) {
		fmt.Fprintln(os.Stderr, r.Fate, r.Count, r.Err) }})
	if err != nil { panic(err) }
	src, dst := netip.MustParseAddrPort("10.0.0.1:50000"), netip.MustParseAddrPort("10.0.0.2:443")
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var op string; var a, n int64
		fmt.Sscan(in.Text(), &op, &a, &n)
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		err = nil
		switch op {
		case "add": for ; n > 0 && err == nil; n-- { err = p.Add(ctx, api.Flow{Time: time.UnixMilli(a), Src: src, Dst: dst}) }
		case "advance": p.Advance(time.UnixMilli(a))
		case "lost": p.Lost(uint64(a))
		case "sync": err = p.Sync(ctx)
		case "flush": err = p.Flush(ctx)
		case "close": err = p.Close(ctx)
		}
		cancel()
		fmt.Println(err)
	}
}
"""


def build():
    src = os.path.abspath(os.environ["SRC"])
    d = os.path.join(TMP, "drv")
    os.mkdir(d)
    write("drv/main.go", GO)
    write(
        "drv/go.mod",
        "module drv\ngo 1.26.0\nrequire github.com/leasemap/leasemap v0.0.0\nreplace github.com/leasemap/leasemap => %s\n" % os.path.relpath(src, d),
    )
    shutil.copy(os.path.join(src, "go.sum"), d)
    subprocess.run(["go", "build", "-mod=mod", "-o", "drv", "."], cwd=d, check=True)


class Probe:
    def __init__(s, to=TO):
        s.p = subprocess.Popen(
            [TMP + "/drv/drv", to, TMP + "/spool"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(TMP + "/fates", "a"), text=True
        )
        KIDS.append(s.p)

    def __call__(s, *a):
        s.p.stdin.write(" ".join(map(str, a)) + "\n")
        s.p.stdin.flush()
        return s.p.stdout.readline().strip()


def ms(t):
    return int(t * 1000)


def fates():
    got = {}
    for line in open(TMP + "/fates"):
        w = line.split()
        got[w[0]] = got.get(w[0], 0) + int(w[1])
    return got


def scheduler(since):
    call(
        "/v1/leases",
        dict(
            source="scheduler",
            events=[dict(kind="acquire", time=ts(since), address="10.0.0.%d" % i, workload=s + "-1", service=s) for i, s in ((1, "cart"), (2, "db"))],
        ),
    )
    every(1, lambda: call("/v1/leases", dict(source="scheduler", complete_before=ts(time.time() - 2))))


def main():
    build()
    up("--close-delay", "5s")
    t0 = time.time()
    scheduler(t0 - 5)
    p = Probe()
    for i in range(60):
        now = time.time()
        if i == 12:
            p("flush")
            at = now
            if not CONTROL:
                p("add", ms(now - 40 * 86400), 1)
            p("lost", 500)
            p("flush")
        p("add", ms(now), 10)
        p("advance", ms(now))
        time.sleep(1)
        if i > 12 and final(edges(t0, now)) > at + 10:
            break
    a = edges(t0, time.time())
    assert final(a) > at + 10, "never final"
    return "flows_lost" not in json.dumps(a), "final windows after Lost(500) have the warnings %s; fates %s" % ([w["code"] for w in a["warnings"]], fates())


finish(main)
