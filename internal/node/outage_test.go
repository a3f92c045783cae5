package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/wire"
)

func TestDisksLastAboutAsLongAsStatusSaysWhileLeasesAreMissing(t *testing.T) {
	j := newJobs(t, 1)
	for _, m := range j.members {
		m.Disk.SetCapacity(6 << 20)
	}
	j.until(func(n *node.Node, done func(bool)) {
		n.SubmitLeases(api.LeaseRequest{Source: "scheduler", CompleteBefore: j.Now()}, func(_ api.LeaseResponse, refusal *api.Error) { done(refusal == nil) })
	})
	n, began := j.members[0].node, j.Elapsed()
	var forecast, refusedAt time.Duration
	for seq := uint64(1); refusedAt == 0; seq++ {
		r := api.FlowRequest{Source: "probe", Run: "1", Seq: seq, CompleteBefore: j.Now()}
		for range 1000 {
			from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(j.Rand.Uint64()), byte(j.Rand.Uint64()), 1}), uint16(j.Rand.Uint64()))
			r.Flows = append(r.Flows, api.Flow{Time: j.Now(), Src: from, Dst: from})
		}
		n.Ingest(new(wire.Encoder).AppendRequest(nil, &r), func(reply wire.Reply) {
			if reply.Err != nil {
				refusedAt = j.Elapsed() - began
			}
		})
		query.New(query.Config{Node: n, Host: n.Host(), Now: j.Now}).Status(func(s *api.Status, _ *api.Error) {
			if forecast == 0 && s.DiskLastsSeconds != nil {
				forecast = j.Elapsed() - began + time.Duration(*s.DiskLastsSeconds)*time.Second
			}
		})
		if j.Run(time.Second); j.Elapsed() > time.Hour {
			t.Fatal("the disks never fill")
		}
	}
	if t.Logf("forecast %v, refused after %v", forecast, refusedAt); (forecast - refusedAt).Abs() > refusedAt/4 {
		t.Error("that is over a quarter apart")
	}
}
