"""The founders are cut off from three later nodes, and return with empty disks and --create. CONTROL=1 leaves --create out then."""

from crig import *


def test():
    isolate()
    founders, later = cluster(*FAST), [Node(n, 3 + i) for i, n in enumerate("def")]
    a, d, T = founders[0], later[0], window() - 600
    a.leases(T + 10, *tenants(T))
    for n in later:
        n.start(*peers(founders))
    healthy(founders + later)
    for n in founders:
        d.cli("nodes", "drain", n.name)
    cut(founders, later)
    for n in founders:
        n.kill()
        shutil.rmtree(n.dir)
    for n in founders:
        n.start(*([] if CONTROL else ["--create"]), *peers(founders))
    code = a.post("/v1/flows", batch(1, T + 10, flow(T, SEARCH)), limit=25, timeout=2)[0]
    heal()
    time.sleep(10)
    say("the batch got", code, "and the cluster has", got := edges(d.ask(T, T + 10)))
    return code == 200 and not got and "a flow was acknowledged at a member's address, and the cluster lacks it"


main(test)
