"""tenures-3: a Go program states a scope of lone addresses at a cluster of 0.6.0, which is then upgraded and finalized while it runs on.
Later a tenant leaves. CONTROL=1: the program restarts after finalizing."""

import rig
from programs import *


def main():
    folder = tempfile.mkdtemp(prefix="wakes-old-")
    atexit.register(shutil.rmtree, folder)
    subprocess.run(["scripts/last-release", folder + "/old", "0.6.0"], cwd=os.environ["SRC"], check=True)
    new, rig.LEASEMAP = rig.LEASEMAP, folder + "/old/leasemap"
    c = Cluster().up()
    programs, t0 = Programs(c), int(time.time()) // 10 * 10 - 100
    c.post("/v1/leases", dict(source="ranges", events=[acquire("0.0.0.0/0", "internet", t0 - 99), acquire("10.9.0.1", "web", t0 - 99)], last=True))
    held, scope = [acquire("10.4.0.7", "db", t0 - 60)], ["10.4.0.7/32"]
    programs.send("s", t0, held, held, start=True, scope=scope)
    rig.LEASEMAP = new
    for n in range(3):
        c.stop(n, signal.SIGTERM), c.start(n), c.healthy()
    wait("finalizing", lambda: c.command(0, "upgrade", "finalize", "--yes").returncode == 0)
    time.sleep(3)
    programs.send("s", t0 + 10, [], held, start=CONTROL, resumes=True, scope=scope)
    programs.send("s", t0 + 60, [release("10.4.0.7", "db", t0 + 30)])
    c.post("/v1/flows", dict(source="p", run="r", seq=1, complete_before=iso(t0 + 60), flows=[flow(t0 + 40, "10.9.0.1", "10.4.0.7")]))
    wait("finality", lambda: c.mark(0) >= t0 + 50, 120)
    found = edges(c.ask(0, "/v1/edges", from_=t0 + 40, to=t0 + 50))
    return "web > internet" in found and "after finalizing, a call to the reserved address between tenants is final as " + str(found)


run(main)
