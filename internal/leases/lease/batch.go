package lease

import (
	"errors"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Batch is a request's events as they go into the control log. It carries what
// the archive says of them, so that applying it reads no disk: every replica
// reaches the same verdicts at the same speed, even one with a damaged file.
type Batch struct {
	_ struct{} `cbor:",toarray"`
	// Cuts names the state of the archive that was consulted.
	Cuts   uint64
	Events []Event
}

// Kind says what an Event does.
type Kind uint8

// The kinds of event.
const (
	acquire Kind = iota
	release
	route
)

// An Event is an api.Event in its normal form: fields that its kind does not use
// are zero, so that repeats are equal.
type Event struct {
	_    struct{} `cbor:",toarray"`
	Kind Kind
	Time hop.Time
	// Addr has 4 or 16 bytes.
	Addr        []byte
	Workload    []byte
	Service     string
	Role        hop.Role
	Port        uint16
	Backend     string
	BackendPort uint16
	// Archived says that the archive has a copy, which counts from From.
	Archived bool
	From     hop.Time
	// Ended says that an event in the archive ends this acquire.
	Ended bool
}

func newEvent(e api.Event) Event {
	out := Event{Time: hop.At(e.Time)}
	if e.Kind == api.Route {
		out.Kind, out.Service, out.Port = route, e.Service, e.Port
		if e.Backend != "" {
			out.Backend, out.BackendPort = e.Backend, e.BackendPort
		}
		return out
	}
	out.Kind, out.Addr, out.Workload = release, e.Address.Unmap().AsSlice(), []byte(e.Workload)
	if e.Kind == api.Acquire {
		out.Kind, out.Service = acquire, e.Service
		switch e.Role {
		case api.RoleProxy:
			out.Role = hop.Proxy
		case api.RoleGateway:
			out.Role = hop.Gateway
		}
	}
	return out
}

// Check returns an error if Prepare can't have made the batch.
func (b Batch) Check() error {
	for i, e := range b.Events {
		addressed := len(e.Addr) == 4 || len(e.Addr) == 16
		if e.Kind > route || e.Role > hop.Gateway || e.Time < 0 || e.Time == hop.Forever ||
			addressed == (e.Kind == route) || len(e.Workload) > api.MaxNameBytes {
			return fmt.Errorf("lease event %d is malformed", i)
		}
	}
	return nil
}

// noService stands for a name that has no id yet. No stored event has it.
const noService = hop.MaxServices

func (s *services) lookup(name string) hop.ServiceID {
	if id, ok := s.ids[name]; ok || name == "" {
		return id
	}
	return noService
}

func (s *services) record(e *Event) record {
	r := record{fact{time: e.Time, from: e.Time, release: e.Kind == release, ended: e.Ended}, e.Workload}
	r.addr[10], r.addr[11] = 0xff, 0xff
	copy(r.addr[len(r.addr)-len(e.Addr):], e.Addr)
	r.party = hop.NewParty(s.lookup(e.Service), e.Role)
	return r
}

func (s *services) routeEvent(e *Event) routeEvent {
	return routeEvent{Route{s.lookup(e.Service), e.Port, s.lookup(e.Backend), e.BackendPort}, e.Time}
}

// firstCopy returns when the event counts from, if memory has it already.
func (c *contents) firstCopy(e *Event) (from hop.Time, ok bool) {
	if e.Kind == route {
		from, ok = c.routes.from[c.services.routeEvent(e)]
		return from, ok
	}
	if first := c.store.find(c.services.record(e)); first != nil {
		return first.from, true
	}
	return 0, false
}

// Prepare turns valid events into a Batch. It reads the archive only for those
// that are older than Horizon and not in memory.
func (t *Table) Prepare(events []api.Event) (Batch, error) {
	for {
		b := Batch{Events: make([]Event, len(events))}
		for i, e := range events {
			b.Events[i] = newEvent(e)
		}
		t.mu.RLock()
		b.Cuts = t.cuts
		segments := t.segments
		t.mu.RUnlock()
		err := t.consultArchive(b, segments)
		if t.isCurrent(segments) {
			return b, err
		}
	}
}

// consultArchive fills in what segments say of the batch's events.
func (t *Table) consultArchive(b Batch, segments []*segment) error {
	type question struct {
		record
		event *Event
	}
	var questions []question
	for chunk := range slices.Chunk(b.Events, lockedEvents) {
		t.mu.RLock()
		for i := range chunk {
			if e := &chunk[i]; e.Kind != route && t.expired <= e.Time && e.Time < t.horizon {
				if _, ok := t.firstCopy(e); !ok {
					questions = append(questions, question{t.services.record(e), e})
				}
			}
		}
		t.mu.RUnlock()
	}
	slices.SortFunc(questions, func(a, b question) int { return a.compare(b.record) })

	// One segment at a time, so that memory does not grow with the archive.
	var errs []error
	for _, s := range segments {
		open := slices.DeleteFunc(slices.Clone(questions), func(q question) bool {
			return q.event.Archived || q.time >= s.Horizon
		})
		addresses := make([]address, len(open))
		for i, q := range open {
			addresses[i] = q.addr
		}
		errs = append(errs, t.readSegment(s, slices.Compact(addresses), func(a address, archived []record) {
			ending := newEnding(archived)
			for ; len(open) > 0 && open[0].addr.compare(a) <= 0; open = open[1:] {
				q := open[0]
				if i, ok := slices.BinarySearchFunc(archived, q.record, record.compare); ok {
					q.event.Archived, q.event.From = true, archived[i].from
				}
				q.event.Ended = q.event.Ended || q.addr == a && ending.ends(q.record)
			}
		}))
	}
	return errors.Join(errs...)
}
