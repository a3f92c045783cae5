"""wilds-14: web is a KubeVirt machine, or a container within a pod, so its sidecar sees it at 10.0.2.2. Elsewhere in the
fleet, that is a pod of reports. CONTROL=1: the sidecar sees web at the pod's address."""

from rig import *


def test():
    line = istio(time.time() - 600, "web" if CONTROL else "10.0.2.2", "checkout", own=HOSTS["web"] + ":41000")
    print(line)
    rows, _ = recompute([line], "--format", "istio", extra=[("10.0.2.2", "reports", "")])
    return any("reports" in row for row in rows), f"web's request gives {rows}"


main(test)
