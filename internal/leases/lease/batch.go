package lease

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// A Batch is a request's events as they go into the control log. It carries what
// the archive says of them, so that applying it reads no disk: every replica
// reaches the same verdicts at the same speed, even one with a damaged file.
type Batch struct {
	// Cuts names the state of the archive that was consulted.
	Cuts   uint64  `cbor:"1,keyasint,omitempty"`
	Events []Event `cbor:"2,keyasint,omitempty"`
	// Source is empty in the entries of releases up to 0.2.0.
	Source string `cbor:"3,keyasint,omitempty"`
	// Network is that of the events that are Local.
	Network string  `cbor:"4,keyasint,omitempty"`
	Claims  []Claim `cbor:"5,keyasint,omitempty"`
	// Horizon is the one before which claims were tried.
	Horizon hop.Time `cbor:"6,keyasint,omitempty"`
	// Scope is nil unless the request states one.
	Scope []byte `cbor:"7,keyasint,omitempty"`
	// VouchedBefore is set as the batch is applied, to the progress of a source that is resync.
	VouchedBefore hop.Time `cbor:"-"`
	// Stated is set likewise.
	Stated Statement `cbor:"-"`
	// renewed says that the table has made its events, which count from the fixed times of their own addresses, but not before listedAt.
	renewed  bool
	listedAt hop.Time
}

// Kind says what an Event does.
type Kind uint8

// The kinds of event.
const (
	acquire Kind = iota
	release
	route
	unready
	ready
)

// An Event is an api.Event in its normal form: fields that its kind does not use
// are zero, so that repeats are equal.
type Event struct {
	Kind Kind     `cbor:"1,keyasint,omitempty"`
	Time hop.Time `cbor:"2,keyasint,omitempty"`
	// Addr has 4 or 16 bytes.
	Addr          []byte   `cbor:"3,keyasint,omitempty"`
	HostBits      uint8    `cbor:"4,keyasint,omitempty"`
	Local         bool     `cbor:"5,keyasint,omitempty"`
	Workload      []byte   `cbor:"6,keyasint,omitempty"`
	Service       string   `cbor:"7,keyasint,omitempty"`
	Role          hop.Role `cbor:"8,keyasint,omitempty"`
	UntilReleased bool     `cbor:"9,keyasint,omitempty"`
	Labels        []byte   `cbor:"10,keyasint,omitempty"`
	Port          uint16   `cbor:"11,keyasint,omitempty"`
	Backend       string   `cbor:"12,keyasint,omitempty"`
	BackendPort   uint16   `cbor:"13,keyasint,omitempty"`

	// Archived says that this repeats an archived copy, whose verdict was From.
	Archived bool     `cbor:"14,keyasint,omitempty"`
	From     hop.Time `cbor:"15,keyasint,omitempty"`
	// Otherwise Copies has the acquire's archived copies, packed without their workload. Superseded and
	// Ended are the marks that the archive earns it.
	Copies     []byte `cbor:"16,keyasint,omitempty"`
	Superseded bool   `cbor:"17,keyasint,omitempty"`
	Ended      bool   `cbor:"18,keyasint,omitempty"`

	Restated bool `cbor:"19,keyasint,omitempty"`
	// End is 0 for an acquire with no term.
	End     hop.Time `cbor:"20,keyasint,omitempty"`
	Sighted bool     `cbor:"21,keyasint,omitempty"`
	// Lapsed says that the archive releases or renews the workload by End.
	Lapsed bool `cbor:"22,keyasint,omitempty"`
	// Tried says of a claim that Alters has the times that it would have changed, by the archive and the memory of that node.
	Tried  bool   `cbor:"23,keyasint,omitempty"`
	Alters period `cbor:"24,keyasint,omitzero"`
	// Retracts says of a claim with no period that the table has had it, if only in the archive.
	Retracts bool `cbor:"25,keyasint,omitempty"`
	// Drops has the times that a claim's last revision had, and that it lacks. It counts only if that one is archived.
	Drops period `cbor:"26,keyasint,omitzero"`
}

// newEvent converts a valid event. The scope must be normal.
func newEvent(e *api.Event, scope api.Scope) Event {
	out := Event{Time: hop.At(e.Time), Service: e.Service}
	switch e.Kind {
	case api.Unready:
		out.Kind = unready
	case api.Ready:
		out.Kind = ready
	case api.Route:
		out.Kind, out.Port, out.UntilReleased, out.Restated = route, e.Port, e.UntilReleased, e.Restated
		if e.Backend != "" {
			out.Backend, out.BackendPort = e.Backend, e.BackendPort
		}
	case api.Release:
		out.Kind, out.Service = release, ""
	case api.Acquire:
		out.UntilReleased, out.Labels = e.UntilReleased, packLabels(workloadLabels{e.Name, e.Node, e.Zone, e.Version})
		if !e.End.IsZero() {
			out.End, out.Sighted = max(1, hop.At(e.End)), e.Sighted
		}
		if e.Service != api.Unattributed {
			out.Role = roles[e.Role]
		}
	}
	if out.isLease() {
		p := e.Range()
		out.Addr, out.HostBits = p.Addr().AsSlice(), uint8(p.Addr().BitLen()-p.Bits())
		out.Local, out.Workload = scope.NetworkOf(p) != "", []byte(e.Workload)
	}
	return out
}

