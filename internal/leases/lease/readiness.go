package lease

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A readyState is what a source says of a service. At one instant the greatest wins.
type readyState uint8

const (
	saysUnready readyState = iota
	saysReady
	// saysNothing is for a source that has been retired.
	saysNothing
	// leftOut is for a statement that a resync did not repeat, or that has left retention.
	leftOut
)

// A statement holds from Time until the source's next one about the service.
type statement struct {
	_       struct{} `cbor:",toarray"`
	Service hop.ServiceID
	Source  sourceID
	Time    hop.Time
	State   readyState
}

func (s statement) compare(o statement) int {
	return cmp.Or(cmp.Compare(s.Source, o.Source), cmp.Compare(s.Time, o.Time), cmp.Compare(s.State, o.State))
}

// A readinessTable keeps the statements of the whole retention in memory. They change
// no owner, so none is ever too late. Table.mu guards it.
type readinessTable struct {
	// all is only appended to, so a snapshot can share it.
	all []statement
	// byService has them sorted.
	byService map[hop.ServiceID][]statement
	weights   weights
}

func newReadinessTable(statements []statement) *readinessTable {
	t := &readinessTable{byService: map[hop.ServiceID][]statement{}}
	t.add(slices.Clone(statements))
	return t
}

func (t *readinessTable) has(s statement) bool {
	_, found := slices.BinarySearchFunc(t.byService[s.Service], s, statement.compare)
	return found
}

// add takes over the statements, and keeps those that are new.
func (t *readinessTable) add(said []statement) (added int) {
	slices.SortFunc(said, func(a, b statement) int { return cmp.Or(cmp.Compare(a.Service, b.Service), a.compare(b)) })
	said = slices.DeleteFunc(slices.Compact(said), t.has)
	for _, s := range said {
		t.weights.charge(s.Source, statementBytes, 0)
	}
	t.all, added = append(t.all, said...), len(said)
	for len(said) > 0 {
		service := said[0].Service
		n := sort.Search(len(said), func(i int) bool { return said[i].Service > service })
		t.byService[service], said = merged(t.byService[service], said[:n]), said[n:]
	}
	return added
}

// merged adds sorted statements to a sorted list, and moves each of those at most once.
func merged(list, more []statement) []statement {
	end := len(list)
	list = append(list, more...)
	for i, s := range slices.Backward(more) {
		at, _ := slices.BinarySearchFunc(list[:end], s, statement.compare)
		copy(list[at+i+1:], list[at:end])
		list[at+i], end = s, at
	}
	return list
}

func (t *Table) statement(b *Batch, e *Event) statement {
	return t.statementBy(t.sources.intern(b.Source), b, e)
}

func (t *Table) statementBy(source sourceID, b *Batch, e *Event) statement {
	s := statement{Service: t.services.lookup(e.Service), Source: source, Time: e.Time}
	if e.Kind == ready {
		s.State = saysReady
	}
	if b.VouchedBefore != 0 { // An epoch's resync says again what has been withdrawn.
		for _, earlier := range saidBy(t.readiness.byService[s.Service], s.Source, hop.Forever) {
			if earlier.State >= saysNothing {
				s.Time = max(s.Time, earlier.Time+1)
			}
		}
	}
	return s
}

// lastWords yields what a source has last said of each service, unless that has been withdrawn.
func (t *readinessTable) lastWords(source sourceID) iter.Seq[statement] {
	return func(yield func(statement) bool) {
		for _, service := range slices.Sorted(maps.Keys(t.byService)) {
			said := saidBy(t.byService[service], source, hop.Forever)
			if n := len(said); n > 0 && said[n-1].State < saysNothing && !yield(said[n-1]) {
				return
			}
		}
	}
}

// withdraw ends what a source has last said, unless it is listed, at progress or that statement.
func (t *readinessTable) withdraw(source sourceID, progress hop.Time, as readyState, listed Resync) {
	for s := range t.lastWords(source) {
		if !listed[s.fingerprint()] {
			t.add([]statement{{Service: s.Service, Source: source, Time: max(progress, s.Time), State: as}})
		}
	}
}

// saidBy returns one source's statements up to a time.
func saidBy(sorted []statement, source sourceID, at hop.Time) []statement {
	sorted = sorted[sort.Search(len(sorted), func(i int) bool { return sorted[i].Source >= source }):]
	return sorted[:sort.Search(len(sorted), func(i int) bool { return sorted[i].Source > source || sorted[i].Time > at })]
}

// lastRun returns the statements at the end of said that agree with its last.
func lastRun(said []statement) []statement {
	first := len(said)
	for first > 0 && said[first-1].State == said[len(said)-1].State {
		first--
	}
	return said[first:]
}

