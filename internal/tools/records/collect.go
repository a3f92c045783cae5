package records

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/wire"
)

// batchFlows is the size of a file's batches, about 250 KB each. A cluster knows a
// second import of a file by its batches, so neither this nor a file's ID may change.
const batchFlows = 20_000

// idBytes of a SHA-256 name a file: a clash is as likely as not among 2^48 files.
const idBytes = 12

var encoders = sync.Pool{New: func() any { return new(wire.Encoder) }}

// A collector takes the blocks of one file in order, and stages them in a set.
type collector struct {
	set     *Set
	file    *File
	streams map[wire.Scope]*stream
	// rows counts each scope's so far.
	rows    map[wire.Scope]int
	scratch []byte
	mirrors mirrors
	// reports holds the flows that name their observer until all are read, and reported counts them.
	reports  map[wire.Scope][]report
	reported int
	capture  capture
	// captureSum is a checksum of the capture's flows, in any order.
	captureSum uint64
	// rotations orders the flows of joined captures; see noteRotation. Those that the earlier
	// captures give come first, so an import of just those is still found at the start.
	rotations map[int64]int64
	// bodies holds the lines of access logs that request bodies have, until all are read.
	bodies  []loggedBody
	staging errgroup.Group
	// progress has that of each lease source so far.
	progress map[string]time.Time
}

// A stream is a file's flows of one scope. Its batches do not depend on where the
// file's blocks end, or on the rows of other scopes.
type stream struct {
	scope   wire.Scope
	open    []wire.Flow
	at      []Position     // Of the open flows.
	logged  []wire.Request // Those for which the open flows stand in, if the file is a log.
	batches []*Batch
	digest  hash.Hash
}

func newCollector(s *Set, name string) *collector {
	file := &File{Name: name, requests: map[batchName]uint64{}, former: map[wire.Scope][]*extent{}}
	c := &collector{set: s, file: file, streams: map[wire.Scope]*stream{}, rows: map[wire.Scope]int{}, reports: map[wire.Scope][]report{}}
	c.progress = map[string]time.Time{}
	c.staging.SetLimit(maxParsers)
	return c
}

func (c *collector) take(p parsed) error {
	c.file.Ignored.add(p.ignored...)
	c.file.Missed.add(p.missed)
	c.file.ICMPRows += p.icmpRows
	for scope, flows := range p.flows {
		c.set.addWays(c.file, *flows)
		if c.mirrors.add(*flows); p.apart[scope] == nil {
			c.addFlows(scope, *flows)
		}
	}
	for scope, reports := range p.portless {
		c.set.addToCrowds(c.file, scope, reports)
	}
	for scope, apart := range p.apart {
		c.set.addToCrowds(c.file, scope, apart.reports)
		c.mirrors.add(mapped(apart.reports, func(r report) wire.Flow { return r.Flow }))
		if c.reported += len(apart.reports); c.reported > maxReports {
			return errTooManyReports
		}
		c.addAmong(scope, *cmp.Or(p.flows[scope], new([]wire.Flow)), apart)
	}
	for _, r := range p.requests {
		if err := c.addRequest(r); err != nil {
			return err
		}
	}
	if max(len(c.streams), len(c.reports)) > maxScopes {
		return errTooManyScopes
	}
	for i := range p.hubble.packets {
		c.file.Own.add(&p.hubble.packets[i].Flow, &c.file.Own.First)
	}
	for i := range p.hubble.sockets {
		c.file.Own.add(&p.hubble.sockets[i].Flow, &c.file.Own.FirstSocket)
	}
	c.capture.add(&p.hubble)
	c.file.Events += len(p.events)
	c.addScoped(p.scoped)
	return c.set.addLeases(&p)
}

// addAmong adds a block's rows of one scope. Its flows have the numbers that the unlisted rows leave.
func (c *collector) addAmong(scope wire.Scope, flows []wire.Flow, apart *rowsApart) {
	base := c.rows[scope]
	for _, row := range apart.unlisted {
		n := base + row - c.rows[scope]
		c.addFlows(scope, flows[:n])
		flows = flows[n:]
		c.rows[scope]++
	}
	c.addFlows(scope, flows)
	for _, r := range apart.reports {
		r.Row += base
		c.reports[scope] = append(c.reports[scope], r)
	}
	c.shelveFormer(scope, apart.former, base)
}

