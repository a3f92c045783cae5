package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path"
	"slices"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// The kinds of the test clusters mirror the product's.
const (
	kindEverywhere Kind = iota + 1
	kindKeeper          // Keeps its last entries readable.
	kindFiler           // Has files that travel with its snapshots.

	keptEntries = 30
	keptFiles   = 3
	fileEvery   = 10
)

var (
	everywhere = GroupID{Kind: kindEverywhere}
	keeper     = GroupID{Kind: kindKeeper}
	filer      = GroupID{Kind: kindFiler}
)

// An oracle watches every replica of every group, and records the first broken promise.
type oracle struct {
	applied map[GroupID]map[uint64]ledgerState // After each entry, as first applied anywhere.
	entries map[GroupID]map[uint64][]byte
	where   map[uint64]uint64 // The index at which each write's ID was applied.
	refused map[uint64]bool
	acked   map[GroupID]uint64 // The highest acknowledged index.
	broken  error
}

func newOracle() *oracle {
	return &oracle{
		applied: map[GroupID]map[uint64]ledgerState{}, entries: map[GroupID]map[uint64][]byte{},
		where: map[uint64]uint64{}, refused: map[uint64]bool{}, acked: map[GroupID]uint64{},
	}
}

func (o *oracle) failf(format string, args ...any) {
	if o.broken == nil {
		o.broken = fmt.Errorf(format, args...)
	}
}

func (o *oracle) sawApply(g GroupID, state ledgerState, data []byte) {
	if o.applied[g] == nil {
		o.applied[g], o.entries[g] = map[uint64]ledgerState{}, map[uint64][]byte{}
	}
	if first, ok := o.applied[g][state.Index]; ok && first != state {
		o.failf("replicas of %v disagree: %+v and %+v", g, first, state)
	} else if !ok && state.Count != uint64(len(o.applied[g]))+1 {
		o.failf("a replica of %v reaches %+v without an entry that was applied before", g, state)
	}
	o.applied[g][state.Index], o.entries[g][state.Index] = state, slices.Clone(data)
	id := binary.LittleEndian.Uint64(data)
	if at, ok := o.where[id]; (ok && at != state.Index) || o.refused[id] {
		o.failf("write %d is applied at %d of %v, after it was refused or applied at %d", id, state.Index, g, at)
	}
	o.where[id] = state.Index
}

func (o *oracle) sawOutcome(g GroupID, id uint64, result []byte, err error) {
	switch {
	case err == nil && binary.LittleEndian.Uint64(result) == o.where[id]:
		o.acked[g] = max(o.acked[g], o.where[id])
	case errors.Is(err, ErrNotLeader) || errors.Is(err, ErrOverloaded):
		if o.refused[id] = true; o.where[id] != 0 {
			o.failf("write %d was applied, yet refused with %v", id, err)
		}
	case !errors.Is(err, ErrUnknown):
		o.failf("write %d gave %x, %v", id, result, err)
	}
}

type ledgerState struct {
	Index, Count uint64
	Sum          uint32
}

// A ledger is a machine that sums up all that it applies.
type ledger struct {
	group   *Group
	fs      platform.FS
	oracle  *oracle
	state   ledgerState
	leading bool
	closed  bool
}

func (l *ledger) Apply(index uint64, data []byte) []byte {
	if l.closed || index <= l.state.Index {
		l.oracle.failf("%v is given entry %d at %d, closed %v", l.group.ID(), index, l.state.Index, l.closed)
	}
	l.state = ledgerState{index, l.state.Count + 1, crc32.Update(l.state.Sum, crc32.IEEETable, data)}
	l.oracle.sawApply(l.group.ID(), l.state, data)
	if n := l.state.Count / fileEvery; l.group.ID().Kind == kindFiler && l.state.Count%fileEvery == 0 {
		// On a full disk the file stays missing, as a damaged one would.
		_ = platform.WriteFile(l.fs, path.Join(l.group.Dir(), fileName(n)), []byte(fileName(n)))
		if n > keptFiles {
			l.group.Discard(fileName(n - keptFiles))
		}
	}
	return binary.LittleEndian.AppendUint64(nil, index)
}

func fileName(n uint64) string { return fmt.Sprint("file-", n) }

// checkFile expects a file to hold its own name.
func checkFile(fsys platform.FS, dir, name string) error {
	data, err := platform.ReadFile(fsys, path.Join(dir, name))
	if err == nil && string(data) != name {
		return platform.ErrDamaged
	}
	return err
}

func (l *ledger) files() (names []string) {
	for n := l.state.Count / fileEvery; l.group.ID().Kind == kindFiler && n > 0 && len(names) < keptFiles; n-- {
		names = append(names, fileName(n))
	}
	return names
}

func (l *ledger) keep() uint64 {
	if l.group.ID().Kind != kindKeeper {
		return 0
	}
	return max(l.state.Index, keptEntries+1) - keptEntries
}

// checkKept reads back the entries that must be readable.
func (l *ledger) checkKept() error {
	for index := l.keep(); index != 0 && index <= l.state.Index; index++ {
		data, err := l.group.ReadEntry(index, nil)
		if err != nil {
			return err
		}
		if !bytes.Equal(data, l.oracle.entries[l.group.ID()][index]) {
			l.oracle.failf("entry %d of %v reads back wrong", index, l.group.ID())
		}
	}
	return nil
}

func (l *ledger) Lead(leading bool) {
	if leading == l.leading {
		l.oracle.failf("%v is told Lead(%v) twice", l.group.ID(), leading)
	}
	l.leading = leading
}

func (l *ledger) Serve(_ uint8, _ []byte, reply func([]byte, error)) {
	reply(codec.Append(nil, l.state), nil)
}

func (l *ledger) Snapshot() Snapshot {
	data := codec.Append(nil, l.state)
	return Snapshot{Keep: l.keep(), Files: l.files(), Write: func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}}
}

func (l *ledger) Restore(r io.Reader) error {
	data, err := io.ReadAll(r)
	if err == nil {
		err = codec.Decode(data, &l.state)
	}
	if want := l.oracle.applied[l.group.ID()][l.state.Index]; err == nil && want != l.state {
		l.oracle.failf("%v is restored to %+v, not %+v", l.group.ID(), l.state, want)
	}
	names, _ := l.fs.List(l.group.Dir())
	l.group.Discard(without(names, l.files()...)...)
	return err
}

func (l *ledger) Close() { l.closed = true }
