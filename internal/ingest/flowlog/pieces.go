package flowlog

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/piece"
)

var errUnknownKind = errors.New("it is of a kind that this release can't read")

// sendCommand submits a command that may be too large for one entry: a move, whose
// deltas grow with its blocks, or a handover, which grows while windows are held open.
func (m *Machine) sendCommand(c command, submit func([]byte, func([]byte, error)), done func([]byte, error)) {
	piece.Send(piece.Split(m.number, c.encode()), submit, done)
}

// receiveCommand returns the command that an entry holds or completes. It is empty if
// the entry is a piece that completes none.
func (m *Machine) receiveCommand(entry []byte) (c command, err error) {
	whole, err := m.state.Unfinished.Add(entry)
	switch {
	case whole == nil:
		return c, err
	case !slices.Contains([]byte{commandEntry, commandEntryV6, commandEntryV5, commandEntryV3, commandEntryV1}, whole[0]):
		return c, errUnknownKind
	}
	if err := codec.Decode(whole[1:], &c); err != nil {
		return command{}, err
	}
	if c == (command{}) || c.Source != nil && c.Source.Action != api.Declare && c.Source.Action != api.Retire {
		return command{}, errUnknownKind
	}
	m.state.meet(whole[0])
	switch {
	case c.Move != nil, c.Park != nil:
		m.state.Unfinished.Forget(m.number)
	case c.Adopt != nil:
		m.state.Unfinished.Forget(c.Adopt.Move.From)
	}
	return c, nil
}
