"""wardens-11: after a restore of the backup that was taken for finalizing, a log reader's spooled lines are dropped.

CONTROL=1 takes the backup just after finalizing.
"""

from rig import *


def play(folder):
    c, log, t = Cluster(folder + "/a", program=release_of("0.6.0", folder)).found(), folder + "/access", time.time()
    leases = [acquire(t - 60, "10.1.0.1", "w", "web"), acquire(t - 60, "10.1.0.2", "e", "edge", "gateway"), acquire(t - 60, "10.1.0.3", "b", "blog")]
    c.leases(leases, t)
    c.stop()
    c.program = LEASEMAP
    for i in range(3):
        c.start(i)
    until("health", lambda: c.command("status", check=False).returncode == 0)
    for step in [("backup", folder + "/b.tar"), ("upgrade", "finalize", "--yes")][:: -1 if CONTROL else 1]:
        c.command(*step)
        time.sleep(2)
    open(log, "w").close()
    spawn(
        [os.environ["LEASEMAP_AGENT"], "logs", "--dir", folder + "/l", "--format", "nginx", "--delay", "1s", "--source", "n", log, "--to", c.address()],
        folder + "/l.log",
    )
    time.sleep(3)
    c.stop(how=signal.SIGKILL)
    for k in range(100):  # One request in five gets no answer from the backend.
        status = 502 if k % 5 == 4 else 200
        with open(log, "a") as f:
            f.write(f'leasemap="{time.time():.3f} 0.002 10.1.0.1 10.1.0.2 443 {status} blog 10.1.0.3:80 | {status} | - - - -"\n')
        time.sleep(0.05)
    time.sleep(3)
    c = Cluster(folder + "/b").restore(folder + "/b.tar")
    time.sleep(20)
    got = sum(e.get("requests", 0) for e in c.ask("edges")["edges"])
    return got != 100 and f"{got} of 100 lines count: " + "".join([l for l in open(folder + "/l.log") if "ERROR" in l][:1])


main(play)
