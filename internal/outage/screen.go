package outage

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// suspicious evidence is far enough short of conclusive to allow for what a screen leaves out.
const suspicious = 15

// A Screen tells, at a small part of the cost, that [Step] would open no outage in some windows that are not final. It keeps an
// upper bound on the evidence of each path and of their sum, at the usual shares of one State. It needs no Entry, and is never changed.
type Screen struct {
	// known is a hash table of all detectors' paths, of which so many are in use. Bounds is beside it.
	known     []screened
	used      int
	bounds    []float32
	detectors [Unrelayed]struct {
		sums      [pools]float32
		strangers float32
	}
	openPorts []uint16
}

// screened has a path's key, which is never 0, in two halves.
type screened struct {
	low, high uint32
	usual     float32
}

// A PathKey is a hash, which is the same throughout one process.
type PathKey uint64

var keySeed = maphash.MakeSeed()

// CallerKey returns that of a path's caller.
func CallerKey(caller, region string) PathKey {
	return PathKey(maphash.Comparable(keySeed, [2]string{caller, region}))
}

// ViaKey returns that of its middleboxes.
func ViaKey(via string) PathKey {
	if via == "" {
		return 0
	}
	return PathKey(maphash.String(keySeed, via))
}

// KeyOf returns a path's, given those of its names.
func KeyOf(caller, via PathKey, relay bool, relayPort uint16) PathKey {
	return caller + via + spread*PathKey(packed.Bit(relay)<<8|uint64(relayPort)<<9)
}

// spread is odd, so that different numbers times it stay different.
const spread = 0x9e3779b97f4a7c15

func (p *Path) key() PathKey {
	return KeyOf(CallerKey(p.Caller, p.Region), ViaKey(p.Via), p.Relay, p.RelayPort)
}

// A Sample is what a screen needs of a [Row].
type Sample struct {
	Key PathKey
	Count
	Port                    uint16
	Released, Parked, Relay bool
}

// sampled returns the signal's samples, in their own memory if it has rows.
func (s *Signal) sampled() []Sample {
	if len(s.Rows) > 0 {
		s.Samples = s.Samples[:0]
	}
	for i := range s.Rows {
		r := &s.Rows[i]
		s.Samples = append(s.Samples, Sample{r.key(), r.Count, r.Port, r.Released, r.Parked, r.Relay})
	}
	return s.Samples
}

// slot returns where a detector's path is in the table, or else where it would go.
func (s *Screen) slot(kind Kind, of PathKey) (at int, key screened) {
	hash := uint64(of+spread*PathKey(kind)<<1) | 1
	key = screened{low: uint32(hash), high: uint32(hash >> 32)}
	place, _ := bits.Mul64(hash, uint64(len(s.known)))
	for at = int(place); s.known[at].low != 0 && (s.known[at].low != key.low || s.known[at].high != key.high); {
		if at++; at == len(s.known) {
			at = 0
		}
	}
	return at, key
}

// Screen returns that of a state in which no outage goes on.
func (s *State) Screen() *Screen {
	screen := &Screen{openPorts: s.OpenPorts}
	for kind := range s.Lanes {
		screen.used += len(s.Lanes[kind].Paths)
	}
	size := screen.used + screen.used/2 + 4
	screen.known, screen.bounds = make([]screened, size), make([]float32, size)
	for kind := range s.Lanes {
		l, own := &s.Lanes[kind], &screen.detectors[kind]
		for i := range l.Paths {
			p := &l.Paths[i]
			at, key := screen.slot(Kind(kind), p.key())
			usual := p.usual()
			_, evidence := onset(p.Cells, usual)
			key.usual = float32(usual)
			screen.known[at], screen.bounds[at] = key, float32(evidence)
		}
		own.strangers = l.Strangers
		for which, pool := range l.Pools {
			if pool.Score > 0 {
				_, evidence := onset(summed(l.pooled(which), pool.Since))
				own.sums[which] = float32(evidence)
			}
		}
	}
	return screen
}

// Step returns the screen after a window, or nil if that must be judged.
func (s *Screen) Step(w *Window) *Screen {
	next := *s
	next.openPorts = inserted(s.openPorts, w.OpenPorts...)
	flows := w.Flows.sampled()
	closed, known := next.closedPorts(flows)
	mayBePresumedOpen := known || closed && w.Unready || w.Portless && slices.ContainsFunc(flows, func(r Sample) bool { return r.Bad > 0 })
	if w.Finality == Final || mayBePresumedOpen {
		return nil
	}
	next.bounds = slices.Clone(s.bounds)
	for kind, signal := range w.signals() {
		samples := flows
		if signal != &w.Flows {
			samples = signal.sampled()
		}
		if len(samples) > 0 && (closed || Kind(kind) != ClosedPort) && !next.step(s, Kind(kind), w, samples, closed && Kind(kind) <= ClosedPort) {
			return nil
		}
	}
	return &next
}

