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

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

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
	staging   errgroup.Group
}

// A stream is a file's flows of one scope. Its batches do not depend on where the
// file's blocks end, or on the rows of other scopes.
type stream struct {
	scope   wire.Scope
	open    []wire.Flow
	batches []*Batch
	digest  hash.Hash
}

func newCollector(s *Set, name string) *collector {
	c := &collector{set: s, file: &File{Name: name, requests: map[batchName]uint64{}}, streams: map[wire.Scope]*stream{}, reports: map[wire.Scope][]report{}}
	c.staging.SetLimit(maxParsers)
	return c
}

func (c *collector) take(p parsed) error {
	c.file.Ignored.add(p.ignored...)
	c.file.Missed.add(p.missed)
	c.file.ICMPRows += p.icmpRows
	for scope, flows := range p.flows {
		c.mirrors.add(*flows)
		c.addFlows(scope, *flows)
	}
	for scope, reports := range p.reports {
		c.mirrors.add(mapped(reports, func(r report) wire.Flow { return r.Flow }))
		if c.reported += len(reports); c.reported > maxReports {
			return errTooManyReports
		}
		c.reports[scope] = append(c.reports[scope], reports...)
	}
	for _, r := range p.requests {
		if err := c.addRequest(r); err != nil {
			return err
		}
	}
	if max(len(c.streams), len(c.reports)) > maxScopes {
		return errTooManyScopes
	}
	c.capture.add(&p.hubble)
	c.file.Events += len(p.events)
	return c.set.addLeases(&p)
}

func (c *collector) addReports() error {
	for scope, reports := range c.reports {
		if err := c.set.compareReports(c.file, scope, reports); err != nil {
			return err
		}
		records, repeats := foldReports(reports)
		c.addFlows(scope, records)
		c.file.RepeatedRows += repeats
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
	switch earlier, seen := c.file.requests[r.name]; {
	case !seen || r.name.seq == 0:
		c.file.requests[r.name] = sum
		c.file.Missed.add(r.missed)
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

func (c *collector) addFlows(scope wire.Scope, flows []wire.Flow) {
	c.file.Flows += len(flows)
	for len(flows) > 0 {
		s := c.streams[scope]
		if s == nil {
			s = &stream{scope: scope, digest: sha256.New()}
			c.streams[scope] = s
		}
		n := min(len(flows), batchFlows-len(s.open))
		s.open, flows = append(s.open, flows[:n]...), flows[n:]
		if len(s.open) == batchFlows {
			c.cut(s)
			s.open = make([]wire.Flow, 0, batchFlows)
		}
	}
}

// cut stages a stream's open flows, and gives up their slice.
func (c *collector) cut(s *stream) {
	flows, b := s.open, &Batch{Scope: s.scope}
	s.batches = append(s.batches, b)
	s.digest.Write(c.bytesOf(flows))
	c.staging.Go(func() error {
		encoder := encoders.Get().(*wire.Encoder)
		defer encoders.Put(encoder)
		data := encoder.Append(nil, wire.Header{}, flows)
		batch, err := wire.Parse(data)
		if err == nil {
			b.earliest, b.latest = batch.Earliest, batch.Latest
			b.extent, err = c.set.put(data, batch.Earliest)
		}
		if places := placesOf(flows); err == nil && places != nil {
			b.places, err = c.set.put(places, batch.Earliest)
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
	c.file.FirstSeen, c.file.LastSeen = c.capture.span()
	ties, cut := map[tie]bool{}, c.capture.cutHandshakes()
	var answeredBy int64
	if opts.Unfiltered {
		answeredBy = c.file.LastSeen
	}
	flows := c.capture.flows(ties, answeredBy)
	if opts.HubbleLeases {
		c.set.addCalls(ties, flows)
	}
	for i := range flows {
		c.captureSum += xxhash.Sum64(c.bytesOf(flows[i : i+1]))
	}
	if c.rotations != nil {
		slices.SortStableFunc(flows, func(a, b wire.Flow) int { return cmp.Compare(c.rotations[a.Time], c.rotations[b.Time]) })
	}
	c.addFlows(opts.scope(), flows)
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
