"""wardens-12: the new `recompute` fails a sound cluster over requests from before finalizing. CONTROL=1 founds the cluster with the new release."""

from rig import *


def play(folder):
    old, t = release_of("0.6.0", folder), int(time.time()) // 10 * 10 - 600
    c = Cluster(folder + "/a", program=LEASEMAP if CONTROL else old).found()
    leases = [acquire(t - 60, "10.1.0.1", "w", "web"), acquire(t - 60, "10.1.0.2", "e", "edge", "gateway"), acquire(t - 60, "10.1.0.3", "b", "blog")]
    leases += [release(t + 20, "10.1.0.3", "b"), acquire(t + 22, "10.1.0.3", "j", "job")]
    open(folder + "/leases", "w").write("".join(json.dumps(e) + "\n" for e in leases))
    with open(folder + "/access", "w") as f:
        for k in range(30):
            status = 502 if k >= 20 else 200
            f.write(f'leasemap="{t + k + 0.5:.3f} 0.002 10.1.0.1 10.1.0.2 443 {status} blog 10.1.0.3:80 | {status} | - - - -"\n')
    c.leases(leases, t + 100)
    c.command("import", "--format", "nginx", folder + "/access")
    c.flows([], t + 100)
    c.wait("final_before", t + 30)
    check = ["recompute", "--format", "nginx", folder + "/access", "--with", folder + "/leases"]
    c.command(*check)
    c.stop()
    c.program = LEASEMAP
    for i in range(3):
        c.start(i)
    until("health", lambda: c.command("status", check=False).returncode == 0)
    c.command("upgrade", "finalize", "--yes")
    done = c.command(*check, check=False)
    return done.returncode and done.stdout + done.stderr


main(play)
