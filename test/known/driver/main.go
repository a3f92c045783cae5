// Command driver is a user's program on the Go client, for the scripts. It takes one JSON command a line, and answers each.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

type command struct {
	Op, Name, Reason string
	Client           client.Config
	Probe            client.ProbeConfig
	Flows            []api.Flow
	Events           []api.Event
	Claims           []api.Claim
	Time             time.Time
	Seconds          float64
	N, Random        int
	Advance          bool
	Src, Dst         netip.Addr
}

func main() {
	var (
		c      *client.Client
		p      *client.Probe
		leases *client.LeaseSource
		claims *client.ClaimSource
		mu     sync.Mutex
		fates  = map[string]int{}
		errs   []string
	)
	in := bufio.NewScanner(os.Stdin)
	in.Buffer(nil, 1<<28)
	for in.Scan() {
		var k command
		if err := json.Unmarshal(in.Bytes(), &k); err != nil {
			panic(err)
		}
		if k.Seconds == 0 {
			k.Seconds = 20
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(k.Seconds*1e9))
		var out any
		var err error
		switch k.Op {
		case "client":
			c, err = client.New(k.Client)
		case "probe":
			k.Probe.OnBatch = func(r client.Report) { mu.Lock(); fates[string(r.Fate)] += r.Count; mu.Unlock() }
			k.Probe.OnError = func(e error) { mu.Lock(); errs = append(errs, e.Error()); mu.Unlock() }
			p, err = c.NewProbe(k.Probe)
		case "add":
			for i := range k.N { // N flows at Time
				k.Flows = append(k.Flows, api.Flow{Time: k.Time.Add(time.Duration(i)), Src: netip.AddrPortFrom(k.Src, uint16(32768+i%28000)), Dst: netip.AddrPortFrom(k.Dst, 443)})
			}
			for range k.Random { // Flows that compress as a busy machine's do, in the second after Time
				end := func(port int) netip.AddrPort {
					return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(1 + rand.N(8)), byte(rand.N(256)), byte(rand.N(256))}), uint16(port))
				}
				k.Flows = append(k.Flows, api.Flow{Time: k.Time.Add(rand.N(time.Second)), Src: end(32768 + rand.N(28000)), Dst: end(443)})
			}
			if err = p.Add(ctx, k.Flows...); err == nil && k.Advance {
				p.Advance(k.Time)
			}
		case "advance":
			p.Advance(k.Time)
		case "lost":
			p.Lost(uint64(k.N))
		case "blind":
			err = p.SetBlind(k.Reason)
		case "sync":
			err = p.Sync(ctx)
		case "flush":
			err = p.Flush(ctx)
		case "drop":
			out = p.DropKept()
		case "close":
			err = p.Close(ctx)
		case "stop":
			err = p.Stop()
		case "reports":
			mu.Lock()
			out, _ = json.Marshal(map[string]any{"fates": fates, "errors": len(errs), "last": errs[max(0, len(errs)-1):]})
			out = json.RawMessage(out.([]byte))
			mu.Unlock()
		case "leases":
			leases = c.NewLeaseSource(k.Name)
		case "leases.send":
			out, err = leases.Send(ctx, k.Events, k.Time)
		case "leases.list":
			out, err = leases.List(ctx, k.Events, k.Time)
		case "leases.mustlist":
			out = leases.MustList()
		case "leases.take":
			out = leases.TakeKept()
		case "leases.close":
			out, err = leases.Close(ctx)
		case "claims":
			claims = c.NewClaimSource(k.Name)
		case "claims.isopen":
			out = claims.IsOpen()
		case "claims.open":
			out, err = claims.Open(ctx)
		case "claims.send":
			out, err = claims.Send(ctx, k.Claims, k.Events, k.Time)
		case "claims.close":
			err = claims.Close(ctx)
		case "edges":
			out, err = c.Edges(ctx, client.Query{})
		default:
			panic(k.Op)
		}
		cancel()
		reply := map[string]any{"out": out}
		if err != nil {
			reply["err"] = err.Error()
		}
		line, _ := json.Marshal(reply)
		fmt.Printf("%s\n", line)
	}
}
