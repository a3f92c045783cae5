package lease

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// snapshotVersion is the format of the table's part of a snapshot. Version 1 does not
// state its own.
const snapshotVersion = 5

// unpartitionedVersion is that of release 0.6.0, which a table keeps until it has met later rules.
const unpartitionedVersion = 4

// snapshotHeader is all of a snapshot but the services' names and then the acquires and
// releases, which follow it.
type snapshotHeader struct {
	Version int
	// Names and Roles are those of the services from id 1 on, in version 1 only.
	Names []string    `cbor:",omitempty"`
	Roles []roleTimes `cbor:",omitempty"`
	// Services is how many ids follow, from 1 on. Archived is what packHours made of theirs.
	Services    uint32
	Archived    []byte
	Freed       []hop.ServiceID
	Epoch       hop.Epoch
	EpochSince  hop.Time
	Unsurveyed  bool
	Reclaimed   hour
	Middleboxes map[hop.ServiceID]roleTimes

	Sources         []namedSource
	LastSource      sourceID
	ArchivedSources map[sourceID]hour
	// Networks starts at id 1.
	Networks                    []string
	ArchivedNetworks            map[address.Network]hour
	Widths                      widths
	Copied                      copied `cbor:",omitzero"`
	Readiness                   []statement
	Routes                      []routeRecord
	RouteClaims                 []routeClaim      `cbor:",omitempty"`
	Partitions                  []partitionInfo   `cbor:",omitempty"`
	Tombstones                  []tombstone       `cbor:",omitempty"` // In version 4 only.
	Cutting                     cutting           `cbor:",omitzero"`
	Scopes                      map[string][]byte `cbor:",omitempty"`
	Lags                        []Lag             `cbor:",omitempty"`
	DoubtedBefore               hop.Time          `cbor:",omitempty"`
	ArchivedRoles               archivedRoles     `cbor:",omitempty"`
	RebuiltRoles                rebuiltRoles      `cbor:",omitzero"`
	Horizon, Expired, Forgotten hop.Time
	FirstHorizon, UnsureFrom    hop.Time
	Cuts                        uint64
	Segments                    []segmentInfo
	Events                      uint32
}

// partitionInfo is what a snapshot says of a store, before its events.
type partitionInfo struct {
	_          struct{} `cbor:",toarray"`
	First      address.Address
	Events     uint32
	CutAt      uint64
	Tombstones []tombstone
}

