"""couriers-8: a Go program sends a quiet proxy's log with Probe.AddRequests, and has had no line yet. There is no probe.
CONTROL=1: it has had one line, about another service."""

from rig import *

PROGRAM = """package main

import (
	"context"
	"net/netip"
	"os"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	c, err := client.New(client.Config{Nodes: os.Args[1:]})
	must(err)
	p, err := c.NewProbe(client.ProbeConfig{Source: "proxy-log"})
	must(err)
	var lines []api.Request
	if a := netip.MustParseAddrPort; os.Getenv("CONTROL") == "1" {
		lines = append(lines, api.Request{Time: time.Now(), Src: a("127.0.1.1:0"), Dst: a("127.0.2.1:80"), Backend: a("127.0.4.1:80"), Status: 200})
	}
	for range 200 {
		must(p.AddRequests(context.Background(), lines...))
		lines = nil
		p.Advance(time.Now())
		time.Sleep(time.Second)
	}
}
"""


def play(w):
    subprocess.run(["go", "build", "-o", w.folder + "/program", write(w.folder + "/main.go", PROGRAM)], cwd=os.environ["SRC"], check=True)
    w.start("--close-delay", "5s", probe=False)
    w.spawn([w.folder + "/program", f"127.0.0.1:{PORT}"])
    start = time.time() // 10 * 10 + 20
    time.sleep(30)
    answer = w.final(start, start + 19)
    code = w.show("unused", "cart", "--from", stamp(start), "--to-time", stamp(start + 20))
    w.saw = f"watched_seconds is {answer['watched_seconds']}, and `unused` exits with {code}"
    return w.saw if answer["watched_seconds"] else None


main(play)
