"""The checkout's rig, with small disks in a mount namespace of the script's own."""

import os
import sys

if not os.environ.get("UNSHARED"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "UNSHARED": "1"})
import ctypes
import struct

from crig import *


def set_clocks(pid, offset):
    """Makes a stopped child's private copy of the vDSO add an offset to the wall clock, as core-1's script did. The program and the host's clock are untouched."""

    def vdso(who):
        with open(f"/proc/{who}/maps") as maps:
            return [int(x, 16) for x in next(m for m in maps if "[vdso]" in m).split()[0].split("-")]

    low, high = vdso(pid)
    entry = low + ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - vdso("self")[0]
    shim = bytes.fromhex("b8e4000000 0f05 85ff7529 48690600ca9a3b 48034608 48b9") + struct.pack("<q", int(offset * 1e9))
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as mem:
        mem.seek(high - 64)
        mem.write(shim + bytes.fromhex("4801c8 31d2 b900ca9a3b 48f7f1 488906 48895608 31c0 c3"))
        mem.seek(entry)
        mem.write(b"\xe9" + struct.pack("<i", high - 64 - entry - 5))


def disk(n, options="size=700m"):
    os.mkdir(n.dir)
    run("mount", "-t", "tmpfs", "-o", options, "zones", n.dir)


def fill(n, mib):
    run("fallocate", "-l", shutil.disk_usage(n.dir).free - (mib << 20), n.dir + "/other")


def tell(*ns):
    for n in ns:
        s = n.status()
        say(n.name, s.get("healthy"), s.get("problems"), s.get("troubles"), {m["name"]: (m.get("copies"), m.get("leads")) for m in s.get("nodes", [])})
