package control

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// MaxExpectedLeaseSources is as many as a cluster takes.
const MaxExpectedLeaseSources = maxLeaseSources

// Expected names senders that may not have reported yet. No watermark can wait for a sender
// that the cluster has not heard of, so a founding, a restore or a lease source announces them.
//
// Invariant: no flow log closes a window by a view unless the log has declared every probe of its
// slots that was announced up to that view's position. A count takes its announcements and its
// permission to close from one view, and an announcement stays in the views until every log has
// counted past it with no slot in transit.
type Expected struct {
	LeaseSources []string        `cbor:",omitempty"`
	Probes       []ExpectedProbe `cbor:",omitempty"`
	// Replacing says that the new cluster takes over the senders of a lost one.
	Replacing bool `cbor:",omitempty"`
	// Unread is why a node could not read the names. It stops if it would have to start a cluster without them.
	Unread error `cbor:"-"`
}

// An ExpectedProbe is an api.ExpectedProbe. Since is at least 1.
type ExpectedProbe struct {
	_      struct{} `cbor:",toarray"`
	Source string
	Since  hop.Time
	// Machine is a wire.Machine with its address, or empty.
	Machine   []byte
	Withdrawn bool
	Zone      string
}

// UnmarshalCBOR also reads those of release 0.5.0, which end with Since.
func (p *ExpectedProbe) UnmarshalCBOR(data []byte) error {
	type fields ExpectedProbe
	return codec.DecodeGrown(data, (*fields)(p))
}

// A probeKey tells an announcement from those that would add nothing to it.
type probeKey struct {
	source             string
	since              hop.Time
	located, withdrawn bool
}

func (p *ExpectedProbe) key() probeKey {
	return probeKey{p.Source, p.Since, len(p.Machine) > 0, p.Withdrawn}
}

// An Announcement has the probes that one entry announced, until the flow logs have counted past At.
type Announcement struct {
	At     lease.Position
	Probes []ExpectedProbe
}

// Expect returns the announcement of some senders, or nil if there are none.
func Expect(leaseSources []string, probes []api.ExpectedProbe) *Expected {
	return expectIn(api.Scope{}, leaseSources, probes)
}

// expectIn is Expect for probes whose addresses are in a scope.
func expectIn(scope api.Scope, leaseSources []string, probes []api.ExpectedProbe) *Expected {
	if len(leaseSources)+len(probes) == 0 {
		return nil
	}
	e := &Expected{LeaseSources: leaseSources}
	for _, p := range probes {
		probe := ExpectedProbe{Source: p.Source, Since: max(1, optionalTime(p.Since)), Withdrawn: p.Withdrawn, Zone: p.Zone}
		if p.Address.IsValid() {
			own := api.Range(p.Address.Unmap())
			network := scope.NetworkOf(own)
			probe.Machine = wire.NewMachine(network, []wire.MachineRange{{Prefix: own, Own: true, Local: network != ""}})
		}
		e.Probes = append(e.Probes, probe)
	}
	return e
}

func (c *core) expect(e *Expected) {
	for _, name := range e.LeaseSources {
		_ = c.changeSource(api.SourceChange{Name: name, Action: api.Declare}) // A source without room can't send either.
	}
	// A sender may repeat its announcements in every request, also while a flow log is down.
	pending := map[probeKey]bool{}
	for _, a := range c.Announcements {
		for _, p := range a.Probes {
			pending[p.key()] = true
		}
	}
	if news := slices.DeleteFunc(e.Probes, func(p ExpectedProbe) bool { return pending[p.key()] }); len(news) > 0 {
		c.Announcements = append(slices.Clip(c.Announcements), Announcement{At: c.Position, Probes: news})
	}
}

// dropAnnouncements forgets the announcements that every flow log has taken. It runs before each
// tick, since a tick may end a slot move, and a slot in transit belongs to no log.
func (c *core) dropAnnouncements() {
	var kept []Announcement
	for _, a := range c.Announcements {
		if len(c.Moving) > 0 {
			a.At = c.Position
		}
		if c.Fleet.OldestPosition < a.At {
			kept = append(kept, a)
		}
	}
	c.Announcements = kept
}
