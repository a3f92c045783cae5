package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Read returns the payload at a location, in buf if that is large enough. It blocks
// the calling executor and bypasses the page cache. The error matches ErrDeleted or
// ErrCorrupt where those are the cause.
func (l *Log) Read(at Location, buf []byte) ([]byte, error) {
	data, err := l.read(at, buf)
	if err == nil {
		return data, nil
	}
	// The check comes last, since the file may be deleted or reused during the read.
	if l.lacks(at.Segment, (*freed).has) {
		return nil, ErrDeleted
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, fmt.Errorf("read %s at offset %d: %w", segmentName(l.options.Dir, at.Segment), at.Offset, err)
}

// lacks reports whether a segment is deleted, or freed as far as a test says.
func (l *Log) lacks(s Segment, test func(*freed, Segment) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return s < l.stats.First || test(&l.freed, s)
}

func (l *Log) read(at Location, buf []byte) ([]byte, error) {
	if at.Size == 0 {
		return buf[:0], nil
	}
	data, sound := buf[:0], false
	err := l.readRun([]Location{at}, func(_ int, payload []byte) { data, sound = append(data, payload...), true })
	if err == nil && !sound {
		err = ErrCorrupt
	}
	return data, err
}

const (
	// A read costs a disk about as much as runGap more bytes do. runBytes bounds its buffer.
	runGap   = 128 << 10
	runBytes = 4 << 20
)

// ReadRuns returns the payloads at some locations, none of them empty, with one read for
// each run that lies close together. A payload that can't be read is nil; Read says why.
func (l *Log) ReadRuns(at []Location) [][]byte {
	payloads := make([][]byte, len(at))
	l.readRuns(at, func(i int, payload []byte) { payloads[i] = slices.Clone(payload) })
	return payloads
}

// Check reads as ReadRuns does, and returns for each location the error that Read gives.
func (l *Log) Check(at []Location) []error {
	sound, errs := make([]bool, len(at)), make([]error, len(at))
	l.readRuns(at, func(i int, _ []byte) { sound[i] = true })
	for i := range at {
		if !sound[i] {
			_, errs[i] = l.Read(at[i], nil)
		}
	}
	return errs
}

// CheckHead reads what Open needs of a segment that is not the newest. Its errors are those of Read.
func (l *Log) CheckHead(s Segment) error {
	f := &files{fs: l.env.FS(), dir: l.options.Dir}
	size, err := f.size(segmentName(f.dir, s))
	if err == nil {
		f.push(s, size)
		_, err = f.readHead(s)
	}
	if err != nil && l.lacks(s, (*freed).gone) {
		return ErrDeleted
	}
	return err
}

func (l *Log) readRuns(at []Location, visit func(i int, payload []byte)) {
	for from, to := 0, 0; from < len(at); from = to {
		to = from + 1
		for to < len(at) && at[to].follows(at[to-1]) && at[to].end()-int64(at[from].Offset) <= runBytes {
			to++
		}
		_ = l.readRun(at[from:to], func(i int, payload []byte) { visit(from+i, payload) })
	}
}

func (at Location) end() int64 { return int64(at.Offset) + int64(at.Size) }

func (at Location) follows(last Location) bool {
	gap := int64(at.Offset) - last.end()
	return at.Segment == last.Segment && gap >= 0 && gap <= runGap
}

// readRun visits each payload of a run whose checksum holds. Visit must not keep it.
func (l *Log) readRun(run []Location, visit func(i int, payload []byte)) error {
	f, err := l.env.FS().OpenDirect(segmentName(l.options.Dir, run[0].Segment))
	if err != nil {
		return err
	}
	defer f.Close()
	start := int64(run[0].Offset - run[0].Offset%platform.BlockBytes)
	blocks := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(blocks)
	*blocks = platform.AlignedBuffer(*blocks, platform.WholeBlocks(run[len(run)-1].end()-start))
	began := l.env.Uptime()
	if _, err := f.ReadAt(*blocks, start); err != nil {
		return err
	}
	l.readTimes.note(began, l.env.Uptime(), len(*blocks))
	for i, at := range run {
		if payload := (*blocks)[int64(at.Offset)-start:][:at.Size]; platform.Checksum(0, payload) == at.Sum {
			visit(i, payload)
		}
	}
	return nil
}
