package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A source that had stopped before a backup may never list, and the events that a restore loses may
// have ended its leases. Most are sound, so they hold. Answers that rest on them say so.

const (
	// A review looks at every such lease, so it comes only now and then, and soon after some have been vouched for.
	reviewSpacing = 5 * time.Minute
	reviewDelay   = 5 * time.Second
)

// Unvouched says that in [From, To) a service had leases from before a restore, which a source
// that had stopped by then had sent, and which nobody had sent again. To is hop.Forever while that lasts.
type Unvouched struct {
	_               struct{} `cbor:",toarray"`
	Service, Source string
	From, To        hop.Time
}

type unvouched struct {
	Leases lease.Listing `cbor:",omitempty"`
	// Spells is shared with views.
	Spells   []Unvouched   `cbor:",omitempty"`
	ReviewAt time.Duration `cbor:",omitempty"`
}

// noteUnvouched follows a restore. A lease that an awaited source has sent too is decided by that one's listing.
func (c *core) noteUnvouched() {
	var stopped []string
	for i := range c.Sources {
		if !c.Sources[i].stale() {
			stopped = append(stopped, c.Sources[i].Name)
		}
	}
	u, begun := &c.Unvouched, map[Unvouched]bool{}
	u.Leases, u.ReviewAt = lease.Listing{}, c.Uptime+reviewSpacing
	for held := range c.table.HeldBy(stopped, c.staleSources(), c.RestoredAt) {
		u.Leases[held.Fingerprint] = true
		begun[Unvouched{Service: held.Service, Source: held.Source, From: c.RestoredAt, To: hop.Forever}] = true
	}
	u.Spells = slices.Clone(u.Spells)
	for i := range u.Spells {
		u.Spells[i].To = min(u.Spells[i].To, c.RestoredAt)
	}
	u.Spells = append(u.Spells, slices.SortedFunc(maps.Keys(begun), func(a, b Unvouched) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Source, b.Source))
	})...)
}

// vouch follows a batch, whoever has sent it.
func (c *core) vouch(b *lease.Batch) {
	before := len(c.Unvouched.Leases)
	if c.table.Strike(c.Unvouched.Leases, b); len(c.Unvouched.Leases) < before {
		c.reviewSoon()
	}
}

func (c *core) reviewSoon() { c.Unvouched.ReviewAt = min(c.Unvouched.ReviewAt, c.Uptime+reviewDelay) }

// reviewUnvouched ends the spells whose leases have all ended, or been sent again.
func (c *core) reviewUnvouched() {
	u := &c.Unvouched
	if len(u.Spells) == 0 || c.Uptime < u.ReviewAt {
		return
	}
	var sources []string
	for _, spell := range u.Spells {
		if spell.To == hop.Forever {
			sources = append(sources, spell.Source)
		}
	}
	leases, services := lease.Listing{}, map[string]bool{}
	for held := range c.table.HeldBy(sources, nil, max(c.FixedBefore, c.RestoredAt)) {
		if u.Leases[held.Fingerprint] {
			leases[held.Fingerprint], services[held.Service] = true, true
		}
	}
	var spells []Unvouched
	for _, spell := range u.Spells {
		if spell.To == hop.Forever && !services[spell.Service] {
			spell.To = c.FixedBefore
		}
		if spell.To > max(spell.From, c.Settings.ExpiredBefore(c.FinalBefore)) {
			spells = append(spells, spell)
		}
	}
	*u = unvouched{Leases: leases, Spells: spells, ReviewAt: c.Uptime + reviewSpacing}
}
