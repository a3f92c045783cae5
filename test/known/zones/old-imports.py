"""Imports that releases up to 0.4.1 began, which this builds from the repository's history. The argument names a case,
and CONTROL=1 leaves its trigger out."""

from crig import *

T, ROWS = window() // 3600 * 3600 - 6 * 3600, 1_000_000


def upgraded(nodes):
    down(nodes)
    for n in nodes:
        n.program = LEASEMAP
        n.start()
    healthy(nodes)
    return nodes[0]


def terms(name, *rows):
    return write(name, "start,end,address,workload,service\n" + "".join(f"{T + a},{T + b},{address},{s}-1,{s}\n" for a, b, address, s in rows))


def renewed_range():
    """A range's term is renewed halfway, after the upgrade. In the control, its first address has no lease of its own."""
    nodes = cluster(*FAST, program=release("0.4.1")[0])
    first = [(0, 3600, "10.5.0.0/24", "billing"), (0, 18000, CHECKOUT, "checkout"), (0, 18000, f"10.5.0.{int(CONTROL)}", "router")]

    def calls(second):
        return write(f"{second}.csv", f"time,src,dst\n{T + second},10.5.0.7:40000,{CHECKOUT}:80\n")

    nodes[0].cli("import", terms("first.csv", *first), calls(1700))
    nodes[0].final(T, T + 1700)
    a = upgraded(nodes)
    say((done := a.cli("import", terms("second.csv", (1800, 5400, "10.5.0.0/24", "billing")), calls(4000), check=False)).text)
    return not done.returncode and edges(a.final(T + 4000, T + 4010)) != {("billing", "checkout"): 1} and "the renewal was cut off in silence"


def interrupted(version, text):
    """Has a release import a file until some flows are in, and runs the command again after the upgrade. Gives its exit code and a node."""
    nodes = cluster(*FAST, program=release(version)[0])
    files = terms("leases.csv", (0, 18000, "10.0.0.0/8", "web"), (0, 18000, CHECKOUT, "checkout")), write("flows", text)
    importer = spawn("import.log", nodes[0].program, "import", "--to", nodes[0].to, *files)
    while importer.poll() is None and not edges(nodes[0].ask(T, T + 600)):  # It runs in short turns, so that it can't finish unseen.
        importer.send_signal(signal.SIGCONT)
        time.sleep(0.02 if nodes[0].sources() else 0.2)
        importer.send_signal(signal.SIGSTOP)
        time.sleep(0.3 if nodes[0].sources() else 0)
    if importer.poll() is not None:
        raise HarnessError("the import was not interrupted: " + open(path("import.log")).read())
    importer.kill()
    a = upgraded(nodes)
    say((done := a.cli("import", *files, check=False)).text)
    return done.returncode, a


def two_exporters():
    """Two exporters report one connection of a log. The control has only one."""
    rows = [f"{T + n * 500 / ROWS:.4f},10.0.0.{n // 30000 + 1}:{30000 + n % 30000},{CHECKOUT}:80,router-a\n" for n in range(ROWS)]
    code, a = interrupted("0.4.1", "time,src,dst,exporter\n" + rows[0].replace("-a", "-b") * (not CONTROL) + "".join(rows))
    return (code or sum(edges(a.final(T, T + 500)).values()) != ROWS) and "a call counts once for each exporter"


def slow_handshake():
    """A capture has a handshake of 7 s, of which 0.4.0 made other flows than this release. The control's is prompt."""

    def event(second, src, port, flag):
        ports = {"source_port": port, "destination_port": 80, "flags": {flag: True}}
        seen = {"time": stamp(T + second), "verdict": "FORWARDED", "IP": {"source": src, "destination": CHECKOUT}, "l4": {"TCP": ports}, "is_reply": False}
        return json.dumps({"flow": seen}) + "\n"

    events = [event(n / 1000, f"10.0.0.{n // 30000 + 1}", 33000 + n % 30000, "ACK") for n in range(ROWS // 2)]
    events += [event(t, CART, 50000, "SYN") for t in ([18] if CONTROL else [11, 12, 14, 18])] + [event(18.01, CART, 50000, "ACK")]
    return interrupted("0.4.0", "".join(events))[0] and "the same command is refused, and its first attempt holds finality"


main(globals()[MODE.replace("-", "_")])
