"""wilds-13: with --enable-ssl-passthrough, ingress-nginx logs each HTTPS client as 127.0.0.1. CONTROL=1: it logs the client."""

from rig import *


def test():
    line = ingress(time.time() - 600, "web" if CONTROL else "127.0.0.1")
    rows, _ = recompute([line], "--format", "nginx", "--address", HOSTS["ingress"], extra=[("0.0.0.0/0", "internet", "")])
    return any("internet" in row for row in rows), f"web's request gives {rows}"


main(test)
