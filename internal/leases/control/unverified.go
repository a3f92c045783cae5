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
// have ended its leases and routes. So they count only once they are sent again, and answers say so meanwhile.

const (
	// A review looks at every such lease, so it comes only now and then, and soon after some have been vouched for.
	reviewSpacing = 5 * time.Minute
	reviewDelay   = 5 * time.Second
)

// Unverified says that in [From, To) a service had leases or routes from before a restore, which no
// awaited source had sent, and which nobody had sent again. To is hop.Forever while that lasts.
type Unverified struct {
	_               struct{} `cbor:",toarray"`
	Service, Source string
	From, To        hop.Time
}

type unverified struct {
	Leases lease.Resync `cbor:",omitempty"`
	// Spells is shared with views.
	Spells   []Unverified  `cbor:",omitempty"`
	ReviewAt time.Duration `cbor:",omitempty"`
	// Deferred says that release 0.4.1 restored a backup that had only imports. It trusted those until another source came.
	Deferred bool `cbor:",omitempty"`
}

// noteUnverified follows a restore.
func (c *core) noteUnverified() {
	u := &c.Unvouched
	u.Deferred = c.beforeClaims() && (u.Deferred || len(u.Leases) == 0) && !slices.ContainsFunc(c.Sources, func(s leaseSource) bool { return s.isLive() })
	var awaited []string
	for i := range c.Sources {
		if s := &c.Sources[i]; s.stale() && !s.Unlisted { // One that has come back may end again without a resync.
			awaited = append(awaited, s.Name)
		}
	}
	c.table.Unvouch(c.Position, awaited, c.FixedBefore)
	if u.Leases = c.table.Unverified(u.Leases, c.Listed, awaited, c.FixedBefore); !u.Deferred {
		c.unvouch()
	}
}

func (c *core) unvouch() { c.unvouchFrom(c.FixedBefore) }

func (c *core) unvouchFrom(from hop.Time) {
	u := &c.Unvouched
	c.table.Rival(c.Position, u.Leases, from)
	u.ReviewAt, u.Deferred = c.Uptime+reviewSpacing, false
	u.Spells = slices.Clone(u.Spells)
	for i := range u.Spells {
		u.Spells[i].To = min(u.Spells[i].To, from)
	}
	_, held := c.table.StillUnverified(u.Leases, from)
	for _, h := range slices.SortedFunc(maps.Keys(held), func(a, b lease.Held) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Source, b.Source))
	}) {
		u.Spells = append(u.Spells, Unverified{Service: h.Service, Source: h.Source, From: from, To: hop.Forever})
	}
}

// unvouchToo adds to the leases and routes that count only once they are sent again, on account of a source.
func (c *core) unvouchToo(s *leaseSource, more lease.Resync) {
	if len(more) == 0 || c.firstClaims() {
		return
	}
	if maps.Copy(more, c.Unvouched.Leases); len(more) > len(c.Unvouched.Leases) {
		c.Unvouched.Leases = more
		c.unvouchFrom(c.fixedFor(s))
	}
}

// vouch follows a batch, whoever has sent it.
func (c *core) vouch(s *leaseSource, b *lease.Batch) {
	if c.table.Vouch(c.Position, c.Unvouched.Leases, b, c.fixedFor(s)) {
		c.reviewSoon()
	}
}

// followEnds follows a resync or a retirement, which may have ended some.
func (c *core) followEnds() {
	c.table.LiftRoutes(c.Unvouched.Leases, c.FixedBefore)
	c.reviewSoon()
}

func (c *core) reviewSoon() { c.Unvouched.ReviewAt = min(c.Unvouched.ReviewAt, c.Uptime+reviewDelay) }

// reviewUnverified ends the spells whose leases have all ended, or been sent again.
func (c *core) reviewUnverified() {
	u := &c.Unvouched
	if len(u.Spells) == 0 || u.Deferred || c.Uptime < u.ReviewAt {
		return
	}
	leases, held := c.table.StillUnverified(u.Leases, c.FixedBefore)
	services := map[string]bool{}
	for h := range held {
		services[h.Service] = true
	}
	var spells []Unverified
	for _, spell := range u.Spells {
		if spell.To == hop.Forever && !services[spell.Service] {
			spell.To = c.FixedBefore
		}
		if spell.To > max(spell.From, c.Settings.ExpiredBefore(c.publishedFinal())) {
			spells = append(spells, spell)
		}
	}
	u.Leases, u.Spells, u.ReviewAt = leases, spells, c.Uptime+reviewSpacing
}
