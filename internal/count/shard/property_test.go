package shard

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

const propertyLogs = 2

var trials = flag.Int("trials", 48, "how many seeds the shards are checked against the model with")

// A trial plays random steps into shards, crashes them, and checks random questions
// against the model.
type trial struct {
	*testing.T
	*fakeControl
	world  *sim.World
	random *rand.Rand
	model  model
	shards []*trialShard

	numbers             [propertyLogs]uint64
	now, settled, final hop.Window
	asked               []Question
	moving              bool
	// steady makes proxies keep mostly to one backend, so that their other hops are set aside.
	steady bool
}

type trialShard struct {
	*testReplica
	config   Config
	snapshot []byte
	since    []hop.Step // The log after the snapshot.
	// written has the bytes that each file had when it was first seen.
	written map[string][]byte
}

func TestShardsAgreeWithTheModelThroughRepeatsAndCrashes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(*trials) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newTrial(t, seed, 0).run()
		})
	}
}

func TestShardsAgreeWithTheModelWhileTheirWindowsArePacked(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(*trials) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newTrial(t, seed, []int{2, 3, 8}[seed%3]).run()
		})
	}
}

func newTrial(t *testing.T, seed uint64, loose int) *trial {
	tr := &trial{T: t, fakeControl: newControl(t, propertyLogs, services), world: sim.NewWorld(seed), now: day, settled: day, final: day}
	tr.random = tr.world.Rand
	tr.steady = seed/24%2 == 1
	tr.model = model{tr.table, map[hop.Window]hopCounts{}, map[hop.Window]hopCounts{}, func(w hop.Window, k hop.Key) bool {
		return w < tr.shards[k.Shard(len(tr.shards))].state.Load().catalog.Sealed
	}}
	tr.settings.FineRetention, tr.settings.Retention = 2*time.Hour, 50*time.Hour
	n := 1 + int(seed%4)
	for i := range n {
		config := Config{Shard: i, Shards: n, ResidentRows: []int{0, 60}[seed/4%2], LooseWindows: loose}
		r := bootReplica(tr.world.Node(fmt.Sprint(i)), tr.fakeControl, config)
		r.state.Load().merger.cheap *= int(seed / 8 % 2) // Without it, changes wait beside even these windows.
		tr.shards = append(tr.shards, &trialShard{testReplica: r, config: config, written: map[string][]byte{}})
	}
	for log := range propertyLogs {
		tr.send(log, nil)
	}
	tr.publish(day, day)
	return tr
}

