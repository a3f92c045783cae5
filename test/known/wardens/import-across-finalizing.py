"""wardens-14: an import of an access log that was cut off before finalizing can't be finished after it. CONTROL=1 does not finalize."""

from rig import *

LINES = 1_500_000


def play(folder):
    old, t = release_of("0.6.0", folder), int(time.time()) // 10 * 10 - 7200
    c = Cluster(folder + "/a", program=old).found()
    c.leases([acquire(t - 60, "10.1.0.1", "w", "web"), acquire(t - 60, "10.1.0.2", "e", "edge", "gateway"), acquire(t - 60, "10.1.0.3", "b", "blog")], t + 4000)
    with open(folder + "/access", "w") as f:
        for k in range(LINES):
            status = 502 if k % 500 == 499 else 200
            f.write(f'leasemap="{t + k / 500:.3f} 0.002 10.1.0.1 10.1.0.2 443 {status} blog 10.1.0.3:80 | {status} | - - - -"\n')
    args = ["import", "--format", "nginx", folder + "/access"]
    count = lambda: sum(e.get("requests", 0) for e in c.ask("edges", t, t + 4000)["edges"])
    p = spawn([old, *args, "--to", c.address()], folder + "/import.log")
    until("the import to open", lambda: c.ask("imports").get("imports"), 60, 0.005)
    while not count():  # It goes on in short steps.
        p.send_signal(signal.SIGCONT)
        time.sleep(0.02)
        p.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
    p.kill()
    time.sleep(2)
    need(count() < LINES, "the import was not cut off")
    c.stop()
    c.program = LEASEMAP
    for i in range(3):
        c.start(i)
    until("health", lambda: c.command("status", check=False).returncode == 0)
    if not CONTROL:
        c.command("upgrade", "finalize", "--yes")
        time.sleep(1)
    done = c.command(*args, check=False)
    time.sleep(3)
    return (done.returncode or count() != LINES) and f"{count()} of {LINES} lines count: {done.stderr[-500:]}{c.command('imports').stdout}"


main(play)
