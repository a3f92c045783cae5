package backup

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage/judge"
)

const (
	// Method is the call that a Donor serves. No machine may use its number.
	Method = 255
	// ScratchDir holds the states that backups have cut. A starting node deletes it.
	ScratchDir = "scratch/backup"

	pieceBytes = 1 << 20
	// maxLoans bounds the backups that run at once. Each has a copy of the state on disk.
	maxLoans = 4
	// A loan ends once its backup has asked nothing for loanTimeout.
	loanTimeout = time.Minute
)

// A request has a backup's ID and one other field.
type request struct {
	Backup uint64
	// Hold starts a loan, and gives a reach. Renew keeps it, and End ends it.
	Hold, Renew, End bool `cbor:",omitempty"`
	// Cut gives a cutReply, and Read a piece.
	Cut  *cut  `cbor:",omitempty"`
	Read *read `cbor:",omitempty"`
}

// A reach is a shard's, or else the Step and the Caps of a flow log's ledger, or the end of the stored outages as Final.
type reach struct {
	shard.Reach
	Step uint64
	Caps hop.Caps
}

// A cut is where all parts are copied at.
type cut struct {
	// Shards is how many the backup has.
	Shards int
	Final  hop.Window
	// Steps are for the shards, and Barrier is the least position for control.
	Steps   []uint64
	Barrier lease.Position
	// Caps are those of the ledgers.
	Caps hop.Caps
}

type cutReply struct {
	Behind   bool // Ask again.
	Position lease.Position
	Settings control.Settings
	Clock    hop.Time
	Files    []string
}

// A read asks for a piece of a file, or of the state if File is empty.
type read struct {
	File   string
	Offset int64
}

type piece struct {
	Size int64 // Of the whole.
	Data []byte
	// Damage says what is wrong with the file, which is now being repaired.
	Damage string
}

// A Donor lends a replica's state to backups. The machine gets it in place of its
// group, so that no file is discarded while a backup may still ask for it. Like a
// machine, it belongs to the group's executor.
type Donor struct {
	*replica.Group
	env       platform.Env
	loans     []*loan
	discarded []string
}

// A loan is one backup's use of a replica.
type loan struct {
	backup uint64
	usedAt time.Duration
	disk   platform.Executor
	hold   *shard.Hold      // Nil for control, and once the state is written.
	pinned replica.Snapshot // A flow log's ledger, or the outages.
	cut    bool
	state  string
	files  []string
}

// NewDonor wraps a group.
func NewDonor(g *replica.Group, env platform.Env) *Donor { return &Donor{Group: g, env: env} }

// Discard waits until there are no loans.
func (d *Donor) Discard(files ...string) {
	if d.discarded = append(d.discarded, files...); len(d.loans) == 0 && len(d.discarded) > 0 {
		d.Group.Discard(d.discarded...)
		d.discarded = nil
	}
}

// Serve answers a call of Method for the group's machine.
func (d *Donor) Serve(m replica.Machine, body []byte, reply func([]byte, error)) {
	answer := func(v any, err error) { reply(codec.Append(nil, v), err) }
	var req request
	if err := codec.Decode(body, &req); err != nil {
		reply(nil, err)
		return
	}
	i := slices.IndexFunc(d.loans, func(l *loan) bool { return l.backup == req.Backup })
	switch {
	case i < 0 && req.Hold:
		answer(d.lend(m, req.Backup))
		return
	case i < 0:
		reply(nil, errors.New("its leader has changed, or the backup stalled"))
		return
	}
	l := d.loans[i]
	switch l.usedAt = d.env.Uptime(); {
	case req.Cut != nil && !l.cut:
		d.cut(m, l, req.Cut, answer)
	case req.Read != nil && l.cut:
		d.read(m, l, *req.Read, answer)
	case req.End:
		d.end(l)
		answer(nil, nil)
	case req.Renew:
		answer(nil, nil)
	default:
		reply(nil, errors.New("a backup's request came out of turn"))
	}
}

