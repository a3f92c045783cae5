package query

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// The lengths of evidence.lately and evidence.earlier. The first is the default range, which so needs no second reading.
const (
	latelyWindows  = hop.Window(api.DefaultRange / hop.WindowLength)
	earlierWindows = 15 * history.Minute
)

// A subject is what a verdict is about: the confirmed edges of a pair, its others, or the same of its relays.
type subject struct {
	pair             shard.Pair
	relay, confirmed bool
	// ways is set for a rejection, whose subject is all the flows that were meant to go those ways. The pair ends at their first target.
	// It is also set for a relay that is narrowed to some ports.
	ways string
}

// everyWay is the ways of a rejection's peers.
const everyWay = "*"

func subjectOf(e *shard.Edge) subject {
	return subject{pair: e.Pair, relay: e.Relay, confirmed: e.Confirmed}
}

// peers is the subject of all callers of the same service. Ghosts are no evidence about confirmed callers.
func (s subject) peers() subject {
	if s.pair, s.relay = shard.NewPair(shard.Any, s.pair.Callee()), false; s.ways != "" {
		s.ways = everyWay
	}
	return s
}

// judged returns the subject of a failure's verdict, and the sum that is judged.
func (f *failure) judged() (subject, shard.Counts) {
	sum := f.Counts
	if sum.Recent = f.recent(); isFailing(f.together.all) {
		sum.Count = f.together.all
	}
	if len(f.among.courses) > 0 {
		return f.among.subjectOf(&f.Edge), sum
	}
	of := subjectOf(&f.Edge)
	if f.byPort != nil {
		of.ways = fmt.Sprintf("%q", f.byPort)
	}
	return of, sum
}

// weigh decides which failures may be no more than chance, and passes on those that are listed. It reads only what some verdict depends on.
func (e *Engine) weigh(r *reading, found []failure, done func([]failure)) {
	var unsure []*failure
	for i := range found {
		f := &found[i]
		_, sum := f.judged()
		f.mayBeChance, f.inconclusive = !(evidence{recent: sum.Recent}).ongoing(), f.undecided
		if f.mayBeChance && !f.undecided {
			unsure = append(unsure, f)
		}
	}
	s := &sumReader{Engine: e, r: r}
	s.weighRecent(unsure, func() {
		s.weighRange(slices.DeleteFunc(unsure, func(f *failure) bool { return f.ongoing() || !f.listed() }), func() {
			done(slices.DeleteFunc(found, func(f failure) bool { return !f.listed() }))
		})
	})
}

func endsOfFailures(found []*failure) (all ends) {
	for _, f := range found {
		s, _ := f.judged()
		all.add(s.pair)
	}
	return all
}

// A sumReader gets the sums by which the failures of a reading are weighed.
type sumReader struct {
	*Engine
	r   *reading
	own map[subject]shard.Counts // Those of r itself, once they have been needed.
}

// sums passes on those of some failures in the windows [from, to), and those of their peers if asked.
func (s *sumReader) sums(from, to hop.Window, found []*failure, peers bool, done func(map[subject]shard.Counts)) {
	var pairs, ports, rejections []*failure
	for _, f := range found {
		switch {
		case from >= to:
		case len(f.among.courses) > 0:
			rejections = append(rejections, f)
		case f.byPort != nil:
			ports = append(ports, f)
		default:
			pairs = append(pairs, f)
		}
	}
	of := endsOfFailures(pairs)
	var fronted []hop.ServiceID
	if peers && from < to {
		of.callers = nil
		fronted = slices.DeleteFunc(union([][]hop.ServiceID{of.callees}), func(callee hop.ServiceID) bool {
			return s.r.question.Records.Logged() || !slices.ContainsFunc(s.r.table.Routers([]hop.ServiceID{callee}), s.r.mayReject)
		})
	}
	s.sumPairs(from, to, of, func(sums map[subject]shard.Counts) {
		s.sumPorts(s.r, from, to, ports, sums, func() {
			s.sumRejections(s.r, from, to, rejections, fronted, sums, func() { done(sums) })
		})
	})
}

func (s *sumReader) sumPairs(from, to hop.Window, of ends, done func(map[subject]shard.Counts)) {
	q := &s.r.question
	switch {
	case len(of.callees) == 0 || from >= to:
		done(map[subject]shard.Counts{})
	case from == q.From && to == q.To && q.AllCallers() && !slices.ContainsFunc(of.callees, func(id hop.ServiceID) bool { return !q.AsksCallee(id) }):
		if s.own == nil {
			s.own = s.r.sums(false)
		}
		done(s.own)
	default:
		p := s.r.between(of)
		p.question.From, p.question.To = from, to
		s.readMore(s.r, []plan{p}, func(more *reading) { done(more.sums(of.callers != nil)) })
	}
}

// back returns the window so many before w, as far as history and the names go.
func (p plan) back(w, windows hop.Window) hop.Window {
	retention := shard.RetentionOf(p.view)
	p.question.From, _ = retention.Cover(max(w-windows, retention.Start).Start(), w.Start())
	p.useNames(p.names)
	return p.question.From
}

