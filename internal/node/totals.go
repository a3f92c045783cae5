package node

import "github.com/leasemap/leasemap/internal/count/shard"

// A Total counts what a stage has done on this node since it started.
type Total struct {
	Name, Help string
	Value      uint64
}

// Totals follows the flows from stage to stage.
func (n *Node) Totals() []Total {
	var shards shard.Stats
	for i := range n.Shards() {
		if m, ok := local[*shard.Machine](n, shardGroup(i)); ok {
			s := m.Stats()
			shards.RowsApplied, shards.Reads, shards.Repairs = shards.RowsApplied+s.RowsApplied, shards.Reads+s.Reads, shards.Repairs+s.Repairs
		}
	}
	c := &n.counters
	return []Total{
		{"batches_saved", "Batches that logs led by this node have saved.", c.SavedBatches.Load()},
		{"batches_duplicate", "Batches that those logs had saved before.", c.DuplicateBatches.Load()},
		{"batches_late", "Batches that those logs answered as late.", c.LateBatches.Load()},
		{"batches_refused", "Batches that those logs refused as overloaded.", c.RefusedBatches.Load()},
		{"flows_saved", "Flows in the saved batches.", c.SavedFlows.Load()},
		{"flows_joined", "Flows that this node has joined to leases and counted.", c.CountedFlows.Load()},
		{"correction_passes", "Passes that this node has made to apply late leases.", c.Passes.Load()},
		{"rows_sent", "Rows that this node has sent to hop shards.", c.Rows.Load()},
		{"rows_applied", "Rows that this node's shard replicas have applied.", shards.RowsApplied},
		{"shard_reads", "Questions that those replicas have answered.", shards.Reads},
		{"history_repairs", "Damaged history files that those replicas have found.", shards.Repairs},
	}
}