func (d *Donor) lend(m replica.Machine, backup uint64) (reach reach, err error) {
	if len(d.loans) >= maxLoans {
		return reach, fmt.Errorf("%w: %d backups are running", replica.ErrOverloaded, maxLoans)
	}
	l := &loan{
		backup: backup, usedAt: d.env.Uptime(), disk: d.env.NewExecutor("backup"),
		state: fmt.Sprintf("%s/%016x", ScratchDir, d.env.Random()),
	}
	switch m := m.(type) {
	case *shard.Machine:
		l.hold = m.Hold()
		reach.Reach = l.hold.Reach
	case *flowlog.Machine:
		l.pinned, reach.Step, reach.Caps = m.Ledger()
	case *judge.Machine:
		l.pinned, reach.Final = m.Cut()
	}
	d.loans = append(d.loans, l)
	d.watch(l)
	return reach, nil
}

func (d *Donor) watch(l *loan) {
	if left := l.usedAt + loanTimeout - d.env.Uptime(); left > 0 {
		d.Executor().After(left, func() { d.watch(l) })
	} else {
		d.end(l)
	}
}

func (d *Donor) cut(m replica.Machine, l *loan, at *cut, answer func(any, error)) {
	var (
		state replica.Snapshot
		reply cutReply
		err   error
	)
	switch m := m.(type) {
	case *shard.Machine:
		state, err = l.hold.Cut(at.Final, at.Steps)
	case *flowlog.Machine, *judge.Machine:
		state, l.pinned = l.pinned, state
	case *control.Machine:
		if view := m.View(); view == nil || view.Position < at.Barrier || m.IsMidEntry() {
			err = shard.ErrBehind
		} else if view.Layout.Shards() > at.Shards {
			err = errors.New("shards have just been added")
		} else {
			state, reply.Position, reply.Settings = m.Cut(at.Final.Start(), at.Caps), view.Position, view.Settings
			reply.Clock = view.Clock
		}
	default:
		err = errors.New("this group is not backed up")
	}
	if reply.Behind = errors.Is(err, shard.ErrBehind); reply.Behind {
		answer(reply, nil)
		return
	} else if err != nil {
		answer(nil, err)
		return
	}
	l.cut, l.files, reply.Files = true, state.Files, state.Files
	l.disk.Do(func() {
		err := platform.WriteAtomic(d.env.FS(), l.state, state.Write)
		d.Executor().Do(l.release)
		answer(reply, err)
	})
}

func (l *loan) release() {
	if l.hold != nil {
		l.hold.Release()
		l.hold = nil
	}
}

// read checks a file before its first piece, so that no damage is backed up.
func (d *Donor) read(m replica.Machine, l *loan, r read, answer func(any, error)) {
	name := l.state
	if r.File != "" {
		name = path.Join(d.Dir(), r.File)
	}
	if r.Offset < 0 || r.File != "" && !slices.Contains(l.files, r.File) {
		answer(nil, fmt.Errorf("%q is not part of the backup", r.File))
		return
	}
	l.disk.Do(func() {
		if r.File != "" && r.Offset == 0 {
			if err := verifyFile(m, r.File); err != nil {
				answer(piece{Damage: err.Error()}, nil)
				return
			}
		}
		data, size, err := platform.ReadPiece(d.env.FS(), name, r.Offset, pieceBytes)
		answer(piece{Data: data, Size: size}, err)
	})
}

func verifyFile(m replica.Machine, name string) error {
	if m, ok := m.(*control.Machine); ok {
		return m.Leases().VerifyFile(name)
	}
	return m.(interface{ VerifyFile(string) error }).VerifyFile(name)
}

// end lets the disk executor finish first, since it may be writing what the hold pins.
func (d *Donor) end(l *loan) {
	if !slices.Contains(d.loans, l) {
		return
	}
	d.loans = slices.DeleteFunc(d.loans, func(other *loan) bool { return other == l })
	d.Discard()
	l.disk.Do(func() {
		_ = d.env.FS().Remove(l.state) // If it stays, the next start deletes it.
		d.Executor().Do(l.release)
		l.disk.Close()
	})
}

// Close ends all loans.
func (d *Donor) Close() {
	d.discarded = nil // The machine finds them again when it next starts.
	for len(d.loans) > 0 {
		d.end(d.loans[0])
	}
}
