"""Lease programs on the real Go client, which a script steps through a pipe."""

from rig import *

SOURCE = """package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func main() {
	c, err := client.New(client.Config{Nodes: os.Args[1:]})
	if err != nil {
		panic(err)
	}
	sources, in, out := map[string]*client.LeaseSource{}, json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var r struct {
			Name           string
			Start, Resumes bool
			Scope          []netip.Prefix
			Events, Held   []api.Event
			Complete       time.Time
		}
		if in.Decode(&r) != nil {
			return
		}
		if r.Start {
			sources[r.Name] = c.NewLeaseSource(r.Name)
			if sources[r.Name].Resumes = r.Resumes; r.Scope != nil {
				sources[r.Name].SetLeaseScope(api.LeaseScope{Prefixes: r.Scope})
			}
		}
		ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
		s := sources[r.Name]
		late, err := s.Send(ctx, r.Events, r.Complete)
		listed := err == nil && s.MustList()
		if listed {
			_, err = s.List(ctx, r.Held, r.Complete)
		}
		cancel()
		out.Encode(map[string]any{"listed": listed, "late": len(late), "error": fmt.Sprint(err)})
	}
}
"""


class Programs:
    def __init__(self, cluster):
        nodes = ["127.0.0.1:%d" % cluster.port(n) for n in range(3)]
        self.p = subprocess.Popen([os.environ.get("DRIVER") or build(SOURCE), *nodes], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        atexit.register(self.p.kill)

    def send(self, name, complete, events=(), held=(), **more):
        """Calls Send, and then List with held if MustList says so. start=True begins a new process's sender."""
        print(json.dumps(dict(name=name, complete=iso(complete), events=list(events), held=list(held), **more)), file=self.p.stdin, flush=True)
        answer = json.loads(self.p.stdout.readline())
        if answer["error"] != "<nil>":
            raise RuntimeError(name + ": " + answer["error"])
        return answer