var roles = map[api.Role]hop.Role{api.RoleProxy: hop.Proxy, api.RoleGateway: hop.Gateway, api.RoleFront: hop.VirtualIP}

func (e *Event) isLease() bool { return e.Kind == acquire || e.Kind == release }

// Check returns an error if PrepareRequest can't have made the batch.
func (b Batch) Check() error {
	if b.Scope != nil {
		if s, err := unpackScope(b.Scope); err != nil || slices.ContainsFunc(s.parts, func(p scopePart) bool { return p.addr.Network > 1 }) {
			return errBadScope
		}
	}
	for i := range b.Events {
		if !b.Events[i].isSound() {
			return fmt.Errorf("lease event %d is malformed", i)
		}
	}
	for i := range b.Claims {
		if c := &b.Claims[i]; !c.Subject.isSound() || !c.Terms.isSound() || c.Subject.End != 0 || c.Subject.Kind != acquire && c.Subject.Kind != route {
			return fmt.Errorf("claim %d is malformed", i)
		}
	}
	return nil
}

func (e *Event) isSound() bool {
	_, err := parseRecords(nil, e.Copies)
	ip, addressed := netip.AddrFromSlice(e.Addr)
	return err == nil && e.Kind <= ready && e.Role <= hop.VirtualIP && min(e.Time, e.End) >= 0 && e.Time != hop.Forever &&
		addressed == e.isLease() && int(e.HostBits) <= ip.Unmap().BitLen() &&
		len(e.Workload) <= api.MaxNameBytes && len(e.Labels) <= maxLabelBytes
}

// record returns an acquire or release of the batch as it would be stored if it were in
// time. Names that have no id yet get one that no stored event has.
func (d *dictionary) record(b *Batch, e *Event) record {
	r := record{fact: fact{addr: d.addressOf(b, e), time: e.Time, from: e.Time, flags: isRelease}, workload: e.Workload, verdict: e.Time}
	if e.Kind == acquire {
		r.party = hop.NewParty(d.services.lookup(e.Service), e.Role)
		r.source, r.details = d.sources.lookup(b.Source), e.Labels
		r.flags = promised*flags(bit(e.UntilReleased)) | superseded*flags(bit(e.Superseded)) | ended*flags(bit(e.Ended))
		if e.End != 0 {
			r.flags, r.details = r.flags|hasEnd|sighted*flags(bit(e.Sighted)), append(packed.Append(nil, uint64(e.End)), e.Labels...)
		}
	}
	return r
}

func (d *dictionary) addressOf(b *Batch, e *Event) address.Address {
	ip, _ := netip.AddrFromSlice(e.Addr)
	a := address.From(address.Shared, ip).Widen(int(e.HostBits))
	if e.Local {
		a.Network = d.networks.lookup(b.Network)
	}
	return a
}

func (t *Table) routeCopy(b *Batch, e *Event) routeCopy {
	c := routeCopy{Event: routeEvent{Route{t.services.lookup(e.Service), e.Port, t.services.lookup(e.Backend), e.BackendPort}, e.Time}}
	if !t.Replaying && b.Source != "" {
		c.Source, c.Promised = t.sources.lookup(b.Source), e.UntilReleased
	}
	return c
}

// UnmarshalCBOR also reads the form of releases up to 0.2.0, which is an array.
func (b *Batch) UnmarshalCBOR(data []byte) error {
	const majorType, array = 0xe0, 0x80
	if data[0]&majorType != array {
		type fields Batch
		return decoding.Unmarshal(data, (*fields)(b))
	}
	var old batchV1
	err := decoding.Unmarshal(data, &old)
	*b = Batch{Cuts: old.Cuts, Events: make([]Event, len(old.Events))}
	for i, e := range old.Events {
		b.Events[i] = Event{
			Kind: e.Kind, Time: e.Time, Addr: e.Addr, Workload: e.Workload, Service: e.Service, Role: e.Role,
			Port: e.Port, Backend: e.Backend, BackendPort: e.BackendPort, Archived: e.Archived, From: e.From, Superseded: e.Ended,
		}
	}
	return err
}

// decoding takes any bytes as text, as package codec does. Its options are valid.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

type batchV1 struct {
	_      struct{} `cbor:",toarray"`
	Cuts   uint64
	Events []struct {
		_              struct{} `cbor:",toarray"`
		Kind           Kind
		Time           hop.Time
		Addr, Workload []byte
		Service        string
		Role           hop.Role
		Port           uint16
		Backend        string
		BackendPort    uint16
		Archived       bool
		From           hop.Time
		Ended          bool
	}
}
