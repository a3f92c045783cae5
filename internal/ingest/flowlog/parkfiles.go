package flowlog

import (
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
)

// tendEvery is how often a replica with a ledger checks one of its files, and tries again what has failed.
const tendEvery = 5 * time.Second

// Files is the part of a replica.Group that keeps the ledger's files.
type Files interface {
	Dir() string
	Repair(file string, done func(error))
	Discard(files ...string)
}

// ledgerFiles writes, checks and repairs one replica's segments. A file has the same name and bytes on every
// replica. It belongs to the group's executor, but for read.
type ledgerFiles struct {
	m *Machine
	// disk is nil until there is a ledger.
	disk            platform.Executor
	writing, closed bool
	// damaged has the segments whose files are being fetched from a peer.
	damaged map[uint64]bool
}

// tendLedger follows each change of the ledger.
func (m *Machine) tendLedger() {
	if m.state.Parked.Made > 0 && !m.files.closed {
		m.files.tend()
	}
}

func (f *ledgerFiles) tend() {
	ledger := &f.m.state.Parked
	if f.disk == nil {
		f.disk, f.damaged = f.m.cfg.Env.NewExecutor("parked"), map[uint64]bool{}
		f.m.group.Executor().After(tendEvery, f.review)
	}
	at := slices.IndexFunc(ledger.Segments, func(g segment) bool { return g.Full && !g.filed() })
	if at < 0 || f.writing {
		return
	}
	g := ledger.Segments[at]
	f.writing = true
	f.disk.Do(func() {
		err := platform.WriteFile(f.m.cfg.Env.FS(), path.Join(f.m.cfg.Files.Dir(), g.file()), g.Data)
		f.m.group.Executor().Do(func() { f.written(g.ID, err) })
	})
}

func (f *ledgerFiles) written(id uint64, err error) {
	cfg, ledger := &f.m.cfg, &f.m.state.Parked
	switch f.writing = false; {
	case errors.Is(err, platform.ErrSync) && !errors.Is(err, platform.ErrNoSpace):
		cfg.Env.Fail(fmt.Errorf("flow log %d: %w", cfg.Log, err))
	case err != nil:
		cfg.Env.Log().Warn("can't write parked flows to a file yet, so they stay in memory", "log", cfg.Log, "error", err)
	default:
		if at, found := ledger.find(id); found && ledger.Segments[at].Full {
			ledger.Segments[at].Data = nil
		}
		f.m.tendLedger()
	}
}

// review discards the files of the segments that have been returned, and checks one of the others. A file
// of a segment that is yet to be made is from before a restart, and will be written again.
func (f *ledgerFiles) review() {
	if f.closed {
		return
	}
	cfg, ledger := &f.m.cfg, &f.m.state.Parked
	f.m.group.Executor().After(tendEvery, f.review)
	f.tend()
	names, _ := cfg.Env.FS().List(cfg.Files.Dir()) // If it fails, the next review tidies up.
	names = slices.DeleteFunc(names, func(name string) bool {
		id, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		_, found := ledger.find(id)
		return err != nil || found || id > ledger.Made
	})
	if len(names) > 0 {
		cfg.Files.Discard(names...)
	}
	if len(ledger.Segments) > 0 {
		g := ledger.Segments[cfg.Env.Random()%uint64(len(ledger.Segments))]
		f.disk.Do(func() { _, _ = f.read(&g) })
	}
}

// read returns a segment's Data, and has its file repaired if that fails. It is safe from any executor.
func (f *ledgerFiles) read(g *segment) ([]byte, error) {
	if !g.filed() {
		return g.Data, nil
	}
	data, err := platform.ReadFile(f.m.cfg.Env.FS(), path.Join(f.m.cfg.Files.Dir(), g.file()))
	if err != nil {
		f.m.group.Executor().Do(func() { f.repair(segment{ID: g.ID}) })
	}
	return data, err
}

func (f *ledgerFiles) repair(g segment) {
	cfg := &f.m.cfg
	if _, found := f.m.state.Parked.find(g.ID); !found || f.closed || f.damaged[g.ID] {
		return
	}
	cfg.Env.Log().Warn("fetching a file of parked flows from a peer", "log", cfg.Log, "file", g.file())
	f.damaged[g.ID] = true
	cfg.Files.Repair(g.file(), func(error) { // If that fails, so does the next read.
		f.m.group.Executor().After(time.Second, func() { delete(f.damaged, g.ID) })
	})
}

func (f *ledgerFiles) close() {
	if f.closed = true; f.disk != nil {
		f.disk.Close()
	}
}

// CheckFile checks a file of parked flows against its checksum.
func CheckFile(fsys platform.FS, dir, name string) error {
	return platform.Verify(fsys, path.Join(dir, name))
}

// VerifyFile is CheckFile for one of the replica's, and has it repaired if it fails. It is safe from any executor.
func (m *Machine) VerifyFile(name string) error {
	id, _ := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	_, err := m.files.read(&segment{ID: id})
	return err
}

// Ledger returns the parked records for a backup, as of a step. The caps are those of that step.
func (m *Machine) Ledger() (state replica.Snapshot, step uint64, caps hop.Caps) {
	parked, last := m.state.Parked.clone(), m.state.lastStep()
	_, first := parked.sum()
	if caps = last.Caps.And(hop.Caps{Settled: hop.CapAt(first)}); last.Number > 0 {
		caps.Closed = caps.Closed.And(hop.CapAt(last.Closed))
	}
	return replica.Snapshot{Files: parked.files(), Write: func(w io.Writer) error {
		_, err := w.Write(codec.Append(nil, parked))
		return err
	}}, last.Number, caps
}
