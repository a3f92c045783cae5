package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// ErrCompacted means that an entry is no longer kept.
var ErrCompacted = errors.New("entry is no longer kept")

// MaxEntryBytes bounds a proposal, so that it fits a frame with room to spare.
const MaxEntryBytes = 48 << 20

// placeholder stands in for a payload that is only on disk. Raft looks at nothing but a
// payload's length, so it never waits for a read; whoever sends or applies the entry
// loads it on another executor. Nothing touches these bytes, so they take no memory.
var placeholder [MaxEntryBytes]byte

// IsPlaceholder reports whether an entry's payload has yet to be loaded.
func IsPlaceholder(e *pb.Entry) bool { return len(e.Data) > 0 && &e.Data[0] == &placeholder[0] }

// A Position names an entry. Positions order logs as Raft's elections do.
type Position struct{ Term, Index uint64 }

// Compare orders positions.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Less reports whether p comes before other.
func (p Position) Less(other Position) bool { return p.Compare(other) < 0 }

// A slot locates an entry. Its segment is zero until the entry is durable.
type slot struct {
	term uint64
	at   wal.Location
	typ  pb.EntryType
}

// A Log indexes one group's entries in the shared log, and caches the newest.
// Only the loop's executor changes it, so that executor reads without the lock.
type Log struct {
	wal *wal.Log

	mu         sync.RWMutex
	Base       Position    // The entry before the first.
	slots      []slot      // From base.Index+1.
	cache      []*pb.Entry // The last len(cache) entries, and all that are not yet durable.
	cacheBytes int
}

// Last returns where the log ends.
func (l *Log) Last() Position {
	if len(l.slots) == 0 {
		return l.Base
	}
	return Position{l.slots[len(l.slots)-1].term, l.Base.Index + uint64(len(l.slots))}
}

// slot returns nil if the log has no such entry.
func (l *Log) slot(index uint64) *slot {
	if index <= l.Base.Index || index > l.Last().Index {
		return nil
	}
	return &l.slots[index-l.Base.Index-1]
}

func (l *Log) cached(index uint64) *pb.Entry {
	if back := l.Last().Index - index; back < uint64(len(l.cache)) {
		return l.cache[len(l.cache)-1-int(back)]
	}
	return nil
}

// Append adds entries, in place of any from the first one's index on.
func (l *Log) Append(entries []*pb.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	overwritten := int(l.Last().Index + 1 - entries[0].GetIndex())
	l.slots = l.slots[:len(l.slots)-overwritten]
	l.uncache(max(0, len(l.cache)-overwritten), len(l.cache))
	for _, e := range entries {
		l.slots = append(l.slots, slot{term: e.GetTerm(), typ: e.GetType()})
		l.cache = append(l.cache, e)
		l.cacheBytes += cacheCost(e)
	}
}

// cacheCost counts an entry's own structures too, so that tiny ones are bounded.
func cacheCost(e *pb.Entry) int { return len(e.Data) + 256 }

// uncache drops a run at either end of the cache.
func (l *Log) uncache(from, to int) {
	for _, e := range l.cache[from:to] {
		l.cacheBytes -= cacheCost(e)
	}
	clear(l.cache[from:to])
	if from == 0 {
		l.cache = l.cache[to:]
	} else {
		l.cache = l.cache[:from]
	}
}

// Locate notes where entries were written, unless they have been overwritten since.
func (l *Log) Locate(entries []*pb.Entry, at []wal.Location) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, e := range entries {
		if s := l.slot(e.GetIndex()); s != nil && s.term == e.GetTerm() {
			s.at = at[i]
		}
	}
}

// Evict forgets the oldest durable payloads until at most limit bytes are cached.
func (l *Log) Evict(limit int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.cacheBytes > limit && l.slot(l.cache[0].GetIndex()).at.Segment != 0 {
		l.uncache(0, 1)
	}
}

// EvictThrough forgets the payloads up to a durable entry.
func (l *Log) EvictThrough(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.uncache(0, max(0, len(l.cache)-int(l.Last().Index-index)))
}

// Compact forgets the entries up to and including index.
func (l *Log) Compact(index uint64) {
	s := l.slot(index)
	if s == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Base, l.slots = Position{s.term, index}, l.slots[index-l.Base.Index:]
	l.uncache(0, max(0, len(l.cache)-len(l.slots)))
}

// Reset empties the log, which then goes on from base.
func (l *Log) Reset(base Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Base, l.slots, l.cache, l.cacheBytes = base, nil, nil, 0
}

// Segment returns where the entries from index on start, or head if none is on disk.
func (l *Log) Segment(index uint64, head wal.Segment) wal.Segment {
	if s := l.slot(max(index, l.Base.Index+1)); s != nil && s.at.Segment != 0 {
		return s.at.Segment
	}
	return head
}

