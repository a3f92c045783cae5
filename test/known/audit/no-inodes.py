"""audit-8: a node that can't create files is called healthy, and no backup can be taken. Needs root, for a tmpfs. LOAD=1 then sends 300 MB of flows."""

from rig import *


def main():
    c = Cluster()
    os.mkdir(c.data(0))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m,nr_inodes=500", "leasemap-test", c.data(0)], check=True)
    c.mounts.append(c.data(0))
    c.up()
    for i in range(0 if CONTROL else os.statvfs(c.data(0)).f_ffree):  # Another program takes the rest.
        open(c.data(0) + "/other-%d" % i, "w").close()
    c.post("/v1/leases", {"source": "s", "complete_before": at(9000), "events": [acquire("10.0.0.1", "db"), acquire("10.0.0.2", "web")]})
    c.post("/v1/flows", {"source": "p", "run": "r", "seq": 1, "complete_before": at(600), "flows": [flow(t, "10.0.0.2", "10.0.0.1") for t in range(600)]})
    final(c, 600), time.sleep(60)
    said = [(s["healthy"], s.get("problems"), s.get("troubles")) for s in map(c.status, range(3))]
    backups = [c.command(n, "backup", c.dir + "/b.tar") for n in range(3)]
    print(said, [b.returncode for b in backups], backups[1].stderr.strip()[-250:], "\nn0 logged", c.log(0).count("no space left"), "such errors")
    if os.environ.get("LOAD"):
        address = lambda: "[2001:" + ":".join(os.urandom(2).hex() for _ in range(7)) + "]:80"
        flows = json.dumps([{"time": at(700), "src": address(), "dst": address()} for _ in range(40000)])
        fates = [call(c.port(1), "/v1/flows", '{"source": "p%d", "run": "r", "seq": %d, "last": true, "flows": %s}' % (i, 1, flows))[0] for i in range(220)]
        print(fates, c.status(1))
        time.sleep(30)
        print(
            [call(c.port(1), "/v1/flows", {"source": "q%d" % i, "run": "r", "seq": 1, "flows": [flow(9000, "10.0.0.2", "10.0.0.1")]})[0] for i in range(20)],
            c.status(1),
        )
        subprocess.run("rm %s/other-*" % c.data(0), shell=True)
        c.healthy()
    return (
        all(b.returncode for b in backups)
        and all(s == (True, [], []) for s in said)
        and "n0 can write no history, and stops every backup, while all nodes say that nothing is wrong"
    )


run(main)