func (c *collector) addFolded(scope wire.Scope, reports []report, witnessDenials bool) {
	records, repeats := foldReports(reports, witnessDenials)
	for i := range records {
		c.addAt(c.stream(scope), &records[i].Flow, records[i].Position)
	}
	c.file.RepeatedRows += repeats
}

func (c *collector) addReports() error {
	for scope, reports := range c.reports {
		if err := c.set.compareReports(c.file, scope, reports); err != nil {
			return err
		}
		c.file.noteObservers(reports)
		c.addFolded(scope, reports, true)
	}
	c.reports = nil
	return nil
}

// addRequest leaves out a body that repeats an earlier one.
func (c *collector) addRequest(r namedBatch) error {
	var sum uint64
	for scope, flows := range r.flows {
		sum += xxhash.Sum64(append(c.bytesOf(*flows), scope...))
	}
	for i := range r.logged.requests {
		sum += xxhash.Sum64(append(c.bytesOf([]wire.Flow{standIn(&r.logged.requests[i])}), r.logged.scope...))
	}
	switch earlier, seen := c.file.requests[r.name]; {
	case !seen || r.name.seq == 0:
		c.file.requests[r.name] = sum
		if c.file.Missed.add(r.missed); len(r.logged.requests) > 0 {
			c.bodies = append(c.bodies, r.logged)
		}
		for scope, flows := range r.flows {
			c.addFlows(scope, *flows)
		}
	case earlier == sum:
		c.file.RepeatedRequests++
	default:
		return &LineError{r.line, fmt.Errorf("source %q, run %q and seq %d name an earlier batch with other flows", r.name.source, r.name.run, r.name.seq)}
	}
	return nil
}

// addFlows adds the next rows of a scope.
func (c *collector) addFlows(scope wire.Scope, flows []wire.Flow) {
	if len(flows) == 0 {
		return
	}
	s, base := c.stream(scope), c.rows[scope]
	for i := range flows {
		c.addAt(s, &flows[i], Position{Row: base + i})
	}
	c.rows[scope] += len(flows)
}

// stream returns that of a scope, to which a flow must then be added.
func (c *collector) stream(scope wire.Scope) *stream {
	if c.streams[scope] == nil {
		c.streams[scope] = &stream{scope: scope, digest: sha256.New()}
	}
	return c.streams[scope]
}

func (c *collector) addAt(s *stream, flow *wire.Flow, at Position) {
	c.file.Flows++
	if at.Stray {
		c.file.Strays, c.file.StraySum = c.file.Strays+1, c.file.StraySum+Position{}.Sum(flow)
	}
	c.file.Fractions = c.file.Fractions || flow.Time%1e9 != 0
	if s.open, s.at = append(s.open, *flow), append(s.at, at); len(s.open) == batchFlows {
		c.cut(s)
		s.open, s.at = make([]wire.Flow, 0, batchFlows), make([]Position, 0, batchFlows)
	}
}

// cut stages a stream's open flows, and gives up their slice.
func (c *collector) cut(s *stream) {
	flows, positions, logged, b := s.open, s.at, s.logged, &Batch{Scope: s.scope, Logged: s.logged != nil}
	s.batches, s.logged = append(s.batches, b), nil
	s.digest.Write(c.bytesOf(flows))
	c.staging.Go(func() error {
		encoder := encoders.Get().(*wire.Encoder)
		defer encoders.Put(encoder)
		var data []byte
		if b.Logged {
			data = encoder.AppendLog(nil, wire.Header{}, logged)
		} else {
			data = encoder.Append(nil, wire.Header{}, flows)
		}
		batch, err := wire.Parse(data)
		if err == nil {
			b.earliest, b.latest = batch.Earliest, batch.Latest
			b.extent, err = c.set.put(data, batch.Earliest)
		}
		if places := placesOf(flows); err == nil && places != nil {
			b.places, err = c.set.put(places, batch.Earliest)
		}
		if err == nil && slices.ContainsFunc(positions, func(at Position) bool { return at.Stray }) {
			b.calls, err = c.set.put(encoder.Append(nil, wire.Header{}, withoutStrays(flows, positions)), batch.Earliest)
		}
		b.rows = rowsOf(flows, positions)
		if data := encodePositions(positions, b.rows.Start); err == nil && data != nil {
			b.positions, err = c.set.put(data, batch.Earliest)
		}
		return err
	})
}

