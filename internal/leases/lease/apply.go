package lease

import (
	"bytes"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// lockedEvents is how many events are handled under one hold of the lock. At
// under a microsecond each, nobody waits a millisecond.
const lockedEvents = 512

// An Outcome is what came of a batch.
type Outcome struct {
	// TooLate lists the events, repeats included, that count from after their time.
	TooLate []Verdict
	// Added counts the new events, whose times lie in [Oldest, Newest].
	Added          int
	Oldest, Newest hop.Time
	// Handovers counts the new acquires of an address whose previous event named
	// another workload.
	Handovers int
}

// A Verdict says that the batch's event Index counts only for flows from From on.
type Verdict struct {
	_     struct{} `cbor:",toarray"`
	Index int
	From  hop.Time
}

// Apply adds a batch at a position later than all before it. New events from before
// fixedBefore count only from then on. A refusal changes nothing.
func (t *Table) Apply(at Position, b Batch, fixedBefore hop.Time) (Outcome, *api.Error) {
	room, refusal := t.admit(b)
	if refusal != nil {
		return Outcome{}, refusal
	}
	t.mu.Lock()
	t.store = room
	out, ports := Outcome{Oldest: hop.Forever}, []port(nil)
	for i := range b.Events {
		if i%lockedEvents == lockedEvents-1 {
			t.mu.Unlock()
			t.mu.Lock() // Readers that were waiting go first.
		}
		e := &b.Events[i]
		from, repeat := t.firstCopy(e)
		switch {
		case repeat:
		case e.Archived:
			from = e.From
		default:
			from = max(e.Time, fixedBefore)
			if e.Kind == route {
				ports = append(ports, t.addRoute(e, from))
			} else {
				t.addLease(e, at, from, &out)
			}
			out.Added, out.Oldest, out.Newest = out.Added+1, min(out.Oldest, e.Time), max(out.Newest, e.Time)
		}
		if from > e.Time {
			out.TooLate = append(out.TooLate, Verdict{Index: i, From: from})
		}
	}
	t.mu.Unlock()
	t.resolveRoutes(ports)
	return out, nil
}

// admit returns the store with room for the batch, or why it is refused.
func (t *Table) admit(b Batch) (store, *api.Error) {
	events, workloadBytes, names := 0, 0, map[string]bool{}
	for i := range b.Events {
		e := &b.Events[i]
		if _, repeat := t.firstCopy(e); repeat {
			continue
		}
		if e.Time < t.expired {
			return store{}, api.Errorf(api.CodeExpired, "events[%d]: time %s is older than all history, which starts at %s",
				i, e.Time.UTC().Format(time.RFC3339), t.expired.UTC().Format(time.RFC3339))
		}
		if e.Kind != route && e.Time < t.horizon && b.Cuts != t.cuts {
			return store{}, api.Errorf(api.CodeOverloaded, "old leases were archived while this request was on its way; send it again")
		}
		events, workloadBytes = events+1, workloadBytes+len(e.Workload)
		for _, name := range []string{e.Service, e.Backend} {
			if t.services.lookup(name) == noService {
				names[name] = true
			}
		}
		if len(t.services.names)+len(names) > t.maxServices {
			return store{}, api.Errorf(api.CodeInvalid,
				"events[%d]: a cluster holds at most %d service names; is a workload's id being sent as its service?", i, t.maxServices-1)
		}
	}
	room := t.store
	room.reserve(events, workloadBytes)
	return room, nil
}

func (t *Table) internNames(e *Event) {
	for _, name := range []string{e.Service, e.Backend} {
		if name != "" {
			t.services.intern(name)
		}
	}
}

func (t *Table) addLease(e *Event, at Position, from hop.Time, out *Outcome) {
	t.internNames(e)
	r := t.services.record(e)
	r.from = from
	if !r.release {
		if last := t.store.last(r.addr); last != nil && !bytes.Equal(t.store.record(last).workload, r.workload) {
			out.Handovers++
		}
		if since := &t.services.roles[r.party.Service()][e.Role]; from < *since {
			*since = from
			if r.party.Middlebox() {
				t.routes.invalidate(from)
			}
		}
	}
	t.store.add(r, at)
}

func (t *Table) addRoute(e *Event, from hop.Time) port {
	t.internNames(e)
	event := t.services.routeEvent(e)
	t.routes.add(routeRecord{event, from})
	return event.port()
}

func (t *Table) resolveRoutes(ports []port) {
	slices.Sort(ports)
	for _, p := range slices.Compact(ports) {
		spans := t.routes.resolve(p)
		t.mu.Lock()
		t.routes.setSpans(p, spans)
		t.mu.Unlock()
	}
}
