// A user's program on the Go client. It takes one JSON command a line, and builds against release 0.5.0 too.
package main

import (
	"context"
	"encoding/json"
	"net/netip"
	"os"
	"reflect"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func main() {
	c, err := client.New(client.Config{Nodes: os.Args[3:], OnlyNodes: true})
	if err != nil {
		panic(err)
	}
	s := c.NewLeaseSource(os.Args[1])
	if f := reflect.ValueOf(s).Elem().FieldByName("Resumes"); f.IsValid() {
		f.SetBool(os.Args[2] == "True")
	}
	for in := json.NewDecoder(os.Stdin); ; {
		var k struct {
			Op     string
			Events []api.Event
			Time   time.Time
			Scope  []netip.Prefix
		}
		if in.Decode(&k) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		var late []client.TooLate
		switch k.Op {
		case "scope":
			s.SetLeaseScope(api.LeaseScope{Prefixes: k.Scope})
		case "send":
			late, err = s.Send(ctx, k.Events, k.Time)
		case "list":
			late, err = s.List(ctx, k.Events, k.Time)
		case "close":
			late, err = s.Close(ctx)
		}
		cancel()
		reply := map[string]any{"late": late, "must": s.MustList()}
		if err != nil {
			reply["err"] = err.Error()
		}
		if err := json.NewEncoder(os.Stdout).Encode(reply); err != nil {
			panic(err)
		}
	}
}
