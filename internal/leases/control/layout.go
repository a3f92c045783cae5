package control

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// shardCounts is how many hop shards the roster has, and was created with.
type shardCounts struct {
	_               struct{} `cbor:",toarray"`
	Count, Founding uint16
}

// layOut gives new shards the windows that can't have flows yet. Ingest takes none past
// LayoutBefore, which is the slack beyond the future limit, so that a node whose copy of this
// log is behind by less than that refuses nothing.
func (c *core) layOut(shards shardCounts) {
	if c.Layout == nil {
		c.Layout = hop.NewLayout(int(shards.Founding))
	}
	c.LayoutBefore = max(c.LayoutBefore, c.Clock.Add(c.Settings.FutureLimit+c.Settings.Slack))
	if int(shards.Count) > c.Layout.Shards() {
		c.Layout = append(slices.Clip(c.Layout), hop.Era{From: c.LayoutBefore.Window() + 1, Shards: int(shards.Count)})
	}
}
