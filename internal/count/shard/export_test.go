package shard

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A Kestrel is all six shards under the Kestrel load, for benchmarks of what is built on them.
type Kestrel struct {
	Shards []*Machine
	Table  *lease.Table
	View   control.View
	End    hop.Time
	// Callees are drawn as the hops' are. The first is called by every service.
	Callees []string
}

// PlayKestrel counts so many windows, of which the last 11 are open and 13 not final.
func PlayKestrel(b *testing.B, windows hop.Window) *Kestrel {
	k := newKestrel(b)
	all := &Kestrel{Table: k.table, End: (day + windows).Start(), Callees: []string{serviceName(popular)}}
	for i := range kestrelShards {
		k.pickShard(i)
		r := startReplica(openEnv(b), k.fakeControl, Config{Shard: i, Shards: kestrelShards})
		b.Cleanup(func() { r.onExecutor(r.Close) })
		k.play(r, windows, windows-11, windows-13)
		all.Shards = append(all.Shards, r.Machine)
	}
	for range 200 {
		all.Callees = append(all.Callees, serviceName(k.zipf()))
	}
	all.View = *k.view.Load()
	all.View.Layout, all.View.Clock = hop.NewLayout(kestrelShards), all.End
	return all
}

// Forget empties the shards' caches.
func (k *Kestrel) Forget() {
	for _, m := range k.Shards {
		m.state.Load().cache.digests.Purge()
	}
}
