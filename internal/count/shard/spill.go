package shard

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

const (
	// spillBlockRows sizes the pieces that a spilled segment is read in: about 300 bytes, for
	// an index of 1.6% of the memory that spilling frees. A look-back reads one in each window.
	spillBlockRows = 64
	// spillBatch is how many blocks are read or written at once.
	spillBatch = 256
)

// errSpill marks a spilled segment that can't be read back. The node then stops, and a
// restart rebuilds the segment from the snapshot and the log.
var errSpill = errors.New("a window that was moved to disk can't be read back")

// A spill is a segment's counts in a scratch file. The file is never synced and never
// outlives the process: its index and checksums are here, and snapshots copy its rows.
type spill struct {
	dir      *spillDir
	name     string
	file     platform.File // Nil unless it is kept open.
	blocks   []spillBlock
	proxied  spillBlock
	versions atomic.Int32 // The versions of its segment that are in use.
}

// A spillDir is where a state's spills go. Opening a file costs several times as much as
// reading a callee's rows, and a look-back reads hundreds, so it keeps them open while it may.
type spillDir struct {
	fs      platform.FS
	prefix  string
	open    atomic.Int64
	maxOpen int64
}

type spillBlock struct {
	first     hop.Key
	offset    int64
	size, sum uint32
}

// writeSpill writes all of a segment's counts, and holds only a batch of them at a time.
func writeSpill(dir *spillDir, p *segment) (*spill, error) {
	proxied, err := p.appendProxied(nil)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s-%d", dir.prefix, p.stamp)
	file, err := dir.fs.Create(name)
	if err != nil {
		return nil, err
	}
	w := spillWriter{spill: &spill{dir: dir, name: name}, out: file}
	w.versions.Store(1)
	err = p.visit([]collapse.KeyRange{collapse.AllKeys}, w.add)
	w.endBlock()
	w.proxied = w.encode(proxied)
	w.flush()
	if dir.open.Add(1) <= dir.maxOpen {
		w.file = file
	} else {
		dir.open.Add(-1)
		err = errors.Join(err, file.Close())
	}
	if err = errors.Join(err, w.err); err != nil {
		w.release()
		return nil, err
	}
	return w.spill, nil
}

type spillWriter struct {
	*spill
	out     io.WriterAt
	rows    []hop.Row // Of the next block.
	data    []byte
	written int64
	err     error
}

func (w *spillWriter) add(rows collapse.Hops) {
	for rows.Len() > 0 {
		n := min(rows.Len(), spillBlockRows-len(w.rows))
		w.rows, rows = rows.Slice(0, n).AppendRows(w.rows), rows.Slice(n, rows.Len())
		if len(w.rows) == spillBlockRows {
			w.endBlock()
		}
	}
}

func (w *spillWriter) endBlock() {
	if len(w.rows) == 0 {
		return
	}
	b := w.encode(w.rows)
	b.first, w.rows = w.rows[0].Key, w.rows[:0]
	if w.blocks = append(w.blocks, b); len(w.blocks)%spillBatch == 0 {
		w.flush()
	}
}

func (w *spillWriter) encode(rows []hop.Row) spillBlock {
	start := len(w.data)
	w.data = hop.AppendRows(w.data, rows)
	return spillBlock{offset: w.written + int64(start), size: uint32(len(w.data) - start), sum: platform.Checksum(0, w.data[start:])}
}

func (w *spillWriter) flush() {
	if w.err == nil {
		_, w.err = w.out.WriteAt(w.data, w.written)
	}
	w.data, w.written = w.data[:0], w.written+int64(len(w.data))
}

// release deletes the file once no version needs it. If it can't, the next start will.
func (s *spill) release() {
	if s.versions.Add(-1) > 0 {
		return
	}
	if s.file != nil {
		_ = s.file.Close()
		s.dir.open.Add(-1)
	}
	_ = s.dir.fs.Remove(s.name)
}

// open returns the file, which must be passed to done.
func (s *spill) open() (platform.File, error) {
	if s.file != nil {
		return s.file, nil
	}
	return s.dir.fs.Open(s.name)
}

func (s *spill) done(file platform.File) {
	if s.file == nil {
		_ = file.Close()
	}
}

// A spillReader is the memory that spills are read in.
type spillReader struct {
	data []byte
	rows []hop.Row
	hops collapse.Hops
}

var spillReaders = sync.Pool{New: func() any { return new(spillReader) }}

// visit cuts the rising ranges into pieces, and passes on each with its rows. Those are good
// until use returns.
func (s *spill) visit(ranges []collapse.KeyRange, use func(collapse.KeyRange, collapse.Hops)) error {
	file, err := s.open()
	if err != nil {
		return s.failed(err)
	}
	defer s.done(file)
	r := spillReaders.Get().(*spillReader)
	defer spillReaders.Put(r)
	// holding returns the place of the block that a key belongs in.
	holding := func(k hop.Key) int {
		return max(0, sort.Search(len(s.blocks), func(i int) bool { return s.blocks[i].first > k })-1)
	}
	for _, keys := range ranges {
		for at, end := holding(keys.First), min(len(s.blocks), holding(keys.Last)+1); ; {
			batch, piece := s.blocks[at:min(end, at+spillBatch)], keys
			if at += len(batch); at < end {
				piece.Last, keys.First = s.blocks[at].first-1, s.blocks[at].first
			}
			if err := r.read(file, batch); err != nil {
				return s.failed(err)
			}
			if use(piece, r.hops.In(piece)); at == end {
				break
			}
		}
	}
	return nil
}

func (s *spill) readProxied() (collapse.Hops, error) {
	var r spillReader
	file, err := s.open()
	if err == nil {
		defer s.done(file)
		err = r.read(file, []spillBlock{s.proxied})
	}
	if err != nil {
		return collapse.Hops{}, s.failed(err)
	}
	return r.hops, nil
}

// read leaves the rows of adjacent blocks in r.hops.
func (r *spillReader) read(file io.ReaderAt, blocks []spillBlock) error {
	r.hops = r.hops.Slice(0, 0)
	if len(blocks) == 0 {
		return nil
	}
	last := blocks[len(blocks)-1]
	size := int(last.offset-blocks[0].offset) + int(last.size)
	r.data = slices.Grow(r.data[:0], size)[:size]
	if n, err := file.ReadAt(r.data, blocks[0].offset); n < size && errors.Is(err, io.EOF) {
		return platform.ErrDamaged
	} else if n < size {
		return err
	}
	for _, b := range blocks {
		data := packed.Reader{Rest: r.data[b.offset-blocks[0].offset:][:b.size]}
		if platform.Checksum(0, data.Rest) != b.sum {
			return platform.ErrDamaged
		}
		if r.rows = hop.ReadRows(&data, r.rows[:0]); !data.Done() {
			return hop.ErrMalformed
		}
		r.hops = r.hops.Append(r.rows)
	}
	return nil
}

func (s *spill) failed(cause error) error { return fmt.Errorf("%w: %s: %w", errSpill, s.name, cause) }
