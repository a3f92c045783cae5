"""porters-3: a region may have 1,024 ranges, but "regions set" is refused from about 270 on."""

from rig import *


def test():
    east = Cluster("east", PORT).init()
    ranges = [f"10.{i // 100}.{i % 100 * 2}.0/24" for i in range(100 if CONTROL else 300)]
    r = east.cli("regions", "set", "east", "--region-ranges", ",".join(ranges))
    if r.returncode:
        return True, f"regions set with {len(ranges)} ranges: {r.stderr.strip()}"
    kept = len(east.ask("regions")["regions"][0]["ranges"])
    return kept != len(ranges), f"the region has {kept} of {len(ranges)} ranges"


main(test)
