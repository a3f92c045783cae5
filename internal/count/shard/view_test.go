package shard

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A viewTrial is a trial with witnesses, which holds what the shards keep to a read that uses none of it.
type viewTrial struct {
	*trial
	witnessed map[hop.Kind]map[hop.Window]hopCounts
	// plant, unless nil, spoils a shard before each question.
	plant func(*state)
	// unmatched counts the unmatched rows in the answers, and differences lists those that a plain read did not give.
	unmatched   int
	differences []string
}

func runViewTrial(t *testing.T, seed uint64, plant func(*state)) *viewTrial {
	tr := &viewTrial{trial: newTrial(t, seed, []int{0, 0, 3}[seed%3]), plant: plant}
	tr.witnessed = map[hop.Kind]map[hop.Window]hopCounts{hop.Witness: {}, hop.Translated: {}, hop.Undirected: {}}
	for range 300 {
		switch tr.random.IntN(15) {
		case 0, 1, 2:
			tr.change()
		case 3, 4, 5, 6:
			tr.witness(pick(tr.random, hop.Witness, hop.Witness, hop.Witness, hop.Translated, hop.Undirected))
		case 7:
			tr.move(tr.openWindow(), true)
		case 8:
			tr.route(tr.openWindow().Start(), tr.middlebox().Service(), tr.port(), max(cart, tr.party().Service()), tr.port())
		case 9:
			tr.advance()
		case 10:
			tr.disturb(pick(tr.random, tr.shards...))
		case 11:
			tr.retractFailures()
			tr.compare(callersOf(Any, tr.now-8, tr.now+1))
		default:
			tr.compare(tr.question())
		}
		tr.world.Run(tr.world.Between(0, pick(tr.random, time.Millisecond, time.Second)))
	}
	return tr
}

// witness adds rows of a kind to an open window, mostly on hops that have flows, and retracts some others.
func (tr *viewTrial) witness(kind hop.Kind) {
	w, delta, windows := tr.openWindow(), hopCounts{}, tr.witnessed[kind]
	if windows[w] == nil {
		windows[w] = hopCounts{}
	}
	for _, row := range countedRows(windows[w]) {
		if tr.random.IntN(4) == 0 {
			delta[row.Key] = hop.Count{}.Minus(row.Count)
		}
	}
	for _, row := range append(countedRows(tr.model.live[w]), hop.Row{Key: tr.key()}, hop.Row{Key: tr.key()}, hop.Row{Key: tr.key()}) {
		if tr.random.IntN(2) == 0 {
			delta[row.Key] = delta[row.Key].Plus(tr.some(1 + tr.random.Int64N(3)))
		}
	}
	for k, c := range delta {
		windows[w][k] = windows[w][k].Plus(c)
	}
	log := tr.random.IntN(propertyLogs)
	tr.numbers[log]++
	for i, s := range tr.shards {
		rows := slices.DeleteFunc(countedRows(delta), func(r hop.Row) bool { return kind.Shard(r.Key, len(tr.shards)) != i })
		step := hop.Step{Log: uint16(log), Number: tr.numbers[log], Settled: tr.settled.Start(), Closed: tr.final.Start(), Deltas: []hop.Delta{{Window: w, Kind: kind, Rows: rows}}}
		// A reader holds the version from before the step.
		pinned := s.state.Load().uncounted.pin(collapse.AllRecords, w, w+hop.Window(tr.random.IntN(2)))
		s.since = append(s.since, step)
		s.apply(step)
		pinned.release()
	}
}

// retractFailures leaves an open window's hops their flows, and none that failed.
func (tr *viewTrial) retractFailures() {
	w, delta := tr.openWindow(), hopCounts{}
	for k, c := range tr.model.live[w] {
		delta[k] = hop.Count{Failed: -c.Failed}
	}
	tr.record(tr.model.live, hop.Delta{Window: w, Rows: countedRows(delta)})
}

// readPlainly reads a replica with nothing that it has kept.
func readPlainly(m *Machine, q Question) Part {
	s := m.state.Load()
	defer func(c *cache, seen lastSeens, store *history.Store) { s.cache, s.seen, m.store = c, seen, store }(s.cache, s.seen, m.store)
	s.cache, s.seen, m.store = newCache(0), lastSeens{sealed: &lastSeen{}}, history.NewStore(m.config.Env.FS(), m.group.Dir())
	for _, p := range s.uncounted.find(witnesses) {
		defer func(kept *collapse.Hops) { p.unmatched = kept }(p.unmatched)
		p.unmatched = nil
	}
	return must(m.Read(q))
}

