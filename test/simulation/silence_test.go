package simulation

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// Lease sources fall silent and are passed over, while nodes fail. Besides all that any schedule must keep,
// a flow that a shard calls fixed has its true owners, and no flow is late for a window that has parked ones.
func TestSilentLeaseSources(t *testing.T) {
	slowtest.SkipIfShort(t)
	var parked, drafted int
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := play(t, plan{fleetSeed: seed, seed: seed, silences: true, calm: seed%4 == 0})
			s.checkFixedHops()
			if s.await(0, func() string { return unless(s.view().Fleet.Parked.Bytes == 0, "flows are parked") }); s.mostParked > 0 {
				parked++
			}
			if s.sawDraft {
				drafted++
			}
		})
	}
	if t.Logf("%d schedules parked flows, and %d wrote drafts", parked, drafted); !t.Failed() && *seeds >= 16 && (parked == 0 || drafted == 0) {
		t.Error("the schedules don't reach what they are meant to test")
	}
}

// silenceRecord is what a schedule with silences has seen.
type silenceRecord struct {
	mostParked int64
	sawDraft   bool
	fixed      []fixedHops
}

// fixedHops has the flows that one shard took to have their final owners in a range.
type fixedHops struct {
	from, to time.Time
	recompute.Counts
}

// planSilences gives each scheduler the scope of what it will send, and has it fall silent now and then.
func (s *schedule) planSilences() {
	for _, c := range s.schedulers {
		for _, a := range c.feed.waiting {
			switch e := a.record; {
			case e.Kind == api.Route:
			case !e.Prefix.IsValid():
				c.scope = append(c.scope, netip.PrefixFrom(e.Address, e.Address.BitLen()))
			case !slices.Contains(c.ranges, e.Prefix):
				c.ranges = append(c.ranges, e.Prefix)
			}
		}
		if c.scope = append(c.scope, netip.PrefixFrom(anchorFrom.Next(), 32)); s.Chance(0.1) {
			c.scope, c.ranges = nil, nil // It may lease any address.
		}
		for at := s.Between(0, s.playFor/2); c != s.schedulers[0] && at < s.playFor; at += s.Between(0, s.playFor) {
			lasts := s.Between(5*time.Second, s.playFor)
			s.After(at, func() { c.silentUntil = s.Elapsed() + lasts })
			at += lasts
		}
	}
	s.watchFixedHops()
}

func (s *schedule) watchFixedHops() {
	s.After(s.Between(0, 400*time.Millisecond), s.watchFixedHops)
	s.mostParked = max(s.mostParked, s.view().Fleet.Parked.Flows)
	s.viaAny(func(m *member) {
		view, names := m.node.View(), m.node.Leases()
		if view == nil || names == nil || view.Caps.Settled == 0 {
			return
		}
		s.sawDraft = s.sawDraft || slices.ContainsFunc(m.Disk.Files(), func(name string) bool { return draftName.MatchString(name) })
		settled, final := view.Published()
		q := shard.Question{
			Kind: shard.Hops, Caller: shard.Any, Callee: shard.Any, Epoch: view.Epoch,
			Settled: settled.Window(), Final: final.Window(), Fixed: view.SettledBefore.Window(),
		}
		q.From, q.To = shard.RetentionOf(view).Cover(final, view.SettledBefore+1)
		m.node.ReadShard(s.Rand.IntN(view.Layout.At(q.To-1)), q, func(part shard.Part, _ error) {
			seen := fixedHops{q.From.Start().UTC(), q.To.Start().UTC(), recompute.NewCounts()}
			for _, h := range part.Hops {
				caller, callee := names.Name(h.Key.Caller().Service()), names.Name(h.Key.Callee().Service())
				if h.Open < h.Flows && caller != "" && callee != "" {
					seen.AddHop(recompute.Hop{Caller: caller, Callee: callee, Port: h.Key.Port()}, h.Flows-h.Open, 0)
				}
			}
			s.fixed = append(s.fixed, seen)
		})
	})
}

func (s *schedule) checkFixedHops() {
	counted := s.oracle(api.Saved)
	for _, seen := range s.fixed {
		if wrong := exceeding("fixed hop", seen.Hops, counted.Sum(seen.from, seen.to).Hops); len(wrong) > 0 {
			s.failf("from %v to %v: %q", seen.from, seen.to, wrong)
		}
	}
	for _, b := range s.batches {
		for _, v := range s.views {
			settled, _ := v.Published()
			if b.verdict == api.Late && v.Clock.UTC().After(b.storedAt.Add(clockError)) && settled.UTC().Before(b.closedBefore) {
				s.failf("%v was late before %v, and later only the windows before %v were settled", b, b.closedBefore, settled.UTC())
			}
		}
	}
}

var draftName = regexp.MustCompile(`\.draft\d\.hist$`)

// onlyOnce is 1 if no event is sent by two sources. A repeat gets its first copy's verdict, whoever is passed over.
func (s *schedule) onlyOnce() int {
	if s.silences {
		return 1
	}
	return 0
}
