package control

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// stir does one random thing that sources, operators, logs or the clock might do.
func (s *scenario) stir(rng *rand.Rand) {
	source, log, recent := fmt.Sprint("s", rng.IntN(3)), rng.IntN(len(s.logs)), s.now+20-rng.IntN(150)
	switch rng.IntN(14) {
	case 0, 1:
		s.states(source, recent)
	case 2, 3:
		if req := (api.LeaseRequest{Source: source, Now: at(recent), Last: rng.IntN(4) == 0, Events: acquired(recent-rng.IntN(400), source)}); req.Last {
			s.insist(req)
		} else {
			s.send(req)
		}
	case 4:
		_ = s.tryChange([]api.SourceAction{api.Declare, api.Retire, api.Retire}[rng.IntN(3)], source)
	case 5, 6, 7:
		s.probes(log, rng.IntN(200), recent)
	case 8:
		s.silence(log, rng.IntN(3), recent-300)
	case 9:
		s.now += rng.IntN(10) - 3
	case 10:
		s.grow(len(s.logs) + rng.IntN(20)/19)
		s.adopt()
		if rng.IntN(4) == 0 {
			s.board = newBoard(&s.state)
		}
	case 11:
		s.hear(s.nextReport(log))
	default:
		s.run(rng.IntN(15))
	}
}

// TestReplicasAgreeWhereverTheyRestore also has commit check, after every entry,
// that the watermarks are whole windows, in order, and never retreat.
func TestReplicasAgreeWhereverTheyRestore(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			rng, s := rand.New(rand.NewPCG(seed, 1)), newScenario(t)
			for range 800 {
				s.stir(rng)
			}
			replica := newCore(lease.NewTable(nil, ""))
			for i, data := range s.log {
				if _, err := replica.apply(lease.Position(i+1), data); err != nil {
					t.Fatal(err)
				}
				if rng.IntN(100) == 0 {
					snapshot := snapshotOf(t, replica)
					replica = newCore(lease.NewTable(nil, ""))
					if err := replica.restore(bytes.NewReader(snapshot)); err != nil {
						t.Fatal(err)
					}
				}
			}
			if !bytes.Equal(snapshotOf(t, s.core), snapshotOf(t, replica)) || !reflect.DeepEqual(s.view(), replica.view()) {
				t.Errorf("the replicas differ:\n%+v\n%+v", s.view(), replica.view())
			}
			if s.table.Horizon() == 0 {
				t.Error("the run never got as far as archiving")
			}
		})
	}
}

func TestNoticesStayBoundedAndNeverUnmarkAWindow(t *testing.T) {
	for seed := range uint64(4) {
		rng := rand.New(rand.NewPCG(seed, 2))
		var all Notices
		var added []Notice
		for range 3000 {
			from := sec(rng.IntN(1000 << (4 * seed)))
			n := Notice{Code: []NoticeCode{ClockSkew, FlowsLost}[rng.IntN(2)], Source: fmt.Sprint(rng.IntN(400)), From: from, To: from + 1 + hop.Time(rng.IntN(30e9))}
			all, added = all.With(n), append(added, n)
			if again := all.With(n); len(all) > maxNotices || &again[0] != &all[0] || !slices.IsSortedFunc(all, byFrom) {
				t.Fatalf("seed %d: %d notices, unsorted or changed by a repeat", seed, len(all))
			}
		}
		for _, n := range added {
			if !slices.ContainsFunc(all, func(o Notice) bool { return o.Code == n.Code && o.From <= n.From && n.To <= o.To }) {
				t.Fatalf("seed %d: %v is lost", seed, n)
			}
		}
	}
}

// busyScenario has been through every kind of entry.
func busyScenario(tb testing.TB) *scenario {
	rng, s := rand.New(rand.NewPCG(1, 1)), newScenario(tb)
	for range 60 {
		s.stir(rng)
	}
	return s
}

func FuzzEntry(f *testing.F) {
	s := busyScenario(f)
	for i, data := range s.log {
		if e, _ := decodeEntry(data); e.Tick == nil || e.Tick.Digest.Plan != nil || i < 3 {
			f.Add(data)
		}
	}
	f.Add(entry{TickV1: &tick{Clock: sec(s.now), Logs: 4, Founding: 3}}.encode())
	f.Add(entry{ReportV1: &s.logs[0]}.encode())
	snapshot := snapshotOf(f, s.core)
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCore(lease.NewTable(nil, ""))
		if err := c.restore(bytes.NewReader(snapshot)); err != nil {
			t.Fatal(err)
		}
		if _, err := c.apply(c.Position+1, data); err != nil && !bytes.Equal(snapshotOf(t, c), snapshot) {
			t.Errorf("an entry that failed with %q changed the state", err)
		}
		if err := c.restore(bytes.NewReader(snapshotOf(t, c))); err != nil {
			t.Errorf("the entry left a state that can't be restored: %v", err)
		}
		_, _ = DecodeLeaseResult(data)
	})
}

func FuzzSnapshot(f *testing.F) {
	s := busyScenario(f)
	f.Add(snapshotOf(f, s.core))
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCore(lease.NewTable(nil, ""))
		if c.restore(bytes.NewReader(data)) != nil {
			return
		}
		for _, data := range s.log[:4] {
			if _, err := c.apply(c.Position+1, data); err != nil {
				t.Fatal(err)
			}
			c.view()
		}
	})
}

// BenchmarkTick is the leader's work for one tick of a busy cluster. Only the entry reaches the other nodes.
func BenchmarkTick(b *testing.B) {
	for _, logs := range []int{3, 64, 1000} {
		b.Run(fmt.Sprint("logs=", logs), func(b *testing.B) {
			s := newScenario(b)
			s.grow(logs)
			for log := range s.logs {
				for i := range 3 {
					s.logs[log].Behind = append(s.logs[log].Behind, api.Source{Name: fmt.Sprint("probe-", log, i), Kind: api.FlowSource, State: api.SourceActive, Progress: at(900)})
				}
				s.probes(log, 300, 900)
			}
			s.run(2)
			for b.Loop() {
				s.log = s.log[:0]
				s.sendTick()
			}
			b.ReportMetric(float64(len(s.log[0])), "B/entry")
		})
	}
}
