package control

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// copyLag is how old a copy of a peer's leases is when answers name it. That is 5 s, less the second by which the clock may trail.
const copyLag = 4 * time.Second

// ExplainCopy is the action that records a peer's Stuck, from version 9 on. The API has none such.
const ExplainCopy api.RegionAction = "explain"

// Copied is how far a peer's leases have been copied. It is logged in one entry with the last claims of its page,
// and lasts as long as its source's epoch. So any follower can go on from it.
type Copied struct {
	// Cursor is in the peer's table, and Origin stands for the cluster and the ranges that it was read with.
	Cursor lease.Cursor
	Origin uint64
	// From is where the last resync began. The peer may since have lost what it knew of earlier times.
	From hop.Time
	// AsOf is when the copy last had all that the peer had, or 0.
	AsOf hop.Time
	// Rest is how far the peer's sources have got, apart from those that it awaits. Those may lease only the addresses in
	// Awaited, which the entry has and the state does not. See lease.Table.Confine.
	Rest    hop.Time `cbor:",omitempty"`
	Awaited []byte   `cbor:",omitempty"`
}

// A Copy is the state of the source that copies a peer's leases.
type Copy struct {
	Copied
	// Epoch is 0 unless one is open. Revision is its greatest, and Unlisted says that its resync is not complete.
	Epoch, Revision uint64
	Unlisted        bool
	Progress        hop.Time
}

// IsBehind reports whether the copy may lack what the peer has known for some seconds.
func (c *Copied) IsBehind(now hop.Time) bool { return c.AsOf.Add(copyLag) < now }

// copies returns View.Copies.
func (c *core) copies() map[string]Copy {
	if len(c.Regions.Peers) == 0 {
		return nil
	}
	all := map[string]Copy{}
	for _, p := range c.Regions.Peers {
		if i, known := c.findSource(p.Source()); known && p.RetiredAt == 0 {
			s := &c.Sources[i]
			state := Copy{Progress: s.Progress}
			if e := &s.Epoch; e.Open {
				state.Copied, state.Epoch, state.Revision, state.Unlisted = e.Copied, e.Number, e.Revision, e.Listed != nil
			}
			all[p.Name] = state
		}
	}
	return all
}

// noteCopied follows a request that has been taken.
func (c *core) noteCopied(source string, copied Copied) {
	if !c.Regions.Copies(source) {
		return
	}
	e, p := &c.source(source).Epoch, c.Regions.Peer(source[len(api.RegionPrefix):])
	if copied.Awaited == nil || !c.table.Confine(source, p.Ranges, copied.Rest, copied.Awaited) {
		copied.Rest = e.Copied.Rest
	}
	copied.Awaited = nil
	e.Copied = copied
}

// restOf returns how far a copy that is passed over lets leases be fixed. The peer's sources that keep up are still
// waited for, or their flows would be parked too.
func (c *core) restOf(s *leaseSource) hop.Time {
	rest, lasts := s.Epoch.Copied.Rest, c.Fleet.DiskLasts
	if rest <= s.Progress || rest.Add(c.Settings.PassOver) <= c.furthestLeases() || lasts > 0 && lasts < hurriedWithin {
		return hop.Forever
	}
	return rest
}

// ownAwaited returns View.OwnAwaited and View.RestBefore.
func (c *core) ownAwaited() (*lease.Doubts, hop.Time) {
	if c.Regions.Name == "" {
		return nil, 0
	}
	var lags []lease.Lag
	awaited := map[string]bool{}
	for _, a := range c.awaitedList {
		if i, known := c.findSource(a.Source); known && !c.Regions.Copies(a.Source) {
			s := &c.Sources[i]
			lags = append(lags, lease.Lag{Name: s.Name, Fixed: max(c.fixedFor(s), min(s.reach(c.Uptime), s.Unconfirmed.holdsFrom(), c.owedFrom(s)).Floor())})
			awaited[s.Name] = true
		}
	}
	if len(lags) == 0 {
		return nil, 0
	}
	rest := c.completeBefore(func(s *leaseSource) bool { return !c.Regions.Copies(s.Name) && !awaited[s.Name] })
	return c.table.DoubtsOf(lags), min(rest, c.Imports.HeldAt(), c.Clock)
}