// closedPorts reports whether some flow has failed at a port that has never answered, and whether its path may be known.
func (s *Screen) closedPorts(flows []Sample) (some, known bool) {
	var open uint16
	for i := range flows {
		switch r := &flows[i]; {
		case r.Port == 0 || r.Port == open || r.Bad == 0:
		case isIn(s.openPorts, r.Port):
			open = r.Port
		default:
			at, _ := s.slot(FailedFlows, r.Key)
			some, known = true, known || !r.Released && (r.Relay || s.known[at].low != 0)
		}
	}
	return some, known
}

// step reports whether a detector's bounds stay low after a window. It changes nothing that is the old screen's.
// Closed means that some of the samples are at ports that have never answered.
func (s *Screen) step(old *Screen, kind Kind, w *Window, samples []Sample, closed bool) bool {
	var (
		sums    [pools]Count
		usuals  [pools]float64
		unknown strangers
	)
	for len(samples) > 0 {
		var c Count
		of, shown := samples[0].Key, false
		for ; len(samples) > 0 && samples[0].Key == of; samples = samples[1:] {
			r := &samples[0]
			if r.Released && (w.Finality != Open || w.NoAddress) { // Whether those count depends on the path's past.
				return false
			}
			open := w.Finality == Open || r.Parked
			if shown = shown || !open; !r.Released && (!open || !w.Churning) {
				c = c.plus(kind.partOf(r.Count, closed && r.Port != 0 && !isIn(s.openPorts, r.Port)))
			}
		}
		if c.Calls == 0 {
			continue
		}
		at, key := s.slot(kind, of)
		if isNew := s.known[at].low == 0; isNew && !shown {
			unknown.add(c)
			continue
		} else if isNew && !s.admit(old, at, key, c) {
			return false
		}
		usual := s.known[at].usual
		if s.bounds[at] = raisedByPath(s.bounds[at], c, usual); s.bounds[at] >= suspicious {
			return false
		}
		expected := float64(usual) * float64(c.Calls)
		if sums[allPaths], usuals[allPaths] = sums[allPaths].plus(c), usuals[allPaths]+expected; c.Calls <= quietCalls {
			sums[quietPaths], usuals[quietPaths] = sums[quietPaths].plus(c), usuals[quietPaths]+expected
		}
	}
	return s.raiseSums(kind, sums, usuals, unknown)
}

// raiseSums reports whether the bounds of a detector's sums stay low. Usuals has the bad calls that are usual among them.
func (s *Screen) raiseSums(kind Kind, sums [pools]Count, usuals [pools]float64, unknown strangers) bool {
	own := &s.detectors[kind]
	for which, c := range sums {
		if c.Calls > 0 {
			own.sums[which] = raised(own.sums[which], c, usuals[which]/float64(c.Calls))
		}
	}
	own.strangers = unknown.raise(own.strangers)
	return max(slices.Max(own.sums[:]), own.strangers) < suspicious
}

// admit adds a path that a settled window has made, if there is room, and its first calls are too few to lower its usual share.
func (s *Screen) admit(old *Screen, at int, key screened, first Count) bool {
	if s.used+1+s.used/8 >= len(s.known) || usualShare(Count{Calls: first.Calls}) < maxUsual {
		return false
	}
	if s.used++; s.used == old.used+1 {
		s.known = slices.Clone(s.known)
	}
	key.usual = maxUsual
	s.known[at] = key
	return true
}

// strangers has the calls of an open window whose callers may be ghosts, and the most evidence that one of them gives.
type strangers struct {
	all  Count
	most float64
}

func (s *strangers) add(c Count) { s.all, s.most = s.all.plus(c), max(s.most, excess(c, maxUsual)) }

func (s *strangers) raise(bound float32) float32 {
	return max(raised(bound, s.all, maxUsual), float32(s.most))
}

// raised returns a bound after one more window. No share that is an outage's fits that window better than the one taken here.
func raised(bound float32, c Count, usual float64) float32 {
	if bound == 0 && c.share() <= breakEven*usual {
		return 0
	}
	return max(0, bound+evidenceFor(c, usual))
}

func evidenceFor(c Count, usual float64) float32 {
	return float32(favours(c, max(c.share(), minRise*usual), usual))
}

// raisedByPath is raised, for one path's calls.
func raisedByPath(bound float32, c Count, usual float32) float32 {
	if usual == maxUsual && uint64(c.Calls) < listedCalls && uint64(c.Bad) < listedBad {
		return max(0, bound+listedEvidence[c.Calls][c.Bad])
	}
	return raised(bound, c, float64(usual))
}

// Nearly every path has too few calls for a usual share under maxUsual. This spares those their logarithms, by their calls and bad calls.
const listedCalls, listedBad = 256, 16

var listedEvidence = func() (all [listedCalls][listedBad]float32) {
	for calls := range all {
		for bad := range all[calls] {
			all[calls][bad] = evidenceFor(Count{int64(calls), int64(bad)}, float64(float32(maxUsual)))
		}
	}
	return all
}()
