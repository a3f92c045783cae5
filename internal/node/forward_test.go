package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

func TestNoBatchIsRefusedAsSlotsMove(t *testing.T) {
	slowtest.SkipIfShort(t)
	j := newJobs(t, 1)
	j.sendFlows(api.FlowRequest{Source: "first", CompleteBefore: j.Now()})
	j.Run(10 * time.Second)
	slots := func() []uint16 { return slices.Clone(j.members[0].node.View().Slots[:]) }
	before, sent, saved := slots(), 0, 0
	send := func(m *member, source string, seq uint64, flows int) {
		flow := api.Flow{Time: j.Now(), Src: netip.MustParseAddrPort("10.0.0.1:1"), Dst: netip.MustParseAddrPort("10.0.0.2:2")}
		request := api.FlowRequest{Source: source, Run: "1", Seq: seq, Flows: slices.Repeat([]api.Flow{flow}, flows)}
		sent++
		m.node.Ingest(new(wire.Encoder).AppendRequest(nil, &request), func(r wire.Reply) {
			if saved++; r.Err != nil || r.Status != api.Saved {
				t.Fatalf("batch %d of %s got %+v, %v", seq, source, r, r.Err)
			}
		})
	}
	// Each probe sends so seldom that its batch waits for the beat, and a move can come between.
	const turns, probes = 10, 32
	for step, after := 0, 0; after < 200; step++ {
		if step > 4000 {
			t.Fatal("no slot has moved")
		}
		seq := uint64(1 + step/turns)
		if step%turns == 0 {
			send(j.members[0], "hot", seq, 15_000)
		}
		for probe := range probes {
			send(j.members[probe%len(j.members)], fmt.Sprint("probe-", step%turns, "-", probe), seq, 1)
		}
		if j.Run(10 * time.Millisecond); !slices.Equal(slots(), before) {
			after++
		}
	}
	if j.Run(5 * time.Second); saved != sent {
		t.Errorf("%d of %d batches were answered", saved, sent)
	}
}
