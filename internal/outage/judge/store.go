package judge

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/outage"
)

// maxRows bounds the stored outages and their victims, which take about 150 bytes each in every node's memory.
// That is 30 days of 100 outages with 300 victims each. Beyond it the oldest are deleted, and views say so.
const maxRows = 1 << 20

// A store is the group's state. It is immutable.
type store struct {
	// ID is that of the last checkpoint, and Book is the packed observe.State after the final windows before End.
	ID   uint64
	End  hop.Window
	Book []byte
	// Volumes are in order. The outages that ended before Dropped were deleted for maxRows.
	Volumes []*volume
	Dropped hop.Window
}

// A volume has the outages that the windows of one checkpoint showed to have ended. All did so before End.
type volume struct {
	End     hop.Window
	Packed  []byte
	records []outage.Record
	rows    int
}

func newVolume(end hop.Window, records []outage.Record) *volume {
	return &volume{End: end, Packed: s2.Encode(nil, codec.Append(nil, records)), rows: rowsOf(records)}
}

// unpack fills in the records of volumes that have just been decoded.
func unpack(volumes ...*volume) error {
	for _, v := range volumes {
		data, err := s2.Decode(nil, v.Packed)
		if err := cmp.Or(err, codec.Decode(data, &v.records)); err != nil {
			return fmt.Errorf("the outages that ended by %s: %w", v.End.Start().UTC(), err)
		}
		v.rows = rowsOf(v.records)
	}
	return nil
}

func rowsOf(records []outage.Record) (rows int) {
	for i := range records {
		rows += 1 + len(records[i].Victims)
	}
	return rows
}

// after returns the volumes that end after a window.
func after(volumes []*volume, w hop.Window) []*volume {
	i, _ := slices.BinarySearchFunc(volumes, w+1, func(v *volume, w hop.Window) int { return cmp.Compare(v.End, w) })
	return volumes[i:]
}

// A checkpoint is the group's only entry. It counts only right after the one that it names, so each window is stored once.
type checkpoint struct {
	ID, After uint64
	End       hop.Window
	Book      []byte
	Ended     *volume `cbor:",omitempty"`
	// The volumes that end by Expired or by Dropped are deleted.
	Expired, Dropped hop.Window
}

// next returns the checkpoint that follows s.
func (s *store) next(id uint64, end hop.Window, state []byte, ended []outage.Record, expired hop.Window) checkpoint {
	c := checkpoint{ID: id, After: s.ID, End: end, Book: state, Expired: expired, Dropped: s.Dropped}
	if len(ended) > 0 {
		c.Ended = newVolume(end, ended)
	}
	rows := rowsOf(ended)
	for _, v := range slices.Backward(after(s.Volumes, expired)) {
		if rows += v.rows; rows > maxRows {
			c.Dropped = v.End
			break
		}
	}
	return c
}

// with returns the store after a checkpoint, whose volume has been unpacked.
func (s *store) with(c *checkpoint) *store {
	if c.After != s.ID {
		return s
	}
	next := &store{ID: c.ID, End: c.End, Book: c.Book, Volumes: slices.Clone(after(s.Volumes, max(c.Expired, c.Dropped))), Dropped: c.Dropped}
	if c.Ended != nil {
		next.Volumes = append(next.Volumes, c.Ended)
	}
	return next
}

// A Machine is one replica of the group.
type Machine struct {
	stage      *Stage
	store      atomic.Pointer[store]
	leading    atomic.Bool
	unfinished piece.Joiner
}

type snapshot struct {
	Store      *store
	Unfinished piece.Joiner `cbor:",omitempty"`
}

// NewMachine returns an empty replica.
func (s *Stage) NewMachine() *Machine {
	m := &Machine{stage: s}
	m.store.Store(new(store))
	return m
}

// Apply implements replica.Machine.
func (m *Machine) Apply(index uint64, entry []byte) []byte {
	whole, err := m.unfinished.Add(entry)
	if whole == nil && err == nil {
		return nil
	}
	var c checkpoint
	if err = cmp.Or(err, codec.Decode(whole, &c)); err == nil && c.Ended != nil {
		err = unpack(c.Ended)
	}
	if err != nil {
		m.stage.env.Fail(fmt.Errorf("entry %d of the outages: %w", index, err))
		return nil
	}
	m.store.Store(m.store.Load().with(&c))
	m.stage.wake()
	return nil
}

// Lead implements replica.Machine.
func (m *Machine) Lead(leading bool) { m.leading.Store(leading) }

// Serve implements replica.Machine. Its one method gives another node a View.
func (m *Machine) Serve(_ uint8, request []byte, reply func([]byte, error)) {
	m.stage.serve(request, reply)
}

// Snapshot implements replica.Machine.
func (m *Machine) Snapshot() replica.Snapshot {
	return snapshot{m.store.Load(), m.unfinished.Clone()}.taken()
}

// Cut returns the state for a backup, and the end of the windows that it has judged.
func (m *Machine) Cut() (replica.Snapshot, hop.Window) {
	s := m.store.Load()
	return snapshot{Store: s}.taken(), s.End
}

func (s snapshot) taken() replica.Snapshot {
	return replica.Snapshot{Write: func(w io.Writer) error {
		_, err := w.Write(codec.Append(nil, s))
		return err
	}}
}

// Restore implements replica.Machine.
func (m *Machine) Restore(r io.Reader) error {
	var data bytes.Buffer
	if _, err := data.ReadFrom(r); err != nil {
		return err
	}
	s := snapshot{Store: new(store)}
	if err := codec.Decode(data.Bytes(), &s); err != nil {
		return err
	}
	if err := unpack(s.Store.Volumes...); err != nil {
		return err
	}
	m.store.Store(s.Store)
	m.unfinished = s.Unfinished
	return nil
}

// Close implements replica.Machine.
func (m *Machine) Close() { m.leading.Store(false) }
