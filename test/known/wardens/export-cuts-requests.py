"""wardens-9: `recompute --claims` fails a sound cluster if a request began before the export's range. CONTROL=1 exports a minute more."""

from rig import *


def play(folder):
    c, t = Cluster(folder + "/a").found(), int(time.time()) // 10 * 10 - 600
    c.leases(
        [acquire(t - 900, "10.1.0.1", "w", "web"), acquire(t - 900, "10.1.0.2", "e", "edge", "gateway"), acquire(t - 900, "10.1.0.3", "b", "blog")], t + 100
    )
    requests = [
        {"time": stamp(t + k + 0.1), "src": "10.1.0.1:1", "dst": "10.1.0.2:443", "backend": "10.1.0.3:80", "status": 200, "seconds": 0.3} for k in range(30)
    ]
    c.flows(requests, t + 100, key="requests")
    c.wait("final_before", t + 30)
    open(folder + "/requests", "w").write(json.dumps({"source": "probe", "run": "r", "seq": 1, "requests": requests}) + "\n")
    open(folder + "/claims", "w").write(c.command("leases", "export", "--from", stamp(t - 60 * CONTROL)).stdout)
    done = c.command("recompute", "--claims", folder + "/claims", folder + "/requests", check=False)
    return done.returncode and done.stdout + done.stderr


main(play)
