package finality

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/wire"
)

// outagesOn waits until a node has stored all that the final windows show.
func (c *cluster) outagesOn(n *node.Node) []outage.Record {
	c.Helper()
	var v *judge.View
	for range 60 {
		need := judge.Need{Final: c.view().PublishedFinal().Window()}
		n.Outages(need, func(got *judge.View) { v = got })
		if c.wait(time.Second); v.Meets(need) && v.Unsaved == 0 && !v.Lacks(0, need.Final) {
			return v.During(0, hop.Forever.Window())
		}
	}
	c.Fatalf("at %v the judge has only %+v", hop.At(c.Now()), v)
	return nil
}

// A replay of three days ago becomes final all at once, so its windows are due to be rolled up before the judge has seen them.
func TestAReplayedOutageKeepsItsWindowsThroughTheRollUpAndARestore(t *testing.T) {
	c := start(t)
	began := c.Now().Add(-72 * time.Hour).Truncate(time.Hour)
	web, cart := netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:80")
	flows := api.FlowRequest{Source: "replay", Run: "1", Seq: 1, CompleteBefore: c.Now()}
	for i := range 600 {
		flows.Flows = append(flows.Flows, api.Flow{Time: began.Add(time.Duration(i) * time.Second / 2), Src: web, Dst: cart, Failed: 200 <= i && i < 260})
	}
	c.nodes[0].Ingest(new(wire.Encoder).AppendRequest(nil, &flows), func(r wire.Reply) {
		if r.Err != nil {
			t.Error(r.Err)
		}
	})
	c.wait(2 * time.Second)
	c.nodes[0].SubmitLeases(api.LeaseRequest{Source: "scheduler", CompleteBefore: c.Now(), Events: []api.Event{
		{Kind: api.Acquire, Time: began, Address: web.Addr(), Workload: "web", Service: "web"},
		{Kind: api.Acquire, Time: began, Address: cart.Addr(), Workload: "cart", Service: "cart"},
	}}, func(api.LeaseResponse, *api.Error) {})
	if c.wait(time.Minute); shard.RetentionOf(c.view()).Fine < hop.At(began.Add(47*time.Hour)).Window() {
		t.Fatalf("the roll-up has got only to %v", shard.RetentionOf(c.view()).Fine.Start().UTC())
	}
	first, since := c.outagesOn(c.nodes[0]), hop.At(began).Window()+10
	if len(first) != 1 || !first[0].Final || first[0].Coarse || first[0].Since != since || first[0].Until != since+3 || first[0].Bad != 60 {
		t.Fatalf("the outages are %+v", first)
	}
	c.restore(c.backUp())
	if slices.ContainsFunc(c.nodes, func(n *node.Node) bool { return fmt.Sprint(c.outagesOn(n)) != fmt.Sprint(first) }) {
		t.Errorf("after a restore they are %+v", c.outagesOn(c.nodes[0]))
	}
}
