package outage

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Version8 is a State as release 0.6.0 stores it. Paths and cells are arrays there, so they can gain no field. Its other structs are
// maps, whose new fields that release passes over.
type Version8 struct {
	Lanes     [Unrelayed]detector8
	OpenPorts []uint16
}

type detector8 struct {
	Paths  []path8
	Open   []open8
	LastID int
	Total  Count
	Pools  [pools]pool
}

type open8 struct {
	Outage
	ID           int
	Wide, Sure   bool
	Before       Count
	Cells        []cell8
	Usual, Level float64
	Ports        []uint16
	Last         hop.Window
	After        Count
	Idle         int
	Stretch      []cell8
}

type path8 struct {
	_ struct{} `cbor:",toarray"`
	Path
	Usual         Count
	Cells         []cell8
	Cleared, Last hop.Window
	// Ports has those at which it has failed, whether or not it is in an outage.
	Ports          []uint16
	RejectedAt     string
	Elsewhere      int64
	Rerouted       int
	Busy           bool
	Released       hop.Window
	Outage         int
	Hurt           *hurt
	Recent, Logged Count
	LoggedAt       hop.Window
	Carries        *relay8
}

type relay8 struct {
	Relayed, Stopped []cell8
	Silent, Windows  int
	Unwatched        bool
	Skipped, Longest hop.Window
}

type cell8 struct {
	_  struct{} `cbor:",toarray"`
	At hop.Window
	Count
	Before    Count
	Elsewhere int64
	Relay     *relayed
}

func mapped[A, B any](list []A, convert func(*A) B) (all []B) {
	for i := range list {
		all = append(all, convert(&list[i]))
	}
	return all
}

// State returns the state after the windows before end. What that release did not keep is unknown, and its outages keep their starts.
func (old *Version8) State(end hop.Window) State {
	s := State{OpenPorts: old.OpenPorts}
	for kind, l := range old.Lanes {
		s.Lanes[kind] = detector{Paths: mapped(l.Paths, (*path8).upgraded), Open: mapped(l.Open, (*open8).upgraded), LastID: l.LastID, Total: l.Total, Pools: l.Pools}
		if l.Total != (Count{}) {
			s.Lanes[kind].Past.From = end - 1
		}
	}
	return s
}

func (o *open8) upgraded() open {
	return open{
		Outage: o.Outage, ID: o.ID, Wide: o.Wide, Sure: o.Sure, Before: o.Before, Cells: upgraded(o.Cells), Usual: o.Usual, Level: o.Level,
		Ports: o.Ports, Last: o.Last, After: o.After, Idle: o.Idle, Stretch: upgraded(o.Stretch),
	}
}

func (old *path8) upgraded() path {
	p := path{
		Path: old.Path, Usual: old.Usual, Cells: upgraded(old.Cells), Cleared: old.Cleared, Last: old.Last, Past: past{From: old.Cleared},
		RejectedAt: old.RejectedAt, Elsewhere: old.Elsewhere, Rerouted: old.Rerouted, Busy: old.Busy, Released: old.Released,
		Outage: old.Outage, Hurt: old.Hurt, Recent: old.Recent, Logged: old.Logged, LoggedAt: old.LoggedAt,
	}
	if p.Outage != 0 {
		p.Ports = old.Ports
	}
	for i := 0; len(old.Ports) == 1 && i < len(p.Cells); i++ {
		if c := &p.Cells[i]; c.seen().Bad > 0 {
			c.Ports = []failures{{Port: old.Ports[0], Bad: c.Bad}}
		}
	}
	if r := old.Carries; r != nil {
		p.Carries = &relay{Relayed: upgraded(r.Relayed), Stopped: upgraded(r.Stopped), Silent: r.Silent, Windows: r.Windows, Unwatched: r.Unwatched, Skipped: r.Skipped, Longest: r.Longest}
	}
	return p
}

func upgraded(cells []cell8) []cell {
	return mapped(cells, func(c *cell8) cell {
		return cell{At: c.At, Count: c.Count, Before: c.Before, Elsewhere: c.Elsewhere, Relay: c.Relay}
	})
}

// Version8 returns what release 0.6.0 needs to go on from a state.
func (s *State) Version8() *Version8 {
	old := &Version8{OpenPorts: s.OpenPorts}
	for kind, l := range s.Lanes {
		old.Lanes[kind] = detector8{mapped(l.Paths, (*path).downgraded), mapped(l.Open, (*open).downgraded), l.LastID, l.Total, l.Pools}
	}
	return old
}

func (o *open) downgraded() open8 {
	return open8{o.Outage, o.ID, o.Wide, o.Sure, o.Before, downgraded(o.Cells), o.Usual, o.Level, o.Ports, o.Last, o.After, o.Idle, downgraded(o.Stretch)}
}

func (p *path) downgraded() path8 {
	old := path8{
		Path: p.Path, Usual: p.Usual, Cells: downgraded(p.Cells), Cleared: p.Cleared, Last: p.Last, Ports: p.ports(),
		RejectedAt: p.RejectedAt, Elsewhere: p.Elsewhere, Rerouted: p.Rerouted, Busy: p.Busy, Released: p.Released,
		Outage: p.Outage, Hurt: p.Hurt, Recent: p.Recent, Logged: p.Logged, LoggedAt: p.LoggedAt,
	}
	if r := p.Carries; r != nil {
		old.Carries = &relay8{downgraded(r.Relayed), downgraded(r.Stopped), r.Silent, r.Windows, r.Unwatched, r.Skipped, r.Longest}
	}
	return old
}

func downgraded(cells []cell) []cell8 {
	return mapped(cells, func(c *cell) cell8 {
		return cell8{At: c.At, Count: c.Count, Before: c.Before, Elsewhere: c.Elsewhere, Relay: c.Relay}
	})
}

// excuseTags is the first CBOR tag of those that stand for an excuse.
const excuseTags = 1 << 16

// MarshalCBOR writes an excuse that release 0.6.0 lacks as a tag on NoExcuse. That release passes over the tag, and so pages as it always did.
func (e Excuse) MarshalCBOR() ([]byte, error) {
	if e <= Rerouted {
		return cbor.Marshal(uint8(e))
	}
	return cbor.Marshal(cbor.Tag{Number: excuseTags + uint64(e), Content: uint8(NoExcuse)})
}

// UnmarshalCBOR reads what MarshalCBOR wrote.
func (e *Excuse) UnmarshalCBOR(data []byte) error {
	const majorType, tagged = 0xe0, 0xc0
	if len(data) == 0 || data[0]&majorType != tagged {
		return codec.DecodeValue(data, (*uint8)(e))
	}
	var tag cbor.RawTag
	err := codec.DecodeValue(data, &tag)
	*e = Excuse(tag.Number - excuseTags)
	return err
}
