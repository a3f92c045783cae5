package membership

import (
	"errors"
	"fmt"
	"io"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/cluster/driver"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// rosterMachine replicates the roster. It starts from the newest view that the node
// knows, and skips the entries that this view already reflects.
type rosterMachine struct {
	member *Member
	view   *roster.View
}

// NewRosterMachine returns the roster's machine. It is safe from any executor.
func (mb *Member) NewRosterMachine(newest *roster.View) driver.Machine {
	return &rosterMachine{mb, newest}
}

func (m *rosterMachine) Apply(index uint64, data []byte) []byte {
	if index <= m.view.Index {
		return nil
	}
	var c roster.Command
	if err := codec.Decode(data, &c); err != nil {
		m.member.Env.Fail(fmt.Errorf("read entry %d of the roster: %w", index, err))
		return nil
	}
	switch {
	case c.Look:
		return codec.Append(nil, once.IdempotencyKey{Index: index})
	case c.Ticket != nil:
		v, refusal := m.view.ApplyAdminCommand(index, c)
		m.adopt(v)
		return codec.Append(nil, refusal)
	}
	v, err := m.view.Apply(index, c)
	if err != nil {
		return []byte(err.Error())
	}
	m.adopt(v)
	return nil
}

func (m *rosterMachine) adopt(v *roster.View) {
	if v.Index > m.view.Index {
		m.view = v
		m.member.Post(func() { m.member.Learn(v) })
	}
}

func (m *rosterMachine) Snapshot() driver.Snapshot {
	v := m.view
	return driver.Snapshot{Write: func(w io.Writer) error {
		_, err := w.Write(codec.Append(nil, v))
		return err
	}}
}

func (m *rosterMachine) Restore(r io.Reader) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	v := new(roster.View)
	if err := codec.Decode(data, v); err != nil {
		return err
	}
	m.adopt(v)
	return nil
}

func (m *rosterMachine) Serve(_ uint8, _ []byte, reply func([]byte, error)) {
	reply(nil, errors.New("the roster serves no calls"))
}

func (m *rosterMachine) Lead(bool) {}
func (m *rosterMachine) Close()    {}