// LastBefore returns the index of the last entry that lies before a segment.
func (l *Log) LastBefore(segment wal.Segment) uint64 {
	n, _ := slices.BinarySearchFunc(l.slots, segment, func(s slot, segment wal.Segment) int {
		if s.at.Segment != 0 && s.at.Segment < segment {
			return -1
		}
		return 1
	})
	return l.Base.Index + uint64(n)
}

// Read returns an entry with a copy of its payload, from any executor. It may wait for the disk.
func (l *Log) Read(index uint64, buf []byte) (*pb.Entry, error) {
	l.mu.RLock()
	var s slot
	if p := l.slot(index); p != nil {
		s = *p
	}
	e, first := l.cached(index), l.Base.Index+1
	if e != nil {
		e = NewEntry(Position{s.term, index}, s.typ, append(buf[:0], e.Data...))
	}
	l.mu.RUnlock()
	switch {
	case e != nil:
		return e, nil
	case index < first:
		return nil, ErrCompacted
	case s.term == 0:
		return nil, fmt.Errorf("entry %d is %w", index, errBeyondLog)
	case s.at.Size == 0:
		return NewEntry(Position{s.term, index}, s.typ, nil), nil
	}
	data, err := l.wal.Read(s.at, buf)
	if errors.Is(err, wal.ErrDeleted) {
		return nil, ErrCompacted
	} else if err != nil {
		return nil, fmt.Errorf("read entry %d: %w", index, err)
	}
	return NewEntry(Position{s.term, index}, s.typ, data), nil
}

var errBeyondLog = errors.New("beyond the end of the log")

// Load returns e with its payload. It gives ErrCompacted if e has left the log.
func (l *Log) Load(e *pb.Entry) (*pb.Entry, error) {
	if !IsPlaceholder(e) {
		return e, nil
	}
	full, err := l.Read(e.GetIndex(), nil)
	if errors.Is(err, errBeyondLog) || (err == nil && full.GetTerm() != e.GetTerm()) {
		return nil, ErrCompacted
	}
	return full, err
}

// Prefetch returns the entries with as many of their payloads as a few large reads bring.
// One read for each would take minutes to catch a copy up from thousands of small entries.
func (l *Log) Prefetch(entries []*pb.Entry) []*pb.Entry {
	var places []int
	var at []wal.Location
	l.mu.RLock()
	for i, e := range entries {
		s := l.slot(e.GetIndex())
		if IsPlaceholder(e) && s != nil && s.term == e.GetTerm() && s.at.Size > 0 && l.cached(e.GetIndex()) == nil {
			places, at = append(places, i), append(at, s.at)
		}
	}
	l.mu.RUnlock()
	entries = slices.Clone(entries)
	for k, payload := range l.wal.ReadRuns(at) {
		if e := entries[places[k]]; payload != nil {
			entries[places[k]] = NewEntry(Position{e.GetTerm(), e.GetIndex()}, e.GetType(), payload)
		}
	}
	return entries
}

// Entries implements raft.Storage.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= l.Base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > l.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	const envelopeBytes = 32 // More than Raft counts for an entry beside its payload.
	var entries []*pb.Entry
	for size := uint64(0); lo < hi; lo++ {
		e := l.cached(lo)
		if e == nil {
			s := l.slot(lo)
			e = NewEntry(Position{s.term, lo}, s.typ, placeholder[:s.at.Size])
		}
		if size += uint64(len(e.Data)) + envelopeBytes; size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.Base.Index:
		return 0, raft.ErrCompacted
	case index == l.Base.Index:
		return l.Base.Term, nil
	case index > l.Last().Index:
		return 0, raft.ErrUnavailable
	}
	return l.slot(index).term, nil
}

// Position returns where an entry from the base to the last stands.
func (l *Log) Position(index uint64) Position {
	term, err := l.Term(index)
	if err != nil {
		panic(fmt.Sprintf("BUG: entry %d is outside the log (%d, %d]", index, l.Base.Index, l.Last().Index))
	}
	return Position{term, index}
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.Last().Index, nil }

// FirstIndex implements raft.Storage, and is safe from any executor.
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.Base.Index + 1, nil
}

// Empty reports whether the log holds no entries after its base.
func (l *Log) Empty() bool { return len(l.slots) == 0 }

// Location returns where an entry is on disk, or zero.
func (l *Log) Location(index uint64) wal.Location {
	if s := l.slot(index); s != nil {
		return s.at
	}
	return wal.Location{}
}

// NewEntry makes an entry.
func NewEntry(at Position, typ pb.EntryType, data []byte) *pb.Entry {
	return &pb.Entry{Term: &at.Term, Index: &at.Index, Type: &typ, Data: data}
}

// IsDamage tells lost data from troubles, such as too many open files, that may strike
// every node at once and must never cost a store.
func IsDamage(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, platform.ErrDamaged) || errors.Is(err, fs.ErrNotExist)
}