// lately returns the first window of the last five minutes of the range that can have flows.
func (p *plan) lately() hop.Window {
	q := &p.question
	end := min(q.To, p.now.Window(), q.Recent+recentWindows)
	if end == p.now.Window() && q.To == end+1 && q.To-q.From == latelyWindows {
		end++ // The web map counts the window under way as one of its five minutes.
	}
	return min(q.Recent, max(p.back(end, latelyWindows), shard.RetentionOf(p.view).Fine))
}

// weighRecent finds which of some failures are ongoing, though their last 30 s alone do not show it.
func (s *sumReader) weighRecent(unsure []*failure, done func()) {
	unsure = slices.DeleteFunc(slices.Clone(unsure), func(f *failure) bool { return !isOngoing(f.recent()) && !f.mayBeSustained() })
	if len(unsure) == 0 {
		done()
		return
	}
	q, from := &s.r.question, s.r.lately()
	s.sums(from, q.To, unsure, true, func(lately map[subject]shard.Counts) {
		evidenceOf := func(of subject, recent hop.Count) evidence {
			return newEvidence(recent, new(lately[of].Total), from, q.Recent)
		}
		unsure = slices.DeleteFunc(unsure, func(f *failure) bool {
			of, sum := f.judged()
			own, withPeers := evidenceOf(of, sum.Recent), evidenceOf(of.peers(), lately[of.peers()].Recent).ongoing()
			if !isOngoing(sum.Recent) { // One stray is no part of its peers' outage.
				if f.sustained = own.sustained() || withPeers && isFailing(own.lately) && own.lately.Failed > 1; f.sustained && f.ended.to > 0 {
					f.ended, f.brief, f.dated = stretch{}, false, false
				}
				return true
			}
			f.mayBeChance = !own.ongoing() && !withPeers
			return !f.mayBeChance || !own.needsEarlier()
		})
		s.sums(s.r.back(from, earlierWindows), from, unsure, false, func(earlier map[subject]shard.Counts) {
			for _, f := range unsure {
				of, sum := f.judged()
				own := evidenceOf(of, sum.Recent)
				own.earlier = earlier[of].Count
				f.mayBeChance = !own.ongoing()
			}
			done()
		})
	})
}

// weighRange finds which of some failures that are not ongoing are inconclusive. The others failed earlier:
// their failures were more than chance, and the flows that showed that also show them to be over.
func (s *sumReader) weighRange(over []*failure, done func()) {
	q := &s.r.question
	over = slices.DeleteFunc(over, func(f *failure) bool {
		f.inconclusive = isFailing(f.recent()) // Too few for an alarm are also too many to call it over.
		return f.inconclusive || f.ended.to > 0
	})
	// Only those that would be conclusive if they had come all at once need their times.
	timed := slices.DeleteFunc(slices.Clone(over), func(f *failure) bool {
		_, sum := f.judged()
		return !failsBeyond(sum.Count, maxUsualShare, conclusive) && sum.Failed <= maxPooledFlows
	})
	s.findLastFailed(s.r, timed, func() {
		over = slices.DeleteFunc(over, func(f *failure) bool {
			_, sum := f.judged()
			spell := spellOf(&sum, q)
			sure := failsBeyond(spell, maxUsualShare, conclusive)
			f.unrecovered = sure && !hasRecovered(&sum, spell, q)
			f.inconclusive = f.unrecovered
			return sure
		})
		s.sums(q.From, q.To, over, true, func(all map[subject]shard.Counts) {
			for _, f := range over {
				of, _ := f.judged()
				peers := all[of.peers()]
				f.inconclusive = !failsBeyond(peers.Count, maxUsualShare, conclusive) || !fallsShort(peers.Recent, peers.Count)
			}
			done()
		})
	})
}

// spellOf returns the part of a range's flows from its first failure to its last, as far as their times show it.
func spellOf(sum *shard.Counts, q *shard.Question) hop.Count {
	part := 1.0
	if q.To-q.From <= hop.WindowSetSpan {
		part = failingPart(&sum.Total, q.From)
	} else if sum.LastFailed != 0 {
		part = float64(sum.LastFailed+1-sum.FirstFailed) / float64(sum.Last+1-sum.First)
	}
	return undiluted(sum.Count, part)
}

// hasRecovered reports whether the latest flows of a range are too good for a spell that goes on.
func hasRecovered(sum *shard.Counts, spell hop.Count, q *shard.Question) bool {
	if q.To-q.From > hop.WindowSetSpan {
		return fallsShort(sum.Recent, spell) || sum.Last-sum.LastFailed >= latelyWindows
	}
	windowsSince := bits.OnesCount32(sum.Windows[0].From(q.From) >> bits.Len32(sum.Windows[1].From(q.From)))
	return fallsShort(sum.Recent, spell) || fallsShort(hop.Count{Flows: int64(windowsSince)}, spell)
}
