package shard

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/history"
)

// snapshotVersion 1 has rows in their old form, and up to 2 there are only flows. Up to 3 all are on the main shelf.
const snapshotVersion = 4

// A snapshot is a header and then a frame for each segment, class by class: live flows, late flows, and the uncounted.
type snapshotHeader struct {
	Version           int
	Shard, Shards     int
	Logs              []progress
	Catalog           history.Catalog
	Live, Late        int
	Unfinished        piece.Joiner  `cbor:",omitempty"`
	Uncounted         []classFrames `cbor:",omitempty"`
	UncountedBefore   hop.Window    `cbor:",omitempty"`
	LoggedBefore      hop.Window    `cbor:",omitempty"`
	InterruptedBefore hop.Window    `cbor:",omitempty"`
}

// classFrames says how many frames of a class follow.
type classFrames struct {
	Class  class
	Frames int
}

// Snapshot pins the segments, so it copies nothing.
func (m *Machine) Snapshot() replica.Snapshot {
	s := m.state.Load()
	s.mu.Lock()
	header := m.headerLocked(s)
	header.Logs, header.Unfinished = slices.Clone(s.logs), s.unfinished.Clone()
	pinned := s.pinLocked(allWindows)
	s.mu.Unlock()

	written := false
	snapshot := replica.Snapshot{Write: func(w io.Writer) error {
		if written {
			panic("BUG: a shard's snapshot is written twice")
		}
		written = true
		defer pinned.release()
		err := writeSnapshot(w, header, pinned, allWindows)
		m.report(s, err)
		return err
	}}
	for f := range header.Catalog.All() {
		snapshot.Files = append(snapshot.Files, f.Name())
	}
	return snapshot
}

// headerLocked returns the header of a snapshot that knows no flow log.
func (m *Machine) headerLocked(s *state) snapshotHeader {
	return snapshotHeader{
		Version: snapshotVersion, Shard: m.config.Shard, Shards: m.config.Shards, Catalog: *s.catalog,
		UncountedBefore: s.uncountedBefore, LoggedBefore: s.loggedBefore, InterruptedBefore: s.interruptedBefore,
	}
}

// allWindows comes after every window.
const allWindows = hop.Window(math.MaxInt64)

// writeSnapshot writes the live windows before end, and all late ones. It counts them for the header.
func writeSnapshot(w io.Writer, header snapshotHeader, lists classes, end hop.Window) error {
	for _, list := range lists {
		frames := 0
		for _, p := range list.in(0, list.cutAt(end)) {
			if p.spillFile == nil {
				frames++
			} else if err := p.frames(0, list.cutAt(end), nil, func([]byte) error { frames++; return nil }); err != nil {
				return err
			}
		}
		switch list.class {
		case class{}:
			header.Live = frames
		case lateFlows:
			header.Late = frames
		default:
			header.Uncounted = append(header.Uncounted, classFrames{list.class, frames})
		}
	}
	if err := writeFrame(w, codec.Append(nil, header)); err != nil {
		return err
	}
	spare := frameSpace{counts: counts{rows: make([]hop.Row, 0, lists[0].longest())}}
	for _, list := range lists {
		for _, p := range list.in(0, list.cutAt(end)) {
			if err := p.frames(0, list.cutAt(end), &spare, func(frame []byte) error { return writeFrame(w, frame) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeFrame(w io.Writer, frame []byte) error {
	if _, err := w.Write(packed.Append(nil, uint64(len(frame)))); err != nil {
		return err
	}
	_, err := w.Write(frame)
	return err
}

// readFrame fills frame. It grows with what arrives, so a wrong length is harmless.
func readFrame(r *bufio.Reader, frame *bytes.Buffer) error {
	frame.Reset()
	size, err := binary.ReadUvarint(r)
	if err == nil {
		_, err = io.CopyN(frame, r, int64(size))
	}
	return err
}

// Restore replaces the state with a snapshot's. If it fails, nothing has changed.
func (m *Machine) Restore(r io.Reader) error {
	s := m.newState()
	if err := m.readSnapshot(s, bufio.NewReader(r)); err != nil {
		s.retire()
		return fmt.Errorf("restore shard %d: %w", m.config.Shard, err)
	}
	m.state.Swap(s).retire()
	m.swept, m.resealed = [3]hop.Window{}, history.File{}
	return nil
}

func readHeader(r *bufio.Reader) (header snapshotHeader, _ error) {
	var frame bytes.Buffer
	if err := readFrame(r, &frame); err != nil {
		return header, err
	}
	if err := codec.Decode(frame.Bytes(), &header); err != nil {
		return header, err
	}
	if header.Version < 1 || header.Version > snapshotVersion {
		return header, fmt.Errorf("the snapshot has format version %d, and this release reads up to version %d", header.Version, snapshotVersion)
	}
	return header, nil
}

func (m *Machine) readSnapshot(s *state, r *bufio.Reader) error {
	header, err := readHeader(r)
	if err != nil {
		return err
	}
	if header.Shard != m.config.Shard {
		return fmt.Errorf("the snapshot is of shard %d", header.Shard)
	}
	s.logs, s.unfinished, s.uncountedBefore = header.Logs, header.Unfinished, header.UncountedBefore
	s.loggedBefore, s.interruptedBefore = header.LoggedBefore, header.InterruptedBefore
	s.setCatalog(&header.Catalog)
	return header.readSegments(r, func(w hop.Window, c class, rows counts) error {
		if err := s.addLocked(w, c, false, rows); err != nil { // Nobody else has s yet.
			return err
		}
		m.packLocked(s)
		m.shrink(s)
		return nil
	})
}

// readSegments reads the frames that follow the header.
func (header *snapshotHeader) readSegments(r *bufio.Reader, add func(hop.Window, class, counts) error) error {
	var frame bytes.Buffer
	readRows := hop.ReadRows
	if header.Version == 1 {
		readRows = hop.ReadOldRows
	}
	for _, list := range append([]classFrames{{class{}, header.Live}, {lateFlows, header.Late}}, header.Uncounted...) {
		for range list.Frames {
			if err := readFrame(r, &frame); err != nil {
				return err
			}
			w, c, err := decodeSegment(frame.Bytes(), readRows)
			if err == nil && list.Class.Shelf != hop.Parked && !c.valid() { // A backup may have changes to parked rows.
				err = hop.ErrMalformed
			}
			if err == nil {
				err = add(w, list.Class, c)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c counts) valid() bool {
	invalid := func(r hop.Row) bool { return r.Flows == 0 || !r.Valid() }
	return !slices.ContainsFunc(c.rows, invalid) && !slices.ContainsFunc(c.proxied, invalid)
}

func decodeSegment(frame []byte, readRows func(*packed.Reader, []hop.Row) []hop.Row) (w hop.Window, c counts, err error) {
	r := packed.Reader{Rest: frame}
	w = hop.Window(r.Uint())
	for _, rows := range []*[]hop.Row{&c.rows, &c.proxied} {
		*rows = readRows(&r, nil)
	}
	if !r.Done() || w < 0 {
		return w, c, hop.ErrMalformed
	}
	return w, c, nil
}
