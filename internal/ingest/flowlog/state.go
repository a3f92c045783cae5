package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// maxNotices is how many notices a log keeps for its reports. Past it, the one about
// the oldest windows goes. Control keeps them for good.
const maxNotices = 16

// state is what a flow log replicates. It does no I/O, and changes only by entries.
type state struct {
	Settings control.Settings
	// Clock is the cluster's clock at the last count. Uptime leaves out outages, and
	// Paused is what is left of the pause that follows one.
	Clock          hop.Time
	Uptime, Paused time.Duration
	// Closed is the time before which a new batch is late.
	Closed, Final hop.Time
	// At is the newest mark that a count has used.
	At mark

	Owned   [wire.Slots]bool
	Sources []*source
	byName  map[string]placedSource
	// Giving is the slot move that this log has fenced, until it ends. Fenced and
	// Adopted are the IDs of the last that it gave and received.
	Giving          *control.SlotMove
	Fenced, Adopted uint64

	// Open has the batches since the last count, and Blocks those before it.
	Open   block
	Blocks []block
	// Ledger has the late batches that are yet to be attributed, in log order.
	Ledger []lateBatch
	// Delivered is the last step that every shard is known to have, and Pending those after it.
	Delivered step
	Pending   []step
	// Unfinished has the first pieces of large commands.
	Unfinished piece.Joiner `cbor:",omitempty"`

	Notices          []control.Notice
	Flows, LateFlows uint64
}

type placedSource struct {
	*source
	slot int
}

// newState returns the state that log n starts from, in a cluster founded with that many logs.
func newState(n, founding int) *state {
	s := &state{Settings: control.Settings{}.WithDefaults()}
	for slot := range s.Owned {
		s.Owned[slot] = slot%founding == n
	}
	s.reindex()
	return s
}

func (s *state) reindex() {
	s.byName = make(map[string]placedSource, len(s.Sources))
	for _, src := range s.Sources {
		s.byName[src.Name] = placedSource{src, wire.Slot(src.Name)}
	}
}

// source finds or adds a source, or returns nil if its slot belongs to another log.
func (s *state) source(name []byte) *source {
	found, known := s.byName[string(name)]
	if !known {
		found.source = &source{Name: string(name), State: api.SourceDeclared, AdvancedAt: s.Uptime}
		found.slot = wire.Slot(found.Name)
	}
	if !s.Owned[found.slot] {
		return nil
	}
	if !known {
		s.Sources, s.byName[found.Name] = append(s.Sources, found.source), found
	}
	return found.source
}

func (s *state) dropSources(drop func(*source) bool) {
	s.Sources = slices.DeleteFunc(s.Sources, func(src *source) bool {
		if !drop(src) {
			return false
		}
		delete(s.byName, src.Name)
		return true
	})
}

// applyBatches decides the fate of each batch in an entry.
func (s *state) applyBatches(index uint64, entry []byte) []verdict {
	verdicts := make([]verdict, 0, 128)
	for i, b := range batchesOf(entry) {
		at, v := batchAt{Entry: index, Batch: i}, s.applyBatch(b, clockOf(entry))
		if s.Open.add(at, b, v); v == late {
			s.Ledger = append(s.Ledger, lateBatch{At: at, Latest: hop.Time(b.Latest), Flows: int64(b.Flows)})
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}

func (s *state) applyBatch(b *wire.Batch, clock hop.Time) verdict {
	src := s.source(b.Source)
	if src == nil {
		return misplaced
	}
	reached := cmp.Or(src.Stated, src.Newest)
	v := src.take(b, s.Closed, s.Uptime)
	s.judgeClock(src, b, v == saved || v == late, clock)
	switch v {
	case saved:
		s.Flows += uint64(b.Flows)
	case late:
		s.LateFlows += uint64(b.Flows)
	default:
		return v
	}
	from, to := hop.Time(b.Earliest), hop.Time(b.Latest)
	if b.Lost > 0 { // They went missing at some time since the source last reported.
		to = cmp.Or(max(to, hop.Time(b.CompleteBefore)), clock)
		s.note(control.FlowsLost, b.Source, min(cmp.Or(from, to), cmp.Or(reached, to)), to)
	}
	return v
}

func (s *state) note(code control.NoticeCode, name []byte, from, to hop.Time) {
	from, to = from.Floor(), to.Window().End()
	for i := range s.Notices {
		if n := &s.Notices[i]; n.Code == code && from <= n.To && to >= n.From && n.To >= s.Closed {
			n.From, n.To = min(n.From, from), max(n.To, to)
			if n.Source != string(name) {
				n.Source = ""
			}
			return
		}
	}
	s.Notices = append(s.Notices, control.Notice{Code: code, Source: string(name), From: from, To: to})
	if len(s.Notices) > maxNotices {
		oldest := slices.Index(s.Notices, slices.MinFunc(s.Notices, func(a, b control.Notice) int { return cmp.Compare(a.To, b.To) }))
		s.Notices = slices.Delete(s.Notices, oldest, oldest+1)
	}
}

func (s *state) changeSource(c *api.SourceChange) *api.Error {
	_, known := s.byName[c.Name]
	switch {
	case !s.Owned[wire.Slot(c.Name)]:
		return api.Errorf(api.CodeOverloaded, "source %q is moving to another log; try again", c.Name)
	case c.Action == api.Retire && !known:
		return api.Errorf(api.CodeNotFound, "no flow source is named %q", c.Name)
	}
	switch src := s.source([]byte(c.Name)); {
	case c.Action == api.Retire:
		src.enter(api.SourceRetired, s.Uptime)
	case src.stopped():
		src.enter(api.SourceDeclared, s.Uptime)
	}
	return nil
}

// forget drops what the sources no longer need, and the sources that are long gone.
func (s *state) forget(expiry hop.Time) {
	longAgo := s.Uptime - s.Settings.DuplicateMemory
	s.dropSources(func(src *source) bool {
		for i := range src.Runs {
			src.Runs[i].forget(s.Final, expiry, longAgo)
		}
		src.Runs = slices.DeleteFunc(src.Runs, func(r run) bool { return len(r.Stored) == 0 })
		return len(src.Runs) == 0 && src.AdvancedAt < longAgo
	})
}

// clone returns a copy that later entries do not change. It can only be encoded.
func (s *state) clone() *state {
	c := *s
	c.Sources = make([]*source, len(s.Sources))
	for i, src := range s.Sources {
		c.Sources[i] = src.clone()
	}
	c.Blocks, c.Pending, c.Notices = slices.Clone(s.Blocks), slices.Clone(s.Pending), slices.Clone(s.Notices)
	c.Ledger, c.Unfinished = slices.Clone(s.Ledger), s.Unfinished.Clone()
	return &c
}
