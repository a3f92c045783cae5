package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// outageGap is the longest time between counts that is not an outage. An idle
	// log counts once a second.
	outageGap = 3 * time.Second
	// keptBlocks is how many settled blocks stay listed, so that their flows can be
	// sampled while the disk budget keeps them: at least 15 minutes' worth.
	keptBlocks = 4500
)

// A step is a numbered piece of stage 1's work: a count or a move.
type step struct {
	Number                uint64
	AsOf, Settled, Closed hop.Time
	// A count's deltas are those of the block that starts at entry Count, if that is
	// not zero, and of the Late batches, at position At. Any replica can work them out.
	At    lease.Position
	Count uint64
	Late  []lateBatch
	// Since leaves out the block's earlier records, which are in arrears.
	Since hop.Time `cbor:",omitempty"`
	Caps  hop.Caps `cbor:",omitzero"`
	// Moved has a move's deltas, encoded, by shard.
	Moved [][]byte
	// Adds says that those only count arrears, and take nothing back.
	Adds bool `cbor:",omitempty"`
	// Shards is how many get the step, or 0 for as many as the cluster was created with.
	// The first step with more Widens: it is an empty move, so that from it on all shards
	// agree on the log's last move.
	Shards int  `cbor:",omitempty"`
	Widens bool `cbor:",omitempty"`
	// Epoch is the latest of any mark that this step or an earlier one has used.
	Epoch hop.Epoch `cbor:",omitempty"`
}

func (s *state) lastStep() step {
	if n := len(s.Pending); n > 0 {
		return s.Pending[n-1]
	}
	return s.Delivered
}

func (s *state) block(first uint64) *block {
	i, found := slices.BinarySearchFunc(s.Blocks, first, func(k block, first uint64) int { return cmp.Compare(k.First, first) })
	if !found {
		return nil
	}
	return &s.Blocks[i]
}

// count makes the step that counts the open block, and closes what windows it can.
// Every batch that was saved in time is in this step or an earlier one, so the step
// may tell the shards that those windows are closed. If shards have been added, it makes
// the step that brings them in instead.
func (s *state) count(c *countCommand) bool {
	if c.At.Position < s.At.Position || c.Shards > 0 && s.Open.Latest >= c.LayoutBefore {
		return false
	}
	s.Version = max(s.Version, c.Version)
	if s.Version >= version8 && s.IPsFrom == 0 {
		s.beginIPs(c)
	}
	s.Settings, s.At, s.StartedAt, s.Undeclared = c.Settings, c.At, c.StartedAt, c.Undeclared
	s.Notices = s.Notices.Without(func(n control.Notice) bool { return slices.Contains(c.Noted, n) })
	before := s.Uptime
	s.Pass(c.Clock, c.Down, progress.Outages{Gap: outageGap, MaxPause: s.Settings.OutagePause})
	if c.Waiting != nil {
		s.excuse(c.Waiting, s.Uptime-before)
	}
	for _, p := range c.Expected {
		s.expect(p)
	}
	s.retireReleased(c.Released)
	s.deliver(c.Delivered)
	if last := s.lastStep(); last.Number > 0 && c.Shards > last.Shards {
		s.record(step{Number: last.Number + 1, AsOf: last.AsOf, At: last.At, Shards: c.Shards, Widens: true})
		return true
	}
	closed, late := s.Closed, s.lateBefore()
	if s.Version > 0 {
		s.follow(c)
	} else {
		s.followV1(c)
	}
	if s.Version < version8 {
		s.LateCap = hop.CapBelow(s.Closed, max(late, c.Published.On(s.Closed)))
	}
	if c.Final > s.Final {
		s.Final = c.Final
		s.forget(c.FinalCap.On(c.Final), c.Expiry)
	}
	next := step{Number: s.lastStep().Number + 1, AsOf: c.Clock, At: c.At.Position, Count: s.Open.First, Shards: c.Shards}
	counted := s.Open
	if s.Open.First != 0 {
		s.Open.At, s.Open.Step = c.At, next.Number
		s.Blocks, s.Open = append(s.Blocks, s.Open), block{}
	}
	s.Ledger = slices.DeleteFunc(s.Ledger, func(b lateBatch) bool {
		if b.Latest >= c.At.Fixed {
			return false
		}
		next.Late = append(next.Late, b)
		return true
	})
	s.leaveOut(&next, counted, closed, late)
	s.record(next)
	return true
}

// move makes the step that moves some blocks, unless one is no longer where the
// proposer found it.
func (s *state) move(c *moveCommand) bool {
	for _, b := range c.Blocks {
		if k := s.block(b.First); k == nil || k.At.Position != b.Position || b.Position > c.To.Position {
			return false
		}
	}
	last := s.lastStep()
	for _, b := range c.Blocks {
		s.block(b.First).At = c.To
	}
	s.Parked.add(c.Lot)
	s.record(step{Number: last.Number + 1, AsOf: last.AsOf, At: last.At, Moved: c.Deltas, Epoch: c.To.Epoch, Shards: last.Shards})
	return true
}

func (s *state) record(next step) {
	next.Settled, next.Closed = s.At.Fixed, s.Closed
	next.Epoch = max(next.Epoch, s.At.Epoch, s.lastStep().Epoch)
	for i := range s.Blocks {
		if k := &s.Blocks[i]; !k.settled() {
			next.Settled = min(next.Settled, max(k.At.Fixed, k.firstOwned().Floor()))
		}
	}
	s.capStep(&next)
	s.Pending = append(s.Pending, next)
}

func (s *state) deliver(number uint64) {
	for len(s.Pending) > 0 && s.Pending[0].Number <= number {
		s.Delivered = s.Pending[0]
		s.Pending = slices.Delete(s.Pending, 0, 1)
		s.Delivered.Late, s.Delivered.Moved = nil, nil
	}
	for len(s.Blocks) > keptBlocks && !s.needs(&s.Blocks[0]) {
		s.Blocks = s.Blocks[1:]
	}
}

// needs reports whether a step may still have to read the block.
func (s *state) needs(k *block) bool { return !k.settled() || k.Step > s.Delivered.Number }

// firstNeeded returns the first entry that a step may still read, or 0.
func (s *state) firstNeeded() uint64 {
	first := s.Open.First
	need := func(entry uint64) { first = min(cmp.Or(first, entry), entry) }
	for i := range s.Blocks {
		if k := &s.Blocks[i]; s.needs(k) {
			need(k.First)
			break
		}
	}
	for i := range s.Arrears {
		if a := &s.Arrears[i]; a.Block.Flows > 0 {
			need(a.Block.First)
		}
		if late := s.Arrears[i].Late; late != nil {
			need(late[0].At.Entry)
		}
	}
	if len(s.Ledger) > 0 {
		need(s.Ledger[0].At.Entry)
	}
	for _, p := range s.Pending {
		if len(p.Late) > 0 {
			need(p.Late[0].At.Entry)
		}
	}
	return first
}

// oldestPosition returns the least lease position that a step may still use.
func (s *state) oldestPosition() lease.Position {
	oldest := s.Delivered.At
	if s.Undeclared != 0 {
		oldest = min(oldest, s.Undeclared-1)
	}
	for i := range s.Blocks {
		if k := &s.Blocks[i]; s.needs(k) {
			oldest = min(oldest, k.At.Position)
		}
	}
	return oldest
}
