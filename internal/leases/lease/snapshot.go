package lease

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// snapshotVersion is the format of the table's part of a snapshot. Version 1 does not
// state its own, and is version 2 without the fields that it lacks.
const snapshotVersion = 2

// snapshotHeader is all of a snapshot but the acquires and releases, which follow it.
type snapshotHeader struct {
	Version int
	// Names are those of the services. Each list starts at id 1.
	Names, Networks, Sources    []string
	Widths                      widths
	Readiness                   []statement
	Roles                       []roleTimes
	Routes                      []routeRecord
	Horizon, Expired, Forgotten hop.Time
	Cuts                        uint64
	Segments                    []segmentInfo
	Events                      uint32
}

// Snapshot returns a function that writes the table as it is now, and the archive
// files that belong with it. It copies no events, and write may run anywhere, later.
func (t *Table) Snapshot() (write func(io.Writer) error, files []string) {
	s := t.store
	header := snapshotHeader{
		Version: snapshotVersion, Names: t.services.list[1:], Networks: t.networks.list[1:], Sources: t.sources.list[1:],
		Widths: t.widths, Roles: slices.Clone(t.roles[1:]), Routes: t.routes.records, Readiness: t.readiness.all,
		Horizon: t.horizon, Expired: t.expired, Forgotten: t.forgotten, Cuts: t.cuts, Events: uint32(len(s.events)),
	}
	for _, segment := range t.segments {
		header.Segments = append(header.Segments, segment.segmentInfo)
		if segment.Packed == nil {
			files = append(files, segment.name())
		}
	}
	return func(w io.Writer) error {
		out := bufio.NewWriterSize(w, blockBytes) // It keeps its first error for Flush.
		_ = WriteSection(out, header)
		previous, buf := Position(0), make([]byte, 0, binary.MaxVarintLen64+maxRecordBytes)
		for i := range s.events {
			e := &s.events[i]
			r := s.record(ref(i + 1))
			_, _ = out.Write(r.append(binary.AppendUvarint(buf, uint64(e.at-previous))))
			previous = e.at
		}
		return out.Flush()
	}, files
}

// Restore replaces the table with what Snapshot wrote. On error it changes nothing.
func (t *Table) Restore(r io.Reader) error {
	in := bufio.NewReaderSize(r, blockBytes)
	var header snapshotHeader
	if err := ReadSection(in, &header); err != nil {
		return fmt.Errorf("lease snapshot: %w", err)
	}
	next, err := header.contents()
	if err == nil {
		next.store, err = readStore(in, int(header.Events), &next.dictionary)
	}
	if err != nil {
		return fmt.Errorf("lease snapshot: %w", err)
	}
	for i, followed := range next.store.followed() {
		if e := &next.store.events[i]; !followed && e.previous != 0 {
			next.findConflicts(e.addr, next.horizon)
		}
	}
	t.mu.Lock()
	t.contents = next
	t.mu.Unlock()
	return nil
}

func (h *snapshotHeader) contents() (contents, error) {
	c := contents{
		widths: h.Widths, routes: newRouteTable(h.Routes...), readiness: newReadinessTable(h.Readiness),
		conflicts: map[address.Address][]conflictSpan{},
		horizon:   h.Horizon, expired: h.Expired, forgotten: h.Forgotten, cuts: h.Cuts,
	}
	if h.Version > snapshotVersion {
		return c, fmt.Errorf("it has format version %d, and this release reads up to version %d", h.Version, snapshotVersion)
	}
	var sound bool
	c.dictionary, sound = newDictionary(h.Names, h.Roles, h.Networks, h.Sources)
	if !sound || !slices.IsSortedFunc(h.Widths, width.compare) {
		return c, errors.New("its names, roles and ranges do not fit together")
	}
	for i, s := range h.Segments {
		if s.First == 0 || s.Last < s.First || s.Last-s.First >= largestFile || i > 0 && s.First != h.Segments[i-1].Last+1 {
			return c, fmt.Errorf("archive file %s is out of place", s.name())
		}
		c.segments = append(c.segments, &segment{segmentInfo: s})
	}
	return c, nil
}

func readStore(in *bufio.Reader, events int, known *dictionary) (store, error) {
	s, at := newStore(), Position(0)
	for i := range events {
		delta, err := binary.ReadUvarint(in)
		if err != nil {
			return s, fmt.Errorf("event %d of %d: %w", i, events, err)
		}
		data, _ := in.Peek(maxRecordBytes) // If it is too short, parsing fails.
		r, rest, err := parseRecord(data)
		if err != nil || !known.knows(&r) {
			return s, fmt.Errorf("event %d of %d: %w", i, events, errBadRecord)
		}
		room := 1
		if i == cap(s.events) {
			// The count is trusted only as far as the data has borne it out.
			room = min(events-i, 8*i+1024)
		}
		s.reserve(room, r.textBytes())
		at += Position(delta)
		s.add(&r, at)
		_, _ = in.Discard(len(data) - len(rest))
	}
	s.completeHistories()
	return s, nil
}

// WriteSection writes v behind its length, so that more may follow in one stream.
func WriteSection(w io.Writer, v any) error {
	data := codec.Append(make([]byte, 8), v)
	binary.LittleEndian.PutUint64(data, uint64(len(data)-8))
	_, err := w.Write(data)
	return err
}

// ReadSection fills v from what WriteSection wrote, and reads no further.
func ReadSection(r io.Reader, v any) error {
	var size int64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return err
	}
	var data bytes.Buffer
	if _, err := io.CopyN(&data, r, size); err != nil {
		return err
	}
	return codec.Decode(data.Bytes(), v)
}
