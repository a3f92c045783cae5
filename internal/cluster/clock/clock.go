// Package clock works out the cluster's clock: the median of the clocks of the roster's
// voters, so that no one node's can move it. It is pure: it is given samples and the time.
package clock

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// roundTripMax keeps out samples that a pause has spoiled. A sample is behind by at
	// most its round trip.
	roundTripMax = 700 * time.Millisecond
	// Agreement is how close clocks must be to outvote those that can't be sampled.
	Agreement = 2 * time.Second
)

// A Reading is what a peer said of the time, between two of this node's uptimes.
type Reading struct {
	// Own is the peer's clock, and Cluster what it takes for the cluster's or else 0. Both
	// are Unix nanoseconds.
	Own, Cluster int64
	// Skew is how far Own was ahead of the cluster's clock when the peer last knew that.
	Skew time.Duration
	// Ran is how long the peer has run, by its count of ticks, which a leap of its clocks adds nothing to.
	Ran            time.Duration
	Sent, Received time.Duration
}

// A sample holds clocks as Unix nanoseconds less this node's uptime. So it stays good
// while the peer is down, whatever this node's own clock does.
type sample struct {
	own, cluster int64
	skew, at     time.Duration
	idle         int64 // The peer's clock less what it had run.
}

// A Clock is ready to use as it is. Only Now is safe from any goroutine.
type Clock struct {
	base    atomic.Int64 // The cluster's clock less the uptime; 0 while unknown.
	samples map[roster.StoreID]sample
	// resumedAt is the uptime at which it last found that the uptime had stood still.
	resumedAt   time.Duration
	resumptions int
}

// Resumptions counts the times that the uptime was found to have stood still.
func (c *Clock) Resumptions() int { return c.resumptions }

// Now returns the cluster's clock at an uptime. It is false while that is unknown.
func (c *Clock) Now(uptime time.Duration) (time.Time, bool) {
	base := c.base.Load()
	if base == 0 {
		return time.Time{}, false
	}
	return time.Unix(0, base+int64(uptime)), true
}

// Note takes the least that a peer's clock can be, since a clock that ran ahead would
// let an answer claim flows that it lacks. A slow round trip, as with a resent packet, proves
// little, so the last sample stands unless this one contradicts it.
func (c *Clock) Note(peer roster.StoreID, r Reading) {
	if r.Sent < c.resumedAt {
		return
	}
	c.noteResumption(peer, r)
	if r.Received-r.Sent > roundTripMax {
		return
	}
	s := sample{own: c.samples[peer].own, skew: r.Skew, at: r.Received, idle: r.Own - int64(r.Ran)}
	if least, most := r.Own-int64(r.Received), r.Own-int64(r.Sent); s.own < least || s.own > most {
		s.own = least
	}
	if r.Cluster != 0 {
		s.cluster = r.Cluster - int64(r.Received)
	}
	if c.samples == nil {
		c.samples = map[roster.StoreID]sample{}
	}
	c.samples[peer] = s
}

// noteResumption drops all samples if the uptime has stood still, which puts them behind together. A peer's
// clock and its word for the cluster's then both leap ahead. If that peer's clock is set, only the first does.
// If all its clocks leap, it has not run for the time that they have gained.
func (c *Clock) noteResumption(peer roster.StoreID, r Reading) {
	leapt := func(now, before int64) bool { return before != 0 && now-int64(r.Received+roundTripMax) > before }
	s := c.samples[peer]
	gained, idled := r.Own-int64(r.Received)-s.own, r.Own-int64(r.Ran)-s.idle
	if r.Cluster != 0 && leapt(r.Own, s.own) && leapt(r.Cluster, c.base.Load()) && idled < gained/2 {
		clear(c.samples)
		c.base.Store(r.Cluster - int64(r.Received))
		c.resumedAt = r.Received
		c.resumptions++
	}
}

// Offset returns how far a peer's clock is ahead of this node's, or 0 if it was never sampled.
// Booted is what this node's clock says of uptime 0.
func (c *Clock) Offset(peer roster.StoreID, booted time.Time) time.Duration {
	if s := c.samples[peer]; s.own != 0 {
		return time.Duration(s.own - booted.UnixNano())
	}
	return 0
}

// Update takes the median of the voters' clocks, this node's own among them if it has a
// voter's name. Until that is known, a voter's word for the cluster's clock will do, or else
// clocks that agree once each is rid of the skew that it last had.
func (c *Clock) Update(voters []roster.Member, name string, booted time.Time, skew time.Duration) {
	var clocks, corrected []int64
	var newest sample
	for _, m := range voters {
		s := c.samples[m.Store]
		if m.Name == name {
			s = sample{own: booted.UnixNano(), skew: skew}
		}
		if s.own != 0 {
			clocks, corrected = append(clocks, s.own), append(corrected, s.own-int64(s.skew))
		}
		if s.cluster != 0 && s.at > newest.at {
			newest = s
		}
	}
	if least, greatest, ok := median(clocks, len(voters)); ok {
		// Where a missing clock leaves room, what the cluster has gone by so far stands.
		before := c.base.Swap(min(max(cmp.Or(c.base.Load(), newest.cluster), least), greatest))
		if before != 0 && least-before > int64(Agreement) {
			c.resumptions++ // Most voters bear out what no single one could.
		}
	} else if newest.cluster != 0 {
		c.base.CompareAndSwap(0, newest.cluster)
	} else if least, _, ok := median(corrected, len(voters)); ok {
		c.base.CompareAndSwap(0, least)
	}
}

// median returns the bounds of the median of n clocks, if those that were sampled pin it down.
func median(sampled []int64, n int) (_, _ int64, ok bool) {
	slices.Sort(sampled)
	// The median is least if all the missing clocks are behind, and greatest if all are ahead.
	least, greatest := n/2-(n-len(sampled)), n/2
	if least < 0 || greatest >= len(sampled) || sampled[greatest]-sampled[least] > int64(Agreement) {
		return 0, 0, false
	}
	return sampled[least], sampled[greatest], true
}