func (tr *trial) run() {
	for range 250 {
		switch tr.random.IntN(13) {
		case 0, 1, 2, 3:
			tr.change()
		case 4:
			tr.addLate()
		case 5:
			tr.route(tr.openWindow().Start()+hop.Time(tr.random.IntN(2)), tr.middlebox().Service(), tr.port(), max(cart, tr.party().Service()), tr.port())
		case 6, 7:
			tr.advance()
		case 8:
			tr.disturb(pick(tr.random, tr.shards...))
		case 9:
			tr.lookPastMoves()
		default:
			tr.asked = append(tr.asked, tr.question())
			tr.check(tr.asked[len(tr.asked)-1])
			tr.check(tr.asked[max(0, len(tr.asked)-1-tr.random.IntN(4))]) // Its digests may be cached.
		}
		tr.world.Run(tr.world.Between(0, pick(tr.random, time.Millisecond, time.Second)))
		for _, s := range tr.shards {
			tr.watchFiles(s)
		}
	}
	for _, s := range tr.shards {
		if err := s.node.Failure(); err != nil || len(s.written) == 0 {
			tr.Fatalf("a shard wrote %d files, and failed with %v", len(s.written), err)
		}
	}
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func (tr *trial) port() uint16         { return pick[uint16](tr.random, 80, 443) }
func (tr *trial) middlebox() hop.Party { return pick(tr.random, gateway, proxy, sidedoor) }

func (tr *trial) party() hop.Party {
	if tr.random.IntN(3) == 0 {
		return tr.middlebox()
	}
	return plain(pick(tr.random, hop.Unattributed, cart, search, checkout, payments, proxyID))
}

func (tr *trial) key() hop.Key {
	caller := tr.party()
	if tr.steady && caller.Role() == hop.Proxy && tr.random.IntN(4) > 0 {
		return hop.NewKey(caller, map[hop.Party]hop.Party{proxy: plain(checkout), sidedoor: proxy}[caller], 80)
	}
	return hop.NewKey(caller, tr.party(), tr.port())
}

// some returns a count of which none, some or all have failed.
func (tr *trial) some(flows int64) hop.Count {
	return hop.Count{Flows: flows, Failed: pick(tr.random, 0, 0, tr.random.Int64N(flows), flows)}
}

func (tr *trial) between(from, to hop.Window) hop.Window {
	return from + hop.Window(tr.random.Int64N(int64(to-from+1)))
}

func (tr *trial) openWindow() hop.Window { return tr.between(max(tr.settled, tr.now-8), tr.now) }

// change adds flows to a window and, unless it is settled, moves some.
func (tr *trial) change() {
	w, delta := tr.between(max(tr.final, tr.now-8), tr.now), hopCounts{}
	if tr.random.IntN(4) == 0 {
		w = tr.between(tr.final, tr.now)
	}
	for range tr.random.IntN(20) {
		k := tr.key()
		delta[k] = delta[k].Plus(tr.some(1 + tr.random.Int64N(1<<tr.random.IntN(40))))
	}
	tr.record(tr.model.live, hop.Delta{Window: w, Rows: countedRows(delta)})
	if w >= tr.settled {
		tr.move(w, false)
	}
}

// move gives some of a window's flows to other hops.
func (tr *trial) move(w hop.Window, marked bool) {
	delta, rows := hopCounts{}, countedRows(tr.model.live[w])
	give := func(from, to hop.Key, c hop.Count) {
		delta[from] = delta[from].Minus(c)
		delta[to] = delta[to].Plus(c)
	}
	for _, row := range rows {
		switch to := tr.key(); tr.random.IntN(12) {
		case 0, 1, 2:
			give(row.Key, to, row.Count)
		case 3: // It trades a failed flow for a good one, so only Failed changes.
			if other := tr.model.live[w][to]; row.Failed > 0 && other.Flows > other.Failed && len(delta) == 0 {
				give(row.Key, to, hop.Count{Failed: 1})
			}
		}
		if c := delta[row.Key]; c.Flows == 0 && c.Failed < 0 {
			break
		}
	}
	tr.moving = marked
	tr.record(tr.model.live, hop.Delta{Window: w, Rows: countedRows(delta)})
	tr.moving = false
}

// lookPastMoves asks one question before some moves, without them, and with them.
func (tr *trial) lookPastMoves() {
	q := tr.question()
	q.To = tr.now + 1
	tr.check(q)
	earlier := tr.model.live
	q.Moves = must(tr.shards[0].Read(callersOf(Any, tr.now, tr.now+1))).Moves
	later := map[hop.Window]hopCounts{}
	for w, hops := range earlier {
		later[w] = maps.Clone(hops)
	}
	tr.model.live = later
	for range 1 + tr.random.IntN(4) {
		tr.move(tr.openWindow(), true)
	}
	tr.model.live = earlier
	tr.check(q)
	tr.model.live, q.Moves = later, nil
	tr.check(q)
}

func (tr *trial) addLate() {
	w := tr.final - tr.between(1, 20)
	tr.record(tr.model.late, hop.Delta{Window: w, Late: true, Rows: countedRows(hopCounts{tr.key(): tr.some(1), tr.key(): tr.some(2)})})
}

func (tr *trial) record(windows map[hop.Window]hopCounts, d hop.Delta) {
	if windows[d.Window] == nil {
		windows[d.Window] = hopCounts{}
	}
	for _, row := range d.Rows {
		windows[d.Window][row.Key] = windows[d.Window][row.Key].Plus(row.Count)
		if windows[d.Window][row.Key].Flows == 0 {
			delete(windows[d.Window], row.Key)
		}
	}
	tr.send(tr.random.IntN(propertyLogs), []hop.Delta{d})
}

func (tr *trial) send(log int, deltas []hop.Delta) {
	tr.numbers[log]++
	for i, s := range tr.shards {
		step := hop.Step{Log: uint16(log), Number: tr.numbers[log], Move: tr.moving, Settled: tr.settled.Start(), Closed: tr.final.Start()}
		for _, d := range deltas {
			d.Rows = slices.DeleteFunc(slices.Clone(d.Rows), func(r hop.Row) bool { return !r.Key.Evidence() && r.Key.Shard(len(tr.shards)) != i })
			step.Deltas = append(step.Deltas, d)
		}
		s.since = append(s.since, step)
		s.apply(step)
		s.apply(pick(tr.random, s.since...)) // A new leader of the log repeats a step.
	}
}

func (tr *trial) advance() {
	tr.now += tr.between(0, pick(tr.random, 3, 3, 10, 10, 100, history.Hour, 20*history.Hour))
	tr.settled = tr.between(max(tr.settled, tr.now-pick[hop.Window](tr.random, 10, 500)), tr.now)
	tr.final = tr.between(max(tr.final, tr.settled-pick[hop.Window](tr.random, 10, 500)), tr.settled)
	for log := range propertyLogs {
		tr.send(log, nil)
	}
	tr.publish(tr.settled, tr.final)
}

// watchFiles checks that a file that a crash made the shard write again is the same.
func (tr *trial) watchFiles(s *trialShard) {
	for f := range s.state.Load().catalog.All() {
		data := must(s.file(f.Name()))
		if first, ok := s.written[f.Name()]; ok && !bytes.Equal(first, data) {
			tr.Fatalf("%s was written again with other bytes", f.Name())
		}
		s.written[f.Name()] = data
	}
}

// disturb takes a snapshot, or cuts the power and replays the log.
func (tr *trial) disturb(s *trialShard) {
	if tr.random.IntN(2) == 0 {
		s.snapshot, s.since = s.testReplica.snapshot(tr.T), nil
		return
	}
	stored := s.stored
	s.node.Crash()
	s.testReplica = bootReplica(s.node, tr.fakeControl, s.config)
	if s.stored = stored; s.snapshot != nil {
		if err := s.Restore(bytes.NewReader(s.snapshot)); err != nil {
			tr.Fatal(err)
		}
	}
	for _, step := range s.since {
		s.apply(step)
	}
}

func (tr *trial) question() Question {
	end := func() hop.ServiceID { return pick(tr.random, Any, tr.party().Service()) }
	q := Question{Kind: pick(tr.random, Edges, Edges, Edges, Hops, Stops, Sources, Series), Caller: pick(tr.random, Any, end()), Callee: end()}
	if q.Kind == Stops {
		q.Callee = tr.middlebox().Service()
	}
	group := func() collapse.Group {
		return collapse.NewGroup(tr.party().Service(), tr.party().Service(), tr.party().Service())
	}
	if q.Caller == Any && tr.random.IntN(4) == 0 {
		q.Callers = group()
	}
	if q.Callee == Any && tr.random.IntN(3) == 0 {
		q.Callees = group()
	}
	q.From = tr.now - tr.between(0, pick(tr.random, 10, 30, history.Hour, 3*history.Day))
	q.To = pick(tr.random, tr.now+1, tr.between(q.From, tr.now+1))
	q.Quiet = q.Kind == Edges && tr.random.IntN(4) > 0
	for callee := range services {
		for caller := range services {
			if q.Kind == Series && tr.random.IntN(2) == 0 {
				q.Pairs = append(q.Pairs, NewPair(caller, callee))
			}
			for _, way := range []PairPath{{}, {Relay: true}, {Via: collapse.NewVia(proxyID)}, {Via: collapse.NewVia(gatewayID)}} {
				if way.Pair = NewPair(caller, callee); q.Kind == Series && tr.random.IntN(2) == 0 {
					q.Ways = append(q.Ways, way)
				}
			}
		}
	}
	return q
}

func (tr *trial) check(q Question) {
	kept := RetentionOf(tr.view.Load())
	q.From, q.To = kept.Cover(q.From.Start(), q.To.Start())
	// The asker's view may be a little behind.
	q.Settled = tr.settled - pick[hop.Window](tr.random, 0, 0, 3)
	q.Final = min(q.Settled, tr.final-pick[hop.Window](tr.random, 0, 0, 7))
	q.Recent, _ = kept.Cover((q.To - pick[hop.Window](tr.random, 0, 3, 3, 20)).Start(), q.To.Start())
	slices.SortFunc(q.Ways, PairPath.Compare)
	if q.Kind == Series {
		q.Step = kept.SeriesStep(q.From, q.To)
	}
	var parts []Part
	for _, s := range tr.shards {
		part, err := s.Read(must(DecodeQuestion(q.Append(nil, compat.Newest))))
		if err != nil {
			tr.Fatalf("%+v: %v", q, err)
		}
		for _, edges := range [][]Edge{part.Edges, part.Through, part.Relays, part.Late} {
			if !slices.IsSortedFunc(edges, compareEdges) {
				tr.Fatalf("%+v: edges are out of order: %+v", q, edges)
			}
		}
		parts = append(parts, must(DecodePart(part.Append(nil, compat.Newest))))
		tr.checkUnrelated(q, s)
	}
	if q.Kind == Edges && q.AllCallers() && q.AllCallees() {
		tr.checkGraph(q, parts)
	}
	if q.Kind == Stops {
		tr.checkSetAside(q, parts)
	}
	if q.Kind == Hops {
		tr.checkBusiest(q, parts)
	}
	tr.checkQuiet(q, parts)
	got, want := mergeParts(q, parts), tr.model.answer(q, kept.Start)
	if q.From < kept.Fine && (q.Kind == Edges || q.Kind == Stops) {
		got.Late, want.Late = nil, nil // They have a whole hour's evidence there, which the model lacks.
	}
	if q.From < kept.Fine { // Late windows are summed there, and no answer shows a late row's times.
		for _, hops := range []map[Hop]Counts{got.LateHops, want.LateHops} {
			for h, c := range hops {
				hops[h] = Counts{Total: hop.Total{Count: c.Count}}
			}
		}
	}
	if q.To-q.From > hop.WindowSetSpan {
		for _, a := range []*answer{got, want} {
			dropWindows(a.Edges, a.Through, a.Relays, a.Late)
			dropWindows(a.Hops, a.LateHops)
		}
	}
	if !reflect.DeepEqual(got, want) {
		tr.Fatalf("%+v\n got %+v\nwant %+v", q, got, want)
	}
}

// checkUnrelated holds a part without its unrelated moves to what the shard says when it is asked again.
func (tr *trial) checkUnrelated(q Question, s *trialShard) {
	if q.Kind != Edges || q.Callee == Any {
		return
	}
	sent := must(s.read(q, true))
	got := must(DecodePart(sent.Append(nil, compat.Newest)))
	if got.LeaveOutUnrelated(Moves{0}); slices.Equal(got.Moves, sent.Moves) {
		return
	}
	got.Unrelated, q.Moves = nil, got.Moves
	if want := must(s.Read(q)); !bytes.Equal(got.Append(nil, compat.Newest), want.Append(nil, compat.Newest)) {
		tr.Fatalf("%+v without %+v\n got %+v\nwant %+v", q, sent.Unrelated, got, want)
	}
}

// dropWindows is for a range that is too long for them to mean anything.
func dropWindows[K comparable](lists ...map[K]Counts) {
	for _, rows := range lists {
		for key, c := range rows {
			c.Windows = [hop.Measures]hop.WindowSet{}
			rows[key] = c
		}
	}
}

// checkBusiest holds each shard's first hops to all its hops, which the model checks.
func (tr *trial) checkBusiest(q Question, parts []Part) {
	q.Limit, q.Whole = 1+tr.random.IntN(5), []hop.ServiceID{proxyID}
	name := func(p hop.Party) string { return tr.table.Name(p.Service()) }
	for i, s := range tr.shards {
		want := Part{Totals: parts[i].Totals}
		first := func(all []Hop, unlisted *Unlisted) (listed []Hop) {
			all, left := slices.Clone(all), q.Limit
			slices.SortStableFunc(all, func(a, b Hop) int {
				return cmp.Or(cmp.Compare(b.Flows, a.Flows),
					cmp.Compare(name(a.Key.Caller()), name(b.Key.Caller())), cmp.Compare(name(a.Key.Callee()), name(b.Key.Callee())))
			})
			for _, h := range all {
				want.Parties = append(want.Parties, h.Key.Caller(), h.Key.Callee())
				if h.Key.Caller().Service() != proxyID && h.Key.Callee().Service() != proxyID {
					if left--; left < 0 {
						unlisted.Hops, unlisted.Failed = unlisted.Hops+1, unlisted.Failed+h.Failed
						unlisted.Count(h.Key, h.Flows)
						continue
					}
				}
				listed = append(listed, Hop{Key: h.Key, Counts: Counts{Total: hop.Total{Count: h.Count}, Provisional: h.Provisional}})
			}
			slices.SortFunc(listed, compareHops)
			return listed
		}
		want.Hops, want.LateHops = first(parts[i].Hops, &want.Unlisted), first(parts[i].LateHops, &Unlisted{})
		slices.Sort(want.Parties)
		want.Parties = slices.Compact(want.Parties)

		read := must(s.Read(must(DecodeQuestion(q.Append(nil, compat.Newest)))))
		read = must(DecodePart(read.Append(nil, compat.Newest)))
		got := Part{Totals: read.Totals, Hops: read.Hops, LateHops: read.LateHops, Unlisted: read.Unlisted, Parties: read.Parties}
		if !reflect.DeepEqual(got, want) {
			tr.Fatalf("%+v\n got %+v\nwant %+v", q, got, want)
		}
	}
}

func (tr *trial) checkQuiet(q Question, parts []Part) {
	var want []Sighting
	if q.Quiet {
		want = tr.model.quiet(q, parts[0].HistoryStart)
	}
	if got := QuietCallers(q, parts); !slices.Equal(got, want) {
		tr.Fatalf("%+v\n quiet %+v\nwant %+v", q, got, want)
	}
}

func (tr *trial) checkSetAside(q Question, parts []Part) {
	aside, passed, unsealed := map[Pair]bool{}, map[Pair]bool{}, tr.now
	for i, part := range parts {
		unsealed = min(unsealed, tr.shards[i].state.Load().catalog.Sealed)
		for _, pair := range part.SetAside {
			aside[pair] = true
		}
		for _, pair := range part.Passed {
			passed[pair] = true
		}
	}
	if wantAside, wantPassed := tr.model.setAside(q, parts[0].HistoryStart, unsealed); !maps.Equal(aside, wantAside) || !maps.Equal(passed, wantPassed) {
		tr.Fatalf("%+v\n set aside %v and passed %v\nwant %v and %v", q, aside, passed, wantAside, wantPassed)
	}
}

// checkGraph holds each shard's links to its edges, which the model checks.
func (tr *trial) checkGraph(q Question, parts []Part) {
	q.Kind = Graph
	var graphs []Part
	for i, s := range tr.shards {
		graph, edges := must(s.Read(q)), parts[i]
		graph = must(DecodePart(graph.Append(nil, compat.Newest)))
		graphs = append(graphs, graph)
		got, want := map[Link]Link{}, map[Link]Link{}
		add := func(to map[Link]Link, l Link) {
			key := Link{Callee: l.Callee, Caller: l.Caller, Marks: l.Marks & Relay}
			sum := to[key]
			if sum.Failed == 0 || l.Failed > 0 && l.firstFailed < sum.firstFailed {
				sum.firstFailed = l.firstFailed
			}
			to[key] = Link{
				Count: sum.Plus(l.Count), Recent: sum.Recent.Plus(l.Recent), Open: sum.Open + l.Open, Marks: sum.Marks | l.Marks, firstFailed: sum.firstFailed,
				windows: [...]hop.WindowSet{sum.windows[0] | l.windows[0], sum.windows[1] | l.windows[1]},
			}
		}
		for _, l := range graph.Links {
			add(got, l)
		}
		var indirect []Edge
		var vouched []PairPath
		for _, e := range slices.Concat(edges.Edges, edges.Relays) {
			if e.Via != "" {
				indirect = append(indirect, e)
			} else {
				add(want, linkOf(&e))
			}
		}
		for _, w := range slices.Concat(edges.Vouched, edges.VouchedRelays) {
			if w.Via != "" {
				vouched = append(vouched, w)
			} else {
				add(want, linkOf(&Edge{Pair: w.Pair, Relay: w.Relay, Confirmed: true}))
			}
		}
		if !slices.Equal(graph.Edges, indirect) || !slices.Equal(graph.Vouched, vouched) {
			tr.Fatalf("%+v\n got %+v and %v\nwant %+v and %v", q, graph.Edges, graph.Vouched, indirect, vouched)
		}
		inOrder := slices.IsSortedFunc(graph.Links, func(a, b Link) int { return cmp.Compare(a.Callee, b.Callee) })
		if !maps.Equal(got, want) || len(got) != len(graph.Links) || !inOrder || graph.Totals != edges.Totals || !slices.Equal(graph.Late, edges.Late) {
			tr.Fatalf("%+v\n got %+v\nwant %+v", q, graph, edges)
		}
	}
	tr.checkQuiet(q, graphs)
	tr.checkSetAside(q, graphs)
}
