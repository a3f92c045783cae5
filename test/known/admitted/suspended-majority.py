"""moves-5: two machines of three are suspended for 70 s, and resume without setting their clocks. x86-64 Linux only.
CONTROL=1 pauses them as long, with their clocks running."""

import ctypes
import struct

from rig import *


def set_clocks(pid, offset):
    """Makes a stopped child's private copy of the vDSO add an offset, as core-1's script did. The program and the host's clock are untouched."""

    def vdso(who):
        with open(f"/proc/{who}/maps") as maps:
            return [int(x, 16) for x in next(m for m in maps if "[vdso]" in m).split()[0].split("-")]

    low, high = vdso(pid)
    entry = low + ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - vdso("self")[0]
    shim = bytes.fromhex("b8e4000000 0f05 90909090 48690600ca9a3b 48034608 48b9") + struct.pack("<q", int(offset * 1e9))
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as mem:
        mem.seek(high - 64)
        mem.write(shim + bytes.fromhex("4801c8 31d2 b900ca9a3b 48f7f1 488906 48895608 31c0 c3"))
        mem.seek(entry)
        mem.write(b"\xe9" + struct.pack("<i", high - 64 - entry - 5))


def test():
    a, b, c = nodes = cluster()
    a.leases(time.time(), *tenants(time.time() - 60))
    time.sleep(3)
    b.pause(), c.pause()
    time.sleep(70)
    for n in b, c:
        if not CONTROL:
            set_clocks(n.process.pid, -69.9)
        n.resume()
    time.sleep(15)
    wrong = 0
    for n in nodes:
        t = time.time()
        code, refusal = n.post("/v1/flows", batch(1, t, flow(t - 1, CART), source="probe-" + n.name, clock=stamp(t)), limit=10)
        answer, s = n.get("/v1/edges", since="5m"), n.status()
        age = time.time() - seconds(answer["as_of"])
        say(
            n.name,
            "batch:",
            code,
            refusal.get("error", {}).get("code"),
            f"| answer {age:.0f} s old, stale",
            answer["stale"],
            codes(answer),
            "| healthy",
            s["healthy"],
            s["problems"],
            s["troubles"],
        )
        wrong += n is a and age > 30 and not answer["stale"] and "clock_skew" not in codes(answer)
    if wrong:
        return "even the node whose clock is right calls answers fresh that are 70 s old"


main(test)