// Snapshot returns a function that writes the table as it is now, and the archive
// files that belong with it. It copies no events or names, and write may run anywhere, later.
func (t *Table) Snapshot() (write func(io.Writer) error, files []string) {
	stores, names := t.store.freeze(), &t.services
	header := snapshotHeader{
		Version: snapshotVersion, Services: uint32(len(names.archived) - 1), Archived: packHours(names.archived), Freed: names.freed,
		Epoch: names.epoch, EpochSince: names.since, Unsurveyed: t.unsurveyed, Reclaimed: t.reclaimed, Middleboxes: maps.Clone(t.middleboxes),
		Sources: t.sources.list, LastSource: t.sources.last, ArchivedSources: maps.Clone(t.sources.archived),
		Networks: t.networks.list[1:], ArchivedNetworks: maps.Clone(t.networks.archived),
		Widths: t.widths, Copied: t.copied, Routes: t.routes.records, RouteClaims: t.routes.claims, Readiness: t.readiness.all,
		Horizon: t.horizon, Expired: t.expired, Forgotten: t.forgotten, FirstHorizon: t.firstHorizon, Cuts: t.cuts, Events: uint32(t.store.events),
		Cutting: t.cutting, Lags: t.doubts.Sources(), DoubtedBefore: t.doubtedBefore, ArchivedRoles: t.archivedRoles, UnsureFrom: t.unsureFrom, RebuiltRoles: t.rebuilt.clone(),
	}
	for _, s := range stores {
		header.Partitions = append(header.Partitions, partitionInfo{First: s.first, Events: uint32(len(s.events)), CutAt: s.cutAt, Tombstones: s.tombstones})
	}
	if t.BeforeTurns {
		if len(stores) != 1 || t.IsCutting() {
			panic("BUG: a table that has not met turns has partitions, or a cut under way")
		}
		header.Version, header.Partitions, header.Tombstones = unpartitionedVersion, nil, stores[0].tombstones
	}
	scopes := maps.Clone(t.scopes)
	pages := make([]*NamePage, header.Services/PageNames+1)
	for i := range pages {
		pages[i] = names.Page(i)
	}
	for _, segment := range t.segments {
		header.Segments = append(header.Segments, segment.segmentInfo)
		if segment.Packed == nil {
			files = append(files, segment.name())
		}
	}
	return func(w io.Writer) error {
		out := bufio.NewWriterSize(w, blockBytes) // It keeps its first error for Flush.
		header := header
		header.Scopes = map[string][]byte{}
		for source, s := range scopes {
			header.Scopes[source] = s.pack()
		}
		_ = WriteSection(out, header)
		buf := make([]byte, 0, binary.MaxVarintLen64+maxRecordBytes)
		for id := 1; id <= int(header.Services); id++ {
			page, k := pages[id/PageNames], id%PageNames
			_, _ = out.Write(append(binary.AppendUvarint(buf, uint64(len(page.Name(k))<<1|int(bit(page.Leased(k))))), page.Name(k)...))
		}
		for s, i := range stores.refs {
			step := s.event(i).at
			if i > 1 {
				step -= s.event(i - 1).at
			}
			_, _ = out.Write(new(s.record(i)).append(binary.AppendUvarint(buf, uint64(step))))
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
	next, err := header.contents(in)
	if next.unsureFrom = header.UnsureFrom; header.Version < 4 {
		next.unsureFrom = hop.Forever
	}
	if err == nil {
		err = header.readPartitions(in, &next)
	}
	if err != nil {
		return fmt.Errorf("lease snapshot: %w", err)
	}
	for _, s := range next.store.list {
		next.listedAfter = max(next.listedAfter, s.changedAt())
		for i, followed := range s.followed() {
			if e := &s.events[i]; !followed && e.previous != 0 {
				next.findConflicts(e.addr, next.horizonOf(e.addr))
			}
		}
	}
	t.Abandon()
	t.BeforeTurns = header.Version <= unpartitionedVersion
	next.restores = t.restores + 1
	t.mu.Lock()
	t.replace(next)
	t.mu.Unlock()
	return nil
}

func (h *snapshotHeader) contents(in *bufio.Reader) (contents, error) {
	c := contents{
		widths: h.Widths, copied: h.Copied, routes: newRouteTable(h.Routes, h.RouteClaims), readiness: newReadinessTable(h.Readiness),
		conflicts: map[address.Address][]conflictSpan{},
		horizon:   h.Horizon, expired: h.Expired, forgotten: h.Forgotten, firstHorizon: h.FirstHorizon,
		cuts: h.Cuts, cutting: h.Cutting, unsurveyed: h.Unsurveyed, reclaimed: h.Reclaimed, scopes: map[string]*scope{}, doubtedBefore: h.DoubtedBefore, archivedRoles: h.ArchivedRoles,
		rebuilt: h.RebuiltRoles,
	}
	if h.Version > snapshotVersion {
		return c, fmt.Errorf("it has format version %d, and this release reads up to version %d", h.Version, snapshotVersion)
	}
	for source, data := range h.Scopes {
		s, err := unpackScope(data)
		if err != nil {
			return c, fmt.Errorf("source %q: %w", source, err)
		}
		c.scopes[source] = s
	}
	c.doubts = c.newDoubts(h.Lags)
	c.judged = c.doubts
	var sound bool
	c.networks, sound = newNetworks(h.Networks, h.ArchivedNetworks)
	if !sound || len(h.Roles) != len(h.Names) || !slices.IsSortedFunc(h.Widths, width.compare) {
		return c, errors.New("its names, roles and ranges do not fit together")
	}
	c.sources, c.middleboxes = newSources(h.Sources, h.LastSource, h.ArchivedSources), map[hop.ServiceID]roleTimes{}
	maps.Copy(c.middleboxes, h.Middleboxes)
	for i, since := range h.Roles {
		if since[hop.Plain] = hop.Forever; since != neverLeased {
			c.middleboxes[hop.ServiceID(i+1)] = since
		}
	}
	if err := h.readServices(in, &c.services); err != nil {
		return c, fmt.Errorf("names: %w", err)
	}
	for i, s := range h.Segments {
		if s.First == 0 || s.Last < s.First || s.Last-s.First >= largestFile || i > 0 && s.First != h.Segments[i-1].Last+1 {
			return c, fmt.Errorf("archive file %s is out of place", s.name())
		}
		c.segments = append(c.segments, &segment{segmentInfo: s})
	}
	if last := len(c.segments) - 1; h.Cutting.Packed > 0 && (last < 0 || c.segments[last].Packed == nil) {
		return c, errors.New("its cut has no records")
	}
	return c, nil
}

func (h *snapshotHeader) readServices(in *bufio.Reader, s *services) error {
	count := max(int(h.Services), len(h.Names))
	if count >= hop.MaxServices {
		return errors.New("there are too many")
	}
	*s = newServices(h.Epoch, h.EpochSince)
	page := make([]naming, 0, PageNames)
	for id := 1; id <= count; id++ {
		n, err := h.readName(in, id)
		if err != nil {
			return err
		}
		if page = append(page, n); id == count || (id+1)%PageNames == 0 {
			s.change(page)
			page = page[:0]
		}
	}
	s.archived, s.freed = make([]hour, count+1), h.Freed
	err := raiseHours(s.archived, h.Archived)
	s.listFree()
	s.reserve(1)
	return err
}

func (h *snapshotHeader) readName(in *bufio.Reader, id int) (naming, error) {
	if id <= len(h.Names) {
		return naming{hop.ServiceID(id), h.Names[id-1], h.Roles[id-1] != neverLeased}, nil
	}
	head, err := binary.ReadUvarint(in)
	if err != nil {
		return naming{}, err
	}
	text, err := in.Peek(int(min(head>>1, blockBytes+1)))
	n := naming{hop.ServiceID(id), string(text), head&1 == 1}
	_, _ = in.Discard(len(text))
	return n, err
}

// readPartitions takes the events of releases up to 0.6.0 as one.
func (h *snapshotHeader) readPartitions(in *bufio.Reader, c *contents) error {
	if len(h.Partitions) == 0 {
		h.Partitions = []partitionInfo{{Events: h.Events, CutAt: h.Cuts, Tombstones: h.Tombstones}}
	}
	var list []*store
	for _, p := range h.Partitions {
		s, err := readStore(in, p, &c.dictionary)
		if err != nil {
			return err
		}
		list, c.moves = append(list, s), max(c.moves, p.CutAt)
	}
	c.store = newPartitions(list)
	for i, s := range list {
		misplaced := func(e event) bool {
			return e.addr.Compare(s.first) < 0 || i+1 < len(list) && e.addr.Compare(list[i+1].first) >= 0
		}
		if i == 0 && s.first != (address.Address{}) || i > 0 && list[i-1].first.Compare(s.first) >= 0 || slices.ContainsFunc(s.events, misplaced) {
			return fmt.Errorf("partition %d is out of place", i)
		}
	}
	return nil
}

func readStore(in *bufio.Reader, p partitionInfo, known *dictionary) (*store, error) {
	s, at, events := newStore(p.First, p.CutAt, 0), Position(0), int(p.Events)
	s.tombstones = p.Tombstones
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
		s.reserve(room)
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
