package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// spillBlockRows sizes the pieces that a spilled pile is read in: about 2 KB, for
// an index of 0.3% of the memory that spilling frees.
const spillBlockRows = 512

// errSpill marks a spilled pile that can't be read back. The node then stops, and a
// restart rebuilds the pile from the snapshot and the log.
var errSpill = errors.New("a window that was moved to disk can't be read back")

// A spill is a pile's counts in a scratch file. The file is never synced and never
// outlives the process: its index and checksums are here, and snapshots copy its rows.
type spill struct {
	fs       platform.FS
	name     string
	blocks   []spillBlock
	proxied  spillBlock
	versions atomic.Int32 // The versions of its pile that are in use.
}

type spillBlock struct {
	keys      collapse.KeyRange
	offset    int64
	size, sum uint32
}

func writeSpill(fs platform.FS, name string, c counts) (*spill, error) {
	s := &spill{fs: fs, name: name}
	s.versions.Store(1)
	var data []byte
	add := func(rows []hop.Row, keys collapse.KeyRange) spillBlock {
		start := len(data)
		data = hop.AppendRows(data, rows)
		return spillBlock{keys, int64(start), uint32(len(data) - start), platform.Checksum(0, data[start:])}
	}
	for rows := range slices.Chunk(c.rows, spillBlockRows) {
		s.blocks = append(s.blocks, add(rows, collapse.KeyRange{First: rows[0].Key, Last: rows[len(rows)-1].Key}))
	}
	s.proxied = add(c.proxied, collapse.AllKeys)

	file, err := fs.Create(name)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(data, 0)
	if err = errors.Join(err, file.Close()); err != nil {
		s.release()
		return nil, err
	}
	return s, nil
}

// release deletes the file once no version needs it. If it can't, the next start will.
func (s *spill) release() {
	if s.versions.Add(-1) == 0 {
		_ = s.fs.Remove(s.name)
	}
}

// read returns the rows of every block that overlaps one of the rising ranges.
func (s *spill) read(ranges []collapse.KeyRange) (collapse.Hops, error) {
	var wanted []spillBlock
	for _, b := range s.blocks {
		for len(ranges) > 0 && ranges[0].Last < b.keys.First {
			ranges = ranges[1:]
		}
		if len(ranges) > 0 && ranges[0].First <= b.keys.Last {
			wanted = append(wanted, b)
		}
	}
	return s.readBlocks(wanted)
}

func (s *spill) readBlocks(blocks []spillBlock) (collapse.Hops, error) {
	file, err := s.fs.Open(s.name)
	if err != nil {
		return collapse.Hops{}, s.failed(err)
	}
	defer file.Close()
	rows := make([]hop.Row, 0, len(blocks)*spillBlockRows)
	var data []byte
	for _, b := range blocks {
		data = slices.Grow(data[:0], int(b.size))[:b.size]
		if n, err := file.ReadAt(data, b.offset); n < len(data) {
			return collapse.Hops{}, s.failed(err)
		}
		if platform.Checksum(0, data) != b.sum {
			return collapse.Hops{}, s.failed(platform.ErrDamaged)
		}
		r := packed.Reader{Rest: data}
		rows = hop.ReadRows(&r, rows)
		if !r.Done() {
			return collapse.Hops{}, s.failed(hop.ErrMalformed)
		}
	}
	return collapse.HopsOf(rows), nil
}

func (s *spill) failed(cause error) error { return fmt.Errorf("%w: %s: %w", errSpill, s.name, cause) }
