"""vaults-2: a drained node whose machine is switched off still makes an announced probe hold finality for mass-silence.

It drops packets, in a network namespace of its own. CONTROL=1 only stops the node's process.
"""

from rig import *


def test():
    if os.environ.get("ISOLATED") != str(os.getpid()):
        os.rmdir(TMP)
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "ISOLATED": str(os.getpid())})
    run("ip", "link", "set", "lo", "up")
    c = Cluster(flags=FAST + ["--silence", "10s", "--rebuild-after", "10s"]).create(("",) * 4)
    c.static("10.0.0.1 web\n10.0.0.2 db\n")
    Probe(c, "p", lambda t: [flow(t, "10.0.0.1", "10.0.0.2")])
    say(c.cli("nodes", "drain", "n3").text.splitlines()[-1])
    c.stop(3, how=signal.SIGTERM)
    if not CONTROL:
        for port in PORT + 3, PORT + 103:
            run("iptables", "-A", "INPUT", "-p", "tcp", "--dport", port, "-j", "DROP")
    time.sleep(35)
    c.wait_final(time.time())  # The wait for a partition is over.
    now = time.time()
    c.leases("machines", probes=[{"source": "never-starts", "since": stamp(now)}], run="r", complete_before=stamp(now), last=True)
    if c.wait_final(now + 20, 65, must=False):
        return say(f"final after {time.time() - now:.0f} s")
    say(c.cli("status", check=False).text)
    return "with silence 10s, a probe that never started has held all windows for 65 s"


main(test)
