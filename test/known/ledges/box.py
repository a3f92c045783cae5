"""A real nginx whose two streams are written to one file as a CRI runtime does."""

from rig import *

FORMAT = NGINX_FORMAT.replace("grpc_status\"'", "grpc_status *$connection\"'")


def boxed_nginx(w, block, access="/dev/stdout", errors="stderr"):
    home, log = w.folder + "/nginx", w.logs + "/0.log"
    os.makedirs(home)
    temporary = " ".join(f"{kind}_temp_path {home}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    write(
        home + "/conf",
        f"daemon off; user root; pid {home}/pid; error_log {errors}; events {{}} http {{ {temporary} {FORMAT} access_log {access} leasemap; {block} }}",
    )
    child, out = w.spawn(["nginx", "-p", home, "-e", "stderr", "-c", home + "/conf"], subprocess.PIPE, stderr=subprocess.PIPE), open(log, "ab", 0)

    def copy(stream, name):
        for line in stream:
            out.write(f"{stamp(time.time())} {name} F ".encode() + line)

    for pair in (child.stdout, "stdout"), (child.stderr, "stderr"):
        threading.Thread(target=copy, args=pair, daemon=True).start()
    until(lambda: listens(GATEWAY, FRONT), 20, "nginx did not start")
    return log


def watch(w, rounds, **call):
    """Calls ten times a second, and returns who paged."""
    paged = set()
    for _ in range(rounds):
        w.call(30, 3, **call)
        paged |= {o["service"] for o in w.ask("outages").get("outages") or [] if o.get("pages")}
    return sorted(paged)


def totals(answer):
    return {e["callee"]: (e.get("requests", 0), e.get("errors", 0)) for e in answer["edges"] or []}
