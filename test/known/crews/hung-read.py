"""One node's reads hang, which passes, or are slow, which holds up corrections while status says healthy. Needs strace.

Each pread64 of that node takes 100 s, and its writes are sound. CONTROL=1 attaches strace with no delay; an argument such as 1s sets another.
"""

from rig import *


def test():
    c, start = Cluster().create(), time.time()
    c.leases("l", events=[acquire(start - 60, "10.0.0.1", "db")], complete_before=stamp(start - 5))

    def leases():  # They come 4 s late.
        for i in range(600):
            t = time.time()
            c.post("/v1/leases", dict(source="l", events=[acquire(t - 4, f"10.0.1.{i % 20}", f"s{i % 7}", f"w{i}")], complete_before=stamp(t - 5)), timeout=2)
            if stopping.wait(0.5):
                return

    threading.Thread(target=leases, daemon=True).start()
    for i in range(9):
        Probe(c, f"p{i}", lambda t: [flow(t, f"10.0.1.{k % 20}", "10.0.0.1") for k in range(100)])
    c.wait_final(time.time())
    fault = [] if CONTROL else ["-e", "inject=pread64:delay_enter=" + ("".join(sys.argv[1:]) or "100s")]
    tracer = spawn("strace.log", "strace", "-qq", "-f", "-y", "-o", path("trace"), "-e", "trace=pread64", *fault, "-p", c.nodes[2].pid)  # All senders use n0.
    time.sleep(70)
    s, now = c.status(0), time.time()
    if tracer.poll() is not None:
        raise HarnessError("strace has exited")
    tracer.kill(), tracer.wait()
    say("reads:", sorted({line.split("c-n2/")[1].split(">")[0] for line in open(path("trace")) if "c-n2/" in line})[:8])
    lag = now - seconds(s["final_before"])
    say(
        f"final lag {lag:.0f} s, corrections {s['correction_lag_seconds']:.0f} s; healthy {s['healthy']}, {s['problems']}, {s['troubles']}; n2 leads",
        [g["name"] for g in s["groups"] if g["leader"] == "n2"],
    )
    return max(lag, s["correction_lag_seconds"]) > 50 and "one node's reads hold up corrections or finality"


main(test)