func (tr *viewTrial) compare(q Question) {
	if tr.plant == nil {
		tr.check(q) // Against the model, which has no witnesses.
	}
	retention := RetentionOf(tr.view.Load())
	q.From, q.To = retention.Cover(q.From.Start(), q.To.Start())
	if q.Settled, q.Final = tr.settled, tr.final; q.Kind == Series {
		q.Step = retention.SeriesStep(q.From, q.To)
	}
	slices.SortFunc(q.Ways, PairPath.Compare)
	var kept, plain []Part
	for _, s := range tr.shards {
		if tr.plant != nil {
			tr.plant(s.state.Load())
		}
		kept, plain = append(kept, must(s.Read(q))), append(plain, readPlainly(s.Machine, q))
	}
	if q.Kind == Stops && tr.plant == nil {
		tr.compareAllStops(q, plain)
	}
	all := func(parts []Part) (lists []any) {
		for _, p := range parts {
			tr.unmatched += len(p.Witnessed) + len(p.UnmatchedHops)
			lists = append(lists, p.Witnessed, p.Undirected, p.UnmatchedHops, p.AsOf, p.Settled, p.Final, p.Moves)
		}
		return append(lists, mergeParts(q, parts), QuietCallers(q, parts))
	}
	if got, want := all(kept), all(plain); !reflect.DeepEqual(got, want) {
		tr.differences = append(tr.differences, fmt.Sprintf("%+v\n got %+v\nwant %+v", q, got, want))
	}
}

// compareAllStops holds one middlebox's share of a question about all of them to its own parts.
func (tr *viewTrial) compareAllStops(q Question, own []Part) {
	m := q.Callee
	q.Callee, q.Callees = Any, collapse.NewGroup(gatewayID, proxyID, sidedoorID)
	share := func(p Part) string {
		for _, edges := range []*[]Edge{&p.Edges, &p.Late, &p.Witnessed, &p.Undirected} {
			*edges = slices.DeleteFunc(slices.Clone(*edges), func(e Edge) bool { return e.Pair.Callee() != m })
		}
		return fmt.Sprint(p.Edges, p.Late, p.Witnessed, p.Undirected, p.Relayers,
			slices.DeleteFunc(slices.Clone(p.SetAside), func(p Pair) bool { return p.Caller() != m }),
			slices.DeleteFunc(slices.Clone(p.Passed), func(p Pair) bool { return p.Callee() != m }))
	}
	for i, s := range tr.shards {
		read := must(s.Read(q))
		all := must(DecodePart(read.Append(nil, compat.Newest)))
		all.Relayers = nil
		for _, relay := range all.Relayed {
			if relay.Callee() == m {
				all.Relayers = append(all.Relayers, relay.Caller())
			}
		}
		if got, want := share(all), share(must(DecodePart(own[i].Append(nil, compat.Newest)))); got != want {
			tr.differences = append(tr.differences, fmt.Sprintf("%+v\n got %s\nwant %s", q, got, want))
		}
	}
}

func TestWhatShardsKeepEqualsAPlainReadThroughRetractionsMovesAndRestarts(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(*trials / 2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			tr := runViewTrial(t, seed, nil)
			if len(tr.differences) > 0 {
				t.Fatal(tr.differences[0])
			}
			if tr.unmatched == 0 {
				t.Fatal("no answer had an unmatched witness")
			}
		})
	}
}

func TestAPlainReadShowsFaultsInWhatIsKept(t *testing.T) {
	for name, plant := range map[string]func(*state){
		"a witness is taken for matched": func(s *state) {
			for _, p := range s.uncounted.find(witnesses) {
				if p.unmatched != nil && p.unmatched.Len() > 0 {
					p.unmatched = new(p.unmatched.Slice(1, p.unmatched.Len()))
				}
			}
		},
		"the look-back has no callers": func(s *state) { s.seen.sealed.index = indexSightings(nil) },
	} {
		found := 0
		for seed := uint64(0); seed < 12 && found == 0; seed++ {
			found = len(runViewTrial(t, seed, plant).differences)
		}
		if found == 0 {
			t.Errorf("%s, and no answer differed", name)
		}
	}
}
