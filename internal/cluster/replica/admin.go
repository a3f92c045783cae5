package replica

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const commandTimeout = 5 * time.Second

// Drain has a member's copies moved to the others, while it goes on serving.
func (h *Host) Drain(name string, done func(error)) { h.command(roster.Command{Drain: name}, done) }

// Resume undoes Drain.
func (h *Host) Resume(name string, done func(error)) { h.command(roster.Command{Resume: name}, done) }

// Remove forgets a member for good. It must be drained, or gone.
func (h *Host) Remove(name string, done func(error)) { h.command(roster.Command{Remove: name}, done) }

// command submits a change of the roster. Done runs on the host's lane.
func (h *Host) command(c roster.Command, done func(error)) {
	c.Rules = roster.CurrentRules
	h.Submit(roster.Group, codec.Append(nil, c), commandTimeout, func(refusal []byte, err error) {
		if len(refusal) > 0 {
			err = errors.New(string(refusal))
		}
		done(err)
	})
}

// rosterMachine replicates the roster. It starts from the newest view that the node
// knows, and skips the entries that this view already reflects.
type rosterMachine struct {
	host *Host
	view *roster.View
}

func (h *Host) newRosterMachine(*Group) Machine {
	return &rosterMachine{host: h, view: h.Roster()}
}

func (m *rosterMachine) Apply(index uint64, data []byte) []byte {
	if index <= m.view.Index {
		return nil
	}
	var c roster.Command
	if err := codec.Decode(data, &c); err != nil {
		m.host.env.Fail(fmt.Errorf("read entry %d of the roster: %w", index, err))
		return nil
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
		m.host.post(func() { m.host.learn(v) })
	}
}

func (m *rosterMachine) Snapshot() Snapshot {
	v := m.view
	return Snapshot{Write: func(w io.Writer) error {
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

// silentAfter is how long the roster's leader waits for a member to answer its
// heartbeats, which come at least once a second.
const silentAfter = 3 * second

// noteSilences runs on the roster's leader, and records who has gone or come back.
func (r *replica) noteSilences() {
	h := r.host
	for _, m := range h.view.Members {
		if m.State == roster.Removed {
			continue
		}
		f := r.follower(m.Store)
		quiet := h.now - max(f.heardAt, f.since)
		if m.ID == h.self {
			quiet, f.heardAt = 0, h.now
		}
		p := roster.Presence{Store: m.Store, Silent: quiet >= silentAfter || (m.Silent && f.heardAt == 0)}
		p.Down = p.Silent && time.Duration(quiet)*tickEvery >= h.cfg.RebuildAfter
		if (p.Silent != m.Silent || (p.Down && m.State == roster.Active)) && !f.reporting {
			f.reporting = true
			h.command(roster.Command{Presence: &p}, func(error) { f.reporting = false })
		}
	}
}

// addGroups runs on the roster's leader, and asks for the groups that members who joined call for.
func (r *replica) addGroups() {
	h := r.host
	if !h.every(second) {
		return
	}
	active := 0
	for _, m := range h.view.Members {
		if m.State == roster.Active {
			active++
		}
	}
	for _, spec := range h.kinds {
		if spec.CountFor == nil {
			continue
		}
		kind, want := h.view.Kind(spec.Kind), spec.CountFor(active)
		// A small cluster keeps the number that it was created with, however low.
		if want > max(kind.Count, kind.Wanted, spec.CountFor(roster.Copies)) {
			h.command(roster.Command{Grow: &roster.Growth{Kind: spec.Kind, Count: want}}, func(error) {})
		}
	}
}
