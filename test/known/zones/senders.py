"""Senders with slow clocks or hung disks. The argument names a case, and CONTROL=1 leaves its trigger out."""

from crig import *


def briefly_slow():
    """A clock is 3 s slow for a few seconds, and its requests are delayed unevenly. In the control its sender has measured that."""
    a = cluster(*FAST)[0]
    fleet(a)
    a.flows(0, t := time.time() - 4, clock=stamp(time.time()))
    for seq in range(1, 13):
        now = time.time() - 3
        time.sleep(seq % 4 * 0.3)
        a.post("/v1/flows", batch(seq, None, flow(now, CART), clock=stamp(now), clock_slow=CONTROL))
    every(lambda _: a.flows(0, time.time(), clock=stamp(time.time())))
    say(brief(got := a.final(t, window() + 10)))
    return "clock_skew" not in codes(got) and "flows that were dated 3 s early are final with no notice"


def slow_and_restarted():
    """A probe whose clock is 5 s slow is killed, starts again and sends `last`. The control's clock is right."""
    a, slow = cluster(*FAST)[0], 0 if CONTROL else 5
    fleet(a)
    for name in "killed", "next":
        began = stamp(time.time() - slow)
        for seq in 1, 2, 3:
            now, last = time.time() - slow, name == "next" and seq == 3
            a.post("/v1/flows", batch(seq, now, flow(now, CART), run=name, watching_since=began, clock=stamp(now), clock_slow=not CONTROL, last=last))
            time.sleep(1)
    return not a.final(window(), window() + 10, wait=60, must=False) and "finality waits for a run whose successor has ended"


def lagging():
    """An announced probe's feed lags by 3 s, so it watches from before it was due, as the Go client then says. The control's lags by 1 s."""
    a, lag = cluster(*FAST)[0], 1 if CONTROL else 3
    a.leases(None, probes=[{"source": "probe", "since": stamp(due := time.time())}])
    for seq in range(1, 11):
        now = time.time()
        a.flows(seq, now - lag, flow(now - lag, CART), watching_since=stamp(due - lag), clock=stamp(now), last=seq == 10)
        time.sleep(1)
    time.sleep(2)
    return a.sources(kind="flows")["probe"]["state"] != "ended" and "the announced run's `last` leaves it awaited"


def refused_loss() -> bool | str:
    """A Go probe reports a loss in a batch that has expired, and restarts 30 s later. In the control a heartbeat has the loss."""
    run("go", "build", "-o", path("prober"), "./test/known/zones/prober", cwd=os.environ["SRC"])
    a = cluster(*FAST)[0]
    fleet(a)

    def start():
        processes.append(subprocess.Popen([path("prober"), a.to, path("spool")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        return processes[-1]

    def tell(probe, *words):
        for word in words:
            print(word, file=probe.stdin, flush=True)
            if not probe.stdout.readline():
                raise HarnessError(word + " failed")
            time.sleep(2.5)

    tell(first := start(), "add", *(["lost", "old"] if CONTROL else ["lost-old"]))
    time.sleep(30)
    tell(first, "add")
    stop(first, signal.SIGKILL)
    t = window()
    tell(start(), "add", "close")
    say(brief(got := a.final(t, t + 10)))
    return "500 flows" in str(got["warnings"]) and "a loss of 30 s earlier is reported for the restart's window"


def hung_spool():
    """A probe starts while a file of its spool does not answer, for which a named pipe stands. Needs root and nft."""
    isolate()
    a = cluster(*FAST)[0]
    os.makedirs(path("probe", "spool"))
    if not CONTROL:
        os.mkfifo(path("probe", "spool", f"{1:016x}-1.batch"))
    probe = spawn("probe.log", AGENT, "probe", "--to", a.to, "--dir", path("probe"), "--source", "probe")
    heard = until("the probe", lambda: "probe" in a.sources(kind="flows"), 40, must=False)
    if probe.poll() is not None:
        raise HarnessError(open(path("probe.log")).read())
    return not heard and "the probe neither reports nor stops"


main(globals()[MODE.replace("-", "_")])