// without returns the table less the statements that no time from before on needs. Only the
// start of an unready run is kept past that. The last of another kind leaves a mark, so that a
// repeat of an older one changes nothing. Earlier releases left none.
func (t *readinessTable) without(before hop.Time, replaying bool) *readinessTable {
	kept, marks := map[statement]bool{}, []statement{}
	for _, rest := range t.byService {
		for ; len(rest) > 0; rest = rest[len(saidBy(rest, rest[0].Source, hop.Forever)):] {
			said := saidBy(rest, rest[0].Source, before-1)
			if run := lastRun(said); len(run) > 0 && run[0].State == saysUnready {
				kept[run[0]], said = true, said[:len(said)-len(run)]
			}
			if len(said) == 0 || replaying {
				continue
			}
			if last := said[len(said)-1]; last.State == leftOut {
				kept[last] = true
			} else {
				last.State = leftOut
				marks = append(marks, last)
			}
		}
	}
	next := t.less(func(s statement) bool { return s.Time < before && !kept[s] })
	if len(marks) > 0 { // Each stands for one that was dropped, so next is a new table.
		next.add(marks)
	}
	return next
}

// of returns the table with only the statements about the services that are in use.
func (t *readinessTable) of(inUse []bool) *readinessTable {
	return t.less(func(s statement) bool { return !inUse[s.Service] })
}

func (t *readinessTable) less(needless func(statement) bool) *readinessTable {
	if !slices.ContainsFunc(t.all, needless) {
		return t
	}
	return newReadinessTable(slices.DeleteFunc(slices.Clone(t.all), needless))
}

// UnreadySince returns since when a service has had no ready workloads, if that is so at
// the given time. Every source that has spoken of it must agree, and no other source may
// hold a lease for it. That last check sees only the leases that are in memory.
func (t *Table) UnreadySince(service hop.ServiceID, at hop.Time) (since hop.Time, ok bool) {
	since, ok, _ = t.unreadiness(service, at)
	return since, ok
}

// unreadiness is UnreadySince, and also returns the first later time at which that may change.
func (t *Table) unreadiness(service hop.ServiceID, at hop.Time) (since hop.Time, ok bool, change hop.Time) {
	t.mu.RLock()
	rest := slices.Clone(t.readiness.byService[service])
	t.mu.RUnlock()
	// A source's word stands for its leases up to this time. One that was retired may have acquired more.
	spoken, ready := map[sourceID]hop.Time{unknownSource: hop.Forever}, false
	for change = hop.Forever; len(rest) > 0; {
		source := rest[0].Source
		said, all := saidBy(rest, source, at), saidBy(rest, source, hop.Forever)
		if rest = rest[len(all):]; len(said) < len(all) {
			change = min(change, all[len(said)].Time)
		}
		switch run := lastRun(said); {
		case len(run) == 0 || run[0].State == leftOut:
		case run[0].State == saysNothing:
			spoken[source] = run[len(run)-1].Time
		case run[0].State == saysUnready:
			since, ok, spoken[source] = max(since, run[0].Time), true, hop.Forever
		default:
			ready = true
		}
	}
	if ready || !ok {
		return 0, false, change
	}
	for _, held := range t.heldUnspoken(service, spoken) {
		switch {
		case held.has(at):
			return 0, false, min(change, held.Until)
		case held.From > at:
			change = min(change, held.From)
		default:
			since = max(since, held.Until)
		}
	}
	return since, true, change
}

// UnreadyIn reports whether a service had no ready workloads at some time in a window, and returns the first
// later window that may differ.
func (t *Table) UnreadyIn(service hop.ServiceID, w hop.Window) (unready bool, until hop.Window) {
	_, unready, change := t.unreadiness(service, w.Start())
	for at := change; !unready && at < w.End(); {
		_, unready, at = t.unreadiness(service, at)
	}
	return unready, max(w+1, change.Window())
}

// heldUnspoken returns when a service's acquires hold, or its claims may, but for those that their sources' words stand for.
func (t *Table) heldUnspoken(service hop.ServiceID, spoken map[sourceID]hop.Time) (held []period) {
	unspoken := func(f *fact) bool {
		if f.party.Service() != service {
			return false
		}
		upTo, ok := spoken[f.source]
		return !ok || f.time > upTo
	}
	read := map[address.Address]bool{}
	for e := range t.freeze().events {
		if !unspoken(&e.fact) || read[e.addr] {
			continue
		}
		read[e.addr] = true
		t.mu.RLock()
		records := t.store.appendRecords(nil, e.addr, newest, 0, hop.Forever)
		t.mu.RUnlock()
		slices.SortFunc(records, record.compare)
		_, revisions := revisionsOf(records)
		for _, v := range revisions {
			if unspoken(&records[v.record].fact) {
				held = append(held, v.possible())
			}
		}
		for _, c := range appendTenures(nil, records) {
			if slices.ContainsFunc(copiesOf(records, c), func(r record) bool { return unspoken(&r.fact) }) {
				held = append(held, newPeriod(c.from, c.until))
			}
		}
	}
	return held
}
