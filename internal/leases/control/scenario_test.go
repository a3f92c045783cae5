package control

import (
	"bytes"
	"cmp"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// epoch is second 0 of every scenario.
var epoch = hop.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

func sec(n int) hop.Time { return epoch.Add(time.Duration(n) * time.Second) }

func at(n int) time.Time { return sec(n).UTC() }

// unset stands for a watermark that has not started.
var unset = -int(epoch / hop.Time(time.Second))

// A scenario drives a core, with flow logs that do at once what the view says.
type scenario struct {
	testing.TB
	*core
	now    int
	shards uint16
	logs   []Report
	// board is the control leader's. Leaders has each log's node and term, and rates each
	// slot's flows a second.
	board   *board
	leaders []Load
	rates   [wire.Slots]int64
	// cost, if set, gives the cores that a node spends on that many flows a second.
	cost func(node uint32, rate int64) float64
	// capacity has the flows a second beyond which a node falls behind.
	capacity map[uint32]int64
	// memory is what the node that takes the requests has for data.
	memory int64
	// version is the cluster's, if it is not the newest.
	version compat.Version
	// log is every entry so far.
	log [][]byte
	// around, unless nil, calls what applies each entry.
	around func(apply func())
}

// newScenario starts a cluster of three logs without sources, at second 1000.
func newScenario(tb testing.TB) *scenario { return newScenarioAt(tb, compat.Newest) }

func newScenarioAt(tb testing.TB, version compat.Version) *scenario {
	s := &scenario{TB: tb, core: newCore(lease.NewTable(nil, "")), now: 1000, version: version}
	s.board = newBoard(&s.state)
	s.grow(3)
	s.run(1)
	return s
}

func idleLog(n int) Report {
	return Report{Log: uint16(n), HoldAll: hop.Forever, HoldLive: hop.Forever, WatchingFrom: hop.Forever}
}

func (s *scenario) grow(logs int) {
	for len(s.logs) < logs {
		s.leaders = append(s.leaders, Load{Node: uint32(len(s.logs) + 1), Led: time.Hour})
		s.logs = append(s.logs, idleLog(len(s.logs)))
	}
}

// commit applies an entry, and gives it and any cut all the turns that they need.
func (s *scenario) commit(data []byte) []byte {
	s.Helper()
	answer := s.begin(data)
	for s.long != nil || s.table.IsCutting() {
		s.begin(entry{Resume: true}.encode())
	}
	if at, pending := Pending(answer); pending {
		return s.view().Result(at)
	}
	return answer
}

// begin applies an entry, and checks what holds after every one.
func (s *scenario) begin(data []byte) []byte {
	s.Helper()
	old := s.state
	var answer []byte
	apply := func() {
		var err error
		if answer, err = s.apply(s.Position+1, data); err != nil {
			s.Fatal(err)
		}
	}
	if s.around != nil {
		s.around(apply)
	} else {
		apply()
	}
	s.log = append(s.log, data)
	before, after := watermarks(&old), watermarks(&s.state)
	for i, w := range after {
		if w < before[i] || w != w.Floor() || i > 0 && w > after[i-1] {
			s.Fatalf("fixed, settled, close and final went from %v to %v", before, after)
		}
	}
	return answer
}

func watermarks(s *state) [4]hop.Time {
	return [4]hop.Time{s.FixedBefore, s.SettledBefore, s.CloseBefore, s.FinalBefore}
}

func (s *scenario) sendTick() { s.commit(s.nextTick()) }

func (s *scenario) nextTick() []byte {
	t := tick{Clock: sec(s.now), Logs: uint16(len(s.logs)), Founding: 3, AwaitListings: s.Restored}
	return entry{Rules: int(cmp.Or(s.version, compat.Newest)), Memory: s.memory, Tick: &tickEntry{Tick: t, Shards: shardCounts{Count: s.shards, Founding: 2}, Digest: s.board.digest(t.Clock)}}.encode()
}

// hear gives the leader a report of the last half second, and lets it tick.
func (s *scenario) hear(r Report) {
	s.tell(r)
	s.sendTick()
}

func (s *scenario) tell(r Report) {
	load := s.leaders[r.Log]
	load.Flows, load.Elapsed = map[uint16]int64{}, time.Second/2
	for slot, log := range s.Slots {
		if log == r.Log && s.rates[slot] > 0 {
			load.Flows[uint16(slot)] = s.rates[slot] / 2
		}
	}
	if own := &s.leaders[r.Log]; s.cost != nil {
		own.Uptime += load.Elapsed
		own.CPU += time.Duration(s.cost(own.Node, s.led()[own.Node]) * float64(load.Elapsed))
		load.Uptime, load.CPU = own.Uptime, own.CPU
	}
	if most, limited := s.capacity[load.Node]; limited && s.led()[load.Node] > most {
		load.Backlog = 2 * time.Second
	}
	s.board.take(&r, load, sec(s.now))
}

// nextReport returns what a log would report now.
func (s *scenario) nextReport(log int) Report {
	r := &s.logs[log]
	r.Step, r.Seen, r.OldestPosition = r.Step+1, s.Position, s.Position
	r.Settled, r.Closed = s.FixedBefore, max(r.Closed, min(s.CloseBefore, r.Hold(s.SkipSilent)).Floor())
	return *r
}

// run lets seconds pass, each with three ticks and two reports from every log.
func (s *scenario) run(seconds int) {
	s.Helper()
	for range seconds {
		s.now++
		s.sendTick()
		for range 2 {
			for log := range s.logs {
				s.tell(s.nextReport(log))
			}
			s.sendTick()
		}
	}
}

// probes gives a log n live sources, all complete before the given second.
func (s *scenario) probes(log, n, progress int) {
	r := &s.logs[log]
	r.Sources, r.Quiet, r.Silent, r.Onsets = n, 0, 0, nil
	r.HoldAll, r.HoldLive, r.Furthest = sec(progress), sec(progress), sec(progress)
}

// silence makes n of a log's sources silent since the given second.
func (s *scenario) silence(log, n, since int) {
	r := &s.logs[log]
	r.Quiet, r.Silent, r.HoldAll, r.Onsets = n, n, sec(since), progress.Onsets{10: n}
}

// try is for a sender that repeats the cluster's id, as the manual says.
func (s *scenario) try(req api.LeaseRequest) (api.LeaseResponse, *api.Error) {
	s.Helper()
	if !req.Relist && !req.InEpoch() {
		req.ClusterID = "this"
	}
	return s.tryAsIs(req)
}

func (s *scenario) tryAsIs(req api.LeaseRequest) (api.LeaseResponse, *api.Error) {
	s.Helper()
	data, refusal := encodeLeases(s.table, &req, sec(s.now), s.memory)
	if refusal != nil {
		s.Fatal(refusal)
	}
	return DecodeLeaseResult(s.commit(data))
}

func (s *scenario) send(req api.LeaseRequest) []api.TooLate {
	s.Helper()
	response, refusal := s.try(req)
	if refusal != nil {
		s.Fatal(refusal)
	}
	return response.TooLate
}

func (s *scenario) states(source string, progress int) {
	s.Helper()
	s.send(api.LeaseRequest{Source: source, CompleteBefore: at(progress)})
}

func (s *scenario) change(action api.SourceAction, source string) {
	s.Helper()
	if refusal := s.tryChange(action, source); refusal != nil {
		s.Fatal(refusal)
	}
}

func (s *scenario) tryChange(action api.SourceAction, source string) *api.Error {
	return DecodeSourceResult(s.commit(EncodeSourceChange(api.SourceChange{Name: source, Kind: api.LeaseSource, Action: action}, nil)))
}

func acquired(second int, workload string) []api.Event {
	return []api.Event{{Kind: api.Acquire, Time: at(second), Address: netip.MustParseAddr("10.0.0.7"), Workload: workload, Service: "cart"}}
}

// want lets two seconds pass, and compares the watermarks.
func (s *scenario) want(settled, final int) {
	s.Helper()
	s.run(2)
	if v := s.view(); v.SettledBefore != sec(settled) || v.FinalBefore != sec(final) {
		s.Fatalf("at %d s: settled before %v and final before %v, want %d and %d",
			s.now, time.Duration(v.SettledBefore-epoch).Seconds(), time.Duration(v.FinalBefore-epoch).Seconds(), settled, final)
	}
}

func snapshotOf(tb testing.TB, c *core) []byte {
	var buf bytes.Buffer
	if write, _ := c.snapshot(); write(&buf) != nil {
		tb.Fatal("the snapshot was not written")
	}
	return buf.Bytes()
}
