package records

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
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
	set         *Set
	file        *File
	open        []wire.Flow
	digest      hash.Hash
	scratch     []byte
	requests    map[batchName]uint64 // The checksum of each request body so far.
	connections connections
	staging     errgroup.Group
}

func newCollector(s *Set, name string) *collector {
	c := &collector{set: s, file: &File{Name: name}, digest: sha256.New(), requests: map[batchName]uint64{}}
	c.staging.SetLimit(maxParsers)
	return c
}

func (c *collector) take(p parsed) error {
	c.file.IgnoredColumns = p.ignored
	c.addFlows(p.flows)
	for _, r := range p.requests {
		sum := xxhash.Sum64(c.bytesOf(r.flows))
		switch earlier, seen := c.requests[r.name]; {
		case !seen:
			c.requests[r.name] = sum
			c.addFlows(r.flows)
		case earlier == sum:
			c.file.RepeatedRequests++
		default:
			return &LineError{r.line, fmt.Errorf("source %s, run %q and seq %d name an earlier batch with other flows", r.name.source, r.name.run, r.name.seq)}
		}
	}
	c.connections.add(p.hubble)
	c.set.addSightings(p.hubble.sightings)
	c.file.Events += len(p.events)
	return c.set.addEvents(p.events)
}

func (c *collector) addFlows(flows []wire.Flow) {
	c.file.Flows += len(flows)
	for len(flows) > 0 {
		n := min(len(flows), batchFlows-len(c.open))
		if c.open, flows = append(c.open, flows[:n]...), flows[n:]; len(c.open) == batchFlows {
			c.cut()
			c.open = make([]wire.Flow, 0, batchFlows)
		}
	}
}

// cut stages the open flows, and gives up their slice.
func (c *collector) cut() {
	flows, b := c.open, &Batch{Flows: len(c.open)}
	c.file.Batches = append(c.file.Batches, b)
	c.digest.Write(c.bytesOf(flows))
	c.staging.Go(func() error {
		encoder := encoders.Get().(*wire.Encoder)
		defer encoders.Put(encoder)
		data := encoder.Append(nil, wire.Header{}, flows)
		batch, err := wire.Parse(data)
		if err == nil {
			b.earliest, b.latest = batch.Earliest, batch.Latest
			b.extent, err = c.set.put(data, batch.Earliest)
		}
		return err
	})
}

// bytesOf returns flows in a fixed form for hashing, valid until the next call.
func (c *collector) bytesOf(flows []wire.Flow) []byte {
	le, b := binary.LittleEndian, c.scratch[:0]
	for i := range flows {
		f := &flows[i]
		b = le.AppendUint16(le.AppendUint16(le.AppendUint64(b, uint64(f.Time)), f.SrcPort), f.DstPort)
		for word := range f.Src {
			b = le.AppendUint32(le.AppendUint32(b, f.Src[word]), f.Dst[word])
		}
	}
	c.scratch = b
	return b
}

// finish waits for the staging, after adding the last flows if the file was whole.
func (c *collector) finish(whole bool) error {
	if whole {
		if c.addFlows(c.connections.flows()); len(c.open) > 0 {
			c.cut()
		}
		c.file.ID, c.file.Hubble = hex.EncodeToString(c.digest.Sum(nil)[:idBytes]), c.connections.Capture
	}
	return c.staging.Wait()
}