// bytesOf returns flows in a fixed form for hashing, valid until the next call.
func (c *collector) bytesOf(flows []wire.Flow) []byte {
	c.scratch = AppendForHash(c.scratch[:0], flows)
	return c.scratch
}

// AppendForHash appends flows to b in a form that never changes, since clusters keep its hashes.
func AppendForHash(b []byte, flows []wire.Flow) []byte {
	const failedBit = 1 << 63 // No time has it.
	le := binary.LittleEndian
	for i := range flows {
		f := &flows[i]
		when := uint64(f.Time)
		if f.Failed {
			when |= failedBit
		}
		b = le.AppendUint16(le.AppendUint16(le.AppendUint64(b, when), f.SrcPort), f.DstPort)
		for word := range f.Src {
			b = le.AppendUint32(le.AppendUint32(b, f.Src[word]), f.Dst[word])
		}
		if !f.Counts() {
			b = fmt.Append(b, f.Witness, f.Undirected, f.Translated)
		}
	}
	return b
}

// finish stages the last flows of a file that was read whole, and names the file.
func (c *collector) finish(opts *Options) error {
	c.addCapture(opts)
	if c.file.Flows == 0 && (c.capture.Lost > 0 || c.capture.coverage.lacksANode()) {
		return c.end(errors.New("this capture says that Hubble lost events or nodes, and it has no flows to show when that was; join it with the other captures of its time in one file"))
	}
	if c.file.Flows == 0 && c.file.Missed != (Missed{}) {
		return c.end(errors.New("its request bodies say lost or blind, and it has no flows to show when that was; join it with the probe's batches in one file"))
	}
	return c.seal()
}

func (c *collector) addCapture(opts *Options) {
	c.capture.tieErrors()
	c.file.FirstSeen, c.file.LastSeen = c.capture.span()
	ties, cut := map[tie]bool{}, c.capture.cutHandshakes(c.file)
	var answeredBy int64
	if opts.Unfiltered {
		answeredBy = c.file.LastSeen
	}
	rows, flows := c.capture.rows(ties, answeredBy)
	if opts.HubbleLeases {
		c.set.addCalls(ties, flows)
	}
	if c.rotations != nil {
		slices.SortStableFunc(rows, func(a, b captureRow) int { return cmp.Compare(c.rotations[a.Time], c.rotations[b.Time]) })
	}
	scope := opts.scope()
	for _, row := range rows {
		c.captureSum += xxhash.Sum64(append(c.bytesOf([]wire.Flow{row.Flow}), byte(packed.Bit(row.stray))))
		c.addAt(c.stream(scope), &row.Flow, Position{Row: c.rows[scope], Stray: row.stray})
		c.rows[scope]++
	}
	c.file.Hubble, c.file.Gaps = c.capture.Capture, append(c.capture.coverage.gaps(c.set.nodeNames()), cut...)
}

func (c *collector) seal() (err error) {
	c.file.Missed.add(Missed{Lost: c.capture.coverage.undatedLosses() + uint64(c.capture.doubtful())})
	var id []byte
	for _, scope := range slices.Sorted(maps.Keys(c.streams)) {
		s := c.streams[scope]
		if len(s.open) > 0 {
			c.cut(s)
		}
		// With only the shared scope, this is the hash of the flows alone.
		s.digest.Write(append(id, scope...))
		id, c.file.Batches = s.digest.Sum(nil)[:idBytes], append(c.file.Batches, s.batches...)
	}
	c.file.ID = hex.EncodeToString(id)
	c.file.Mirrored, err = c.mirrors.check()
	return c.end(err)
}

// end waits for the file's batches to be staged, and makes any error name the file.
func (c *collector) end(err error) error {
	err = errors.Join(err, c.staging.Wait())
	if _, named := errors.AsType[*fs.PathError](err); named || err == nil {
		return err
	}
	return fmt.Errorf("%s: %w", c.file.Name, err)
}
