#!/usr/bin/env python3
"""Sets --cluster in a running fleet. The argument is plain, with-upgrade, node-joins or restarts-twice, and CONTROL=1 leaves its trigger out."""

from rig import *

NODE = "192.168.0.1"


def new_cluster_name():
    """--cluster is set as the manual says: the probes' pods restart with it, and then the lease source. The probes are real, and need root.
    In the control all restart with the settings that they had. $NODES and $WAIT set the fleet and the seconds for which it is watched."""
    k, n, probes, spaces = begin(), int(os.environ.get("NODES", 3)), {}, {}
    setting = () if CONTROL else ("--cluster", "east")

    def probe(i, pod, *more, program=AGENT):
        ip, t = f"192.168.0.{i + 1}", time.time()
        k.create(pod, "probe", f"n{i}", {"leasemap/probe": "true"}, hostNetwork=True)
        command = program, "probe", "--to", TO, "--dir", f"{D}/probe{i}", "--node", f"n{i}", "--netns", f"/proc/{spaces[i]}/ns/net", *more
        probes[i] = start(f"probe{i}", "env", "LEASEMAP_NODE_ADDRESS=" + ip, *command), pod, ip, t
        k.status(pod, ip, container(running(t)), startTime=second(t), hostIP=ip, hostIPs=[{"ip": ip}])

    for i in range(n):
        k.node(f"n{i}", f"192.168.0.{i + 1}", f"10.244.{i}.0/24")
        spaces[i] = start("ns", "unshare", "-n", "sleep", "1200").pid
        until("a namespace", lambda: os.readlink(f"/proc/{spaces[i]}/ns/net") != os.readlink("/proc/self/ns/net"))
        probe(i, f"probe-a{i}", program=os.environ["LEASEMAP_AGENT_OLD"] if HOW == "with-upgrade" else AGENT)
    agent = k.agent()
    await_owner(NODE, "node:n0")
    t0 = next_window()
    answer(t0, t0 + 9)
    for i in range(n):
        k("DELETE", "pods/" + probes[i][1])
        probes[i][0].terminate()
    began = time.time()
    for i in range(n):
        probes[i][0].wait()
        k.end(*probes[i][1:])
        probe(i, f"probe-b{i}", *setting)
    time.sleep(6)
    if HOW == "node-joins":
        k.node(f"n{n}", f"192.168.0.{n + 1}", f"10.244.{n}.0/24")
        spaces[n] = start("ns", "unshare", "-n", "sleep", "1200").pid
        until("a namespace", lambda: os.readlink(f"/proc/{spaces[n]}/ns/net") != os.readlink("/proc/self/ns/net"))
        probe(n, "probe-new", *setting)
    if HOW == "restarts-twice":
        k("DELETE", "pods/" + probes[0][1])
        stop(probes[0][0])
        k.end(*probes[0][1:])
        probe(0, "probe-c0", *setting)
    time.sleep(6)
    stop(agent)
    k.agent(*setting)
    print("the lease source restarted after", round(time.time() - began), "s")
    for _ in range(int(os.environ.get("WAIT", 150)) // 30):
        time.sleep(30)
        lag = time.time() - datetime.fromisoformat(api("status")["final_before"].replace("Z", "+00:00")).timestamp()
        print(f"{time.time() - began:.0f} s on, finality is {lag:.0f} s behind")
    print(leasemap("sources", "--to", TO, check=False), leasemap("status", "--to", TO, check=False))
    a = api(f"edges?from={iso(time.time() - 80)}&to={iso(time.time() - 60)}")
    print(notices_of(a), a.get("warnings"))
    verdict(lag > 120 or "sources_silent" in notices_of(a), "the map waits for probes under their old names, though all are running")


HOW = sys.argv[1]
new_cluster_name()
