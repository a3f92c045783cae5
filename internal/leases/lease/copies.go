package lease

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A pass is one walk over a batch's events. It remembers what the store has of those that
// have many copies or neighbours, so that the walk costs each of those once.
type pass struct {
	crowds    map[eventKey]*crowd
	addresses map[address.Address]*acquires
	// sorted has the records of some addresses, as they were when first asked for.
	sorted map[address.Address][]record
}

// An eventKey is the same for the copies of one event.
type eventKey struct {
	addr     address.Address
	party    hop.Party
	time     hop.Time
	release  bool
	workload string
}

func (r *record) key() eventKey {
	return eventKey{r.addr, r.party, r.time, r.is(isRelease), string(r.workload)}
}

// A copyKind is what a copy adds to its event, apart from labels.
type copyKind struct {
	source       sourceID
	flags        flags
	verdict, end hop.Time
}

func (r *record) kind() copyKind { return copyKind{r.source, r.flags, r.verdict, r.end()} }

// A crowd sums up the copies of an event that has over usualEvents, so that a further one costs the same however many there are.
type crowd struct {
	// firsts has the first copy of each source with each set of flags, and extremes is beside it.
	firsts   []record
	extremes []extremes
	places   map[copyKind]int
	// byEnd has the first copy with each end, and labelled the copy with each end and labels.
	byEnd    map[copyKind]record
	labelled map[labelledCopy]record
}

// extremes are the copies with the first end, the last end and the first verdict. No other decides a term or a verdict.
type extremes [3]record

type labelledCopy struct {
	source  sourceID
	flags   flags
	details string
}

func newCrowd(copies []record) *crowd {
	c := &crowd{places: map[copyKind]int{}, byEnd: map[copyKind]record{}, labelled: map[labelledCopy]record{}}
	for _, r := range copies {
		c.add(r)
	}
	return c
}

func (c *crowd) add(r record) {
	i, known := c.places[copyKind{source: r.source, flags: r.flags}]
	if !known {
		i, c.firsts, c.extremes = len(c.firsts), append(c.firsts, r), append(c.extremes, extremes{r, r, r})
		c.places[copyKind{source: r.source, flags: r.flags}] = i
	}
	most := &c.extremes[i]
	for j, beats := range [...]bool{r.end() < most[0].end(), r.end() > most[1].end(), r.verdict < most[2].verdict} {
		if beats {
			most[j] = r
		}
	}
	sent := copyKind{source: r.source, flags: r.flags & (copyFlags | recalled), end: r.end()}
	if _, known := c.byEnd[sent]; !known {
		c.byEnd[sent] = r
	}
	c.labelled[labelledCopy{r.source, sent.flags, string(r.details)}] = r
}

// appendFor appends the copy that r repeats, if there is one, and then those that decide what becomes of it.
func (c *crowd) appendFor(dst []record, r *record) []record {
	same, repeats := c.labelled[labelledCopy{r.source, r.flags & copyFlags, string(r.details)}]
	if len(r.labels()) == 0 {
		same, repeats = c.byEnd[copyKind{source: r.source, flags: r.flags & copyFlags, end: r.end()}]
	}
	if repeats {
		dst = append(dst, same)
	}
	dst = append(dst, c.firsts...)
	for i := range c.extremes {
		for j := range c.extremes[i] {
			if other := &c.extremes[i][j]; other.kind() != c.firsts[i].kind() {
				dst = append(dst, *other)
			}
		}
	}
	return dst
}

// appendCopies appends the copies of r's event. Of a crowd it leaves out those that make no difference to r.
func (p *pass) appendCopies(dst []record, s *partitions, r *record) []record {
	c := p.crowdOf(r)
	if c == nil {
		all := s.of(r.addr).appendCopies(dst, r)
		if len(all)-len(dst) <= usualEvents {
			return all
		}
		if c = newCrowd(all[len(dst):]); p.crowds == nil {
			p.crowds = map[eventKey]*crowd{}
		}
		p.crowds[r.key()] = c
	}
	return c.appendFor(dst, r)
}

func (p *pass) crowdOf(r *record) *crowd {
	if len(p.crowds) == 0 {
		return nil
	}
	return p.crowds[r.key()]
}

// add stores a record.
func (p *pass) add(to *partitions, r *record, at Position) {
	s, i := to.add(r, at)
	if c := p.crowdOf(r); c != nil {
		c.add(s.record(i))
	}
}

// acquires has the extreme times of an address's acquires, up to the event newest.
type acquires struct {
	newest                         ref
	firstPromise, firstOwn, latest hop.Time
}

// acquiresAt sums up those at r's address. Its own are those of r's source, which is the batch's.
func (p *pass) acquiresAt(s *store, r *record) *acquires {
	a := p.addresses[r.addr]
	if a == nil {
		a = &acquires{firstPromise: hop.Forever, firstOwn: hop.Forever}
		if p.addresses == nil {
			p.addresses = map[address.Address]*acquires{}
		}
		p.addresses[r.addr] = a
	}
	last := s.last(r.addr)
	for i := last; i != a.newest; i = s.event(i).previous {
		if e := s.event(i); e.is(isClaim) {
			a.latest = hop.Forever // It may be later than any.
		} else if !e.is(isRelease) {
			if a.latest = max(a.latest, e.time); e.is(promised) {
				a.firstPromise = min(a.firstPromise, e.time)
			}
			if e.source == r.source {
				a.firstOwn = min(a.firstOwn, e.time)
			}
		}
	}
	a.newest = last
	return a
}

// foldRepeats gives all of a request's copies of one event the greatest of their labels, which
// are the ones that show. They are then repeats, and only one is stored. It returns the index
// of the first copy of each event.
func foldRepeats(events []Event) []int {
	type sent struct {
		time, end               hop.Time
		addr, workload, service string
		kind                    Kind
		hostBits                uint8
		role                    hop.Role
		untilReleased, sighted  bool
	}
	firsts, seen := make([]int, len(events)), make(map[sent]int, len(events))
	for i := range events {
		e := &events[i]
		key := sent{e.Time, e.End, string(e.Addr), string(e.Workload), e.Service, e.Kind, e.HostBits, e.Role, e.UntilReleased, e.Sighted}
		first, repeat := seen[key]
		if !repeat || !e.isLease() {
			seen[key], first = i, i
		}
		if firsts[i] = first; !slices.Equal(e.Labels, events[first].Labels) {
			events[first].Labels = packLabels(unpackLabels(e.Labels).with(unpackLabels(events[first].Labels)))
		}
	}
	for i, first := range firsts {
		events[i].Labels = events[first].Labels
	}
	return firsts
}
