package join

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// The ends of a request. Its callee is its backend, or the middlebox if it had none.
const (
	client = iota
	callee
	middlebox
	requestEnds
)

// A request is a line of an access log. Unlike a flow it has three ends, and lasts for some time.
type request struct {
	// An end is attributed only if it has one owner all through [from, last]. Last is never past the
	// window in which the request ended, so the leases that settle a window settle its requests.
	from, last hop.Time
	// ends has names, and never ids.
	ends     [requestEnds]endWord
	upstream uint32
	port     uint16 // The callee's.
	// silence is how many seconds before from its backend last answered, if that did not answer this request.
	silence uint16
	flags   requestFlags
	grade   hop.Grade
}

// needsMiddlebox reports whether that end's owner may bear on how the request counts. It stands in for a silent backend that has changed hands.
func (r *request) needsMiddlebox() bool { return r.flags&bySidecar == 0 || r.silence != 0 }

const (
	// forgotten is the silence of a backend that last answered over api.MaxRequestSpan ago, which is as far back as owners are checked.
	forgotten = math.MaxUint16
	// changedHands stands for the owner of a silent backend that may not be the one that was meant.
	changedHands = hop.NoMiddlebox
	// stalled is the grade of an open connection that gets no answer. No row has it.
	stalled hop.Grade = math.MaxUint8
)

type requestFlags uint8

const (
	erred requestFlags = 1 << iota
	noBackend
	bySidecar
	// tooLong says that it may have begun over api.MaxRequestSpan before it ended, so no end is attributed.
	tooLong
)

// Reach returns a time that is no later than the first whose owners bear on a batch's requests, or
// zero if it has none. It decodes no more than their durations.
func Reach(b *wire.Batch) hop.Time {
	if !b.Requests || b.Flows == 0 {
		return 0
	}
	return max(1, hop.Time(b.Earliest).Add(-min(b.LongestSpan(), api.MaxRequestSpan)))
}

// reach returns the times whose owners may bear on the block.
func (b Block) reach() Period {
	if b.Reach == 0 {
		return b.period()
	}
	return Period{min(b.Reach-1, b.Earliest), b.Latest.Window().End()}
}

// requests yields the requests of a batch that ended in p, in order. Each chunk refers to d.wide, and lasts until the next.
func (d *decoder) requests(b *wire.Batch, p Period) iter.Seq[[]request] {
	return func(yield func([]request) bool) {
		if !b.Requests {
			return
		}
		d.open(b, p)
		times, ports, details := d.columns.Times(), d.columns.DstPorts(), d.columns.Details()
		ips := [requestEnds][]wire.Addr{d.columns.Srcs(), details.Backends, d.columns.Dsts()}
		for at := 0; at < len(times); at += chunkFlows {
			chunk := d.requestChunk[:min(chunkFlows, len(times)-at)]
			for i := range chunk {
				r, n := &chunk[i], at+i
				ended, precision := hop.Time(times[n]), hop.Time(details.Precision(n))
				span := hop.Time(details.Duration(n)) + precision
				r.from, r.last = max(0, ended-span), min(ended+precision, ended.Window().End()-1)
				r.upstream, r.port = details.Upstreams[n], uint16(details.BackendPorts[n])
				r.flags = erred*requestFlags(oneIf(wire.IsError(details.Status(n)))) | bySidecar*requestFlags(oneIf(details.Sidecar(n)))
				r.grade, r.silence = gradeOf(details, n), silenceOf(details, n, time.Duration(span))
				if span > hop.Time(api.MaxRequestSpan) {
					r.from, r.flags = r.last, r.flags|tooLong
				}
				if ips[callee][n] == (wire.Addr{}) {
					ips[callee][n], r.port, r.silence, r.flags = ips[middlebox][n], uint16(ports[n]), 0, r.flags|noBackend
				}
			}
			d.wide = slices.Grow(d.wide[:0], requestEnds*len(chunk))
			named := d.chunk[:len(chunk)]
			for e := range ips {
				clear(named)
				d.name(named, source, ips[e][at:])
				for i := range chunk {
					chunk[i].ends[e] = named[i].ends[source]
				}
			}
			if !yield(chunk) {
				return
			}
		}
	}
}

func gradeOf(d *wire.Details, i int) hop.Grade {
	switch {
	case d.Stalled(i):
		return stalled
	case d.Interrupted(i):
		return hop.Interrupted
	}
	return 0
}

func silenceOf(d *wire.Details, i int, span time.Duration) uint16 {
	seconds := d.SilentSeconds(i)
	if seconds > 0 && time.Duration(seconds)*time.Second > api.MaxRequestSpan-span {
		return forgotten
	}
	return uint16(seconds)
}

// A joinedRequest is ready to be counted or moved.
type joinedRequest struct {
	window   hop.Window
	hop      hop.Key
	via      hop.Party // Of its middlebox, or hop.NoMiddlebox.
	upstream uint32
	ip       hop.IPHash // Its callee's, if it had an error.
	flags    requestFlags
	grade    hop.Grade
}

func (j *joinedRequest) set(r *request, wide wideAddresses, owners *[requestEnds]hop.Party, ipsFrom hop.Time) {
	if j.ip = 0; r.flags&erred != 0 {
		var spare address.Address
		j.ip = hop.HashIP(wide.address(r.ends[callee], &spare).IP)
	}
	if r.flags&tooLong != 0 {
		owners = new([requestEnds]hop.Party)
	}
	if w := r.ends[client]; w.isWide() && wide.at(w).IP == (address.IP{}) { // The log hides its client.
		owners = &[requestEnds]hop.Party{callee: owners[callee], middlebox: owners[middlebox]}
	}
	j.window, j.hop, j.upstream, j.flags = r.last.Window(), hop.NewKey(owners[client], owners[callee], r.port), r.upstream, r.flags
	if owners[callee] == changedHands {
		j.hop, j.flags = hop.NewKey(owners[client], owners[middlebox], 0), j.flags|noBackend
	}
	if j.grade = r.grade; r.grade == stalled {
		j.upstream = 0
	} else if j.flags&(noBackend|erred) == noBackend|erred && r.upstream != 0 { // An answer moves it to its upstream's edge, by rows that have no grade.
		j.grade = 0
	}
	if j.via = hop.NewParty(owners[middlebox].Service(), hop.Plain); r.flags&bySidecar != 0 {
		if j.via = hop.NoMiddlebox; j.upstream != 0 && j.window.Start() >= ipsFrom {
			j.placeUpstream(r, wide)
		}
	}
}

// placeUpstream ties a sidecar's upstream to the address that was called, since all sidecars share one log, and two meshes may have one name.
// An error with no backend says whose that address is. A call straight to a backend shows nothing of an upstream.
func (j *joinedRequest) placeUpstream(r *request, wide wideAddresses) {
	var spares [2]address.Address
	called := wide.address(r.ends[middlebox], &spares[0]).IP
	if j.upstream = upstreamAt(j.upstream, called); j.flags&(noBackend|erred) == noBackend|erred {
		j.via = hop.NewParty(j.hop.Callee().Service(), hop.Plain)
	} else if called == wide.address(r.ends[callee], &spares[1]).IP {
		j.upstream = 0
	}
}

func upstreamAt(upstream uint32, called address.IP) uint32 {
	const mix = 0x9E3779B97F4A7C15
	sum := uint64(upstream) * mix
	for _, word := range called {
		sum = (sum ^ sum>>32 ^ uint64(word)) * mix
	}
	return max(1, uint32(sum>>32))
}

// countRequests adds a batch's requests to t, and to the indexer unless they are late.
func (j *Joiner) countRequests(t *Tally, b *wire.Batch, p Period, late bool) {
	for requests, joined := range j.joinRequests(b, p) {
		if t.addRequests(joined, 1, late, j.mover.ipsFrom); !late {
			j.indexer.requests.add(requests, j.decoder.wide)
		}
	}
}

// joinRequests is joinBatch for a batch of requests.
func (j *Joiner) joinRequests(b *wire.Batch, p Period) iter.Seq2[[]request, []joinedRequest] {
	return func(yield func([]request, []joinedRequest) bool) {
		for requests := range j.decoder.requests(b, p) {
			var found [requestEnds]parties
			for e := range found {
				j.owners.resolveThrough(&found[e], j.decoder.chunk[:len(requests)], requests, e, j.decoder.wide, j.at)
			}
			joined := j.joinedRequests[:len(requests)]
			for i := range joined {
				joined[i].set(&requests[i], j.decoder.wide, &[...]hop.Party{found[client][i], found[callee][i], found[middlebox][i]}, j.mover.ipsFrom)
			}
			if !yield(requests, joined) {
				return
			}
		}
	}
}

// resolveThrough is resolve for one end of a chunk of requests. Spare is memory for as many flows.
func (o *owners) resolveThrough(found *parties, spare []flow, requests []request, e int, wide wideAddresses, v version) {
	for i := range spare {
		spare[i].ends[source] = requests[i].ends[e]
	}
	recent := max(o.recent, o.horizon)
	o.fetchSome(spare, source, o.identify(&o.probe, found, spare, source, wide))
	for i := range requests {
		r, w := &requests[i], spare[i].ends[source]
		if slot(found[i]) != slow && r.from >= recent && (e != callee || r.silence == 0) {
			continue
		}
		if found[i] = o.ownerOfEnd(w, wide, r, e, v); w.hasID() && o.tenures[w.id()].isSteady(v, recent) {
			o.slots[w.id()] = o.slots[w.id()]&^slow | slot(o.tenures[w.id()].last.party())
		}
	}
}

// ownerOfEnd returns who owned an end that has been looked up all through a request, or nobody. A backend that did not answer
// belongs to whoever had it when it last did, unless no upstream shows that the same one was meant.
//
// Invariant: only a second owner is a change of hands. A time with no owner, or too long ago to check, is no evidence of one. Nor is a range's.
func (o *owners) ownerOfEnd(w endWord, wide wideAddresses, r *request, e int, v version) hop.Party {
	if e != callee || r.silence == 0 {
		return o.soleOwner(w, wide, r.from, r.last, v)
	}
	since := r.from.Add(-time.Duration(r.silence) * time.Second)
	if r.silence == forgotten {
		since = r.last.Add(-api.MaxRequestSpan)
	}
	answerer, same := o.owner(w, wide, max(0, since), v)
	meant := answerer != 0 && r.silence != forgotten && r.upstream != 0
	for only := answerer; same.Until <= r.last; {
		var next hop.Party
		next, same = o.owner(w, wide, same.Until, v)
		if only = cmp.Or(only, next); next == 0 || next == only {
			continue
		}
		if meant && o.fellToRange(w, wide, answerer, max(0, since), r.last, v) {
			return answerer
		}
		return changedHands
	}
	if !meant {
		return o.soleOwner(w, wide, r.from, r.last, v)
	}
	return answerer
}

// soleOwner returns who owned an address all through [from, last], or nobody.
func (o *owners) soleOwner(w endWord, wide wideAddresses, from, last hop.Time, v version) hop.Party {
	first, same := o.owner(w, wide, from, v)
	for same.Until <= last && first != 0 {
		var next hop.Party
		if next, same = o.owner(w, wide, same.Until, v); next != first {
			return 0
		}
	}
	return first
}

// lookedUp returns an end with its id, if the table lists it.
func (o *owners) lookedUp(w endWord, wide wideAddresses) endWord {
	if id, listed := o.find(wide.key(w), wide.at(w)); listed {
		return w.withID(id)
	}
	return w
}

// judgeRequest adds a request to those that move, if its owners differ between the two versions.
func (m *mover) judgeRequest(r *request, wide wideAddresses) {
	if r.last < m.settled {
		return
	}
	var was, is [requestEnds]hop.Party
	for e, w := range r.ends {
		w = m.owners.lookedUp(w, wide)
		was[e], is[e] = m.owners.ownerOfEnd(w, wide, r, e, m.was), m.owners.ownerOfEnd(w, wide, r, e, m.is)
	}
	var before, after joinedRequest
	before.set(r, wide, &was, m.ipsFrom)
	if after.set(r, wide, &is, m.ipsFrom); before != after {
		m.retractedRequests, m.assertedRequests = append(m.retractedRequests, before), append(m.assertedRequests, after)
	}
}

// mayMove reports whether an end that has no id may be a suspect. The sieve must have those that are listed.
func (m *mover) mayMove(w endWord, wide wideAddresses) bool {
	return m.suspects.all || m.sieve.passes(wide.key(w)) || m.suspects.inRange(w, wide)
}

// judgeSuspects judges those of some requests that may have a suspect at an end.
func (m *mover) judgeSuspects(requests []request, wide wideAddresses) {
	for i := range requests {
		if r := &requests[i]; m.mayMove(r.ends[client], wide) || m.mayMove(r.ends[callee], wide) || m.mayMove(r.ends[middlebox], wide) {
			m.judgeRequest(r, wide)
		}
	}
}

// addRequests adds n for each request. They may be in any order.
func (t *Tally) addRequests(all []joinedRequest, n int64, late bool, ipsFrom hop.Time) {
	var spare [chunkFlows]joinedRequest
	for requests := range slices.Chunk(all, chunkFlows) {
		for len(requests) > 0 {
			window, via, grade := requests[0].window, requests[0].via, requests[0].grade
			lists := &t.requestKeys
			for i := range lists {
				lists[i] = lists[i][:0]
			}
			rest := spare[:0]
			for i := range requests {
				if r := &requests[i]; r.window == window && r.via == via && r.grade == grade {
					r.appendKeys(lists)
				} else {
					rest = append(rest, *r)
				}
			}
			if late || window.Start() < ipsFrom {
				lists[erredAt] = lists[erredAt][:0]
			}
			t.addRequestKeys(deltaKey{window: window, late: late, via: via, grade: grade}, n)
			requests = rest
		}
	}
}

// addRequestKeys adds n for each of the requestKeys, which are of one window, one middlebox and one grade.
func (t *Tally) addRequestKeys(of deltaKey, n int64) {
	for i, keys := range t.requestKeys {
		if len(keys) == 0 {
			continue
		}
		s, key := requestSums[i], of
		if key.kind = s.kind; s.direct {
			key.via = hop.NoMiddlebox
		} else if s.kind == hop.Witness {
			key.via = 0
		}
		if s.kind != hop.Request {
			key.grade = 0
		}
		if s.kind == hop.ErredAt {
			key.via = 0
		}
		if c := &t.counters(key)[s.measure]; n == 1 && !of.late {
			c.count(keys)
		} else {
			c.add(keys, n)
		}
	}
}

// The sums that a request may add to. Each that counts errors follows the one that they are part of.
const (
	toBackend = 2 * iota
	toMiddlebox
	unserved
	witnessed
	served
	erredAt = served + 1
)

var requestSums = [...]struct {
	kind    hop.Kind
	measure int
	direct  bool // The middlebox is the callee, and not on the way.
}{
	toBackend: {kind: hop.Request}, {kind: hop.Request, measure: 1},
	toMiddlebox: {kind: hop.Request, direct: true}, {kind: hop.Request, measure: 1, direct: true},
	unserved: {kind: hop.Unserved}, {kind: hop.Unserved, measure: 1},
	witnessed: {kind: hop.Witness}, {kind: hop.Witness, measure: 1},
	served:  {kind: hop.Served},
	erredAt: {kind: hop.ErredAt},
}

func (j *joinedRequest) appendKeys(lists *[len(requestSums)][]hop.Key) {
	sum, failed := toBackend, j.flags&erred != 0
	switch {
	case j.grade == stalled:
		if sum, failed = witnessed, true; j.flags&noBackend != 0 || j.hop.Caller().Service() == hop.Unattributed || j.hop.Callee().Service() == hop.Unattributed {
			return
		}
	case j.flags&noBackend != 0:
		if sum = toMiddlebox; failed && j.upstream != 0 {
			key := hop.UpstreamKey(j.hop.Caller(), j.upstream)
			lists[unserved], lists[unserved+1] = append(lists[unserved], key), append(lists[unserved+1], key)
		}
	case j.upstream != 0 && j.hop.Callee().Service() != hop.Unattributed:
		lists[served] = append(lists[served], hop.UpstreamKey(j.hop.Callee(), j.upstream))
	}
	if lists[sum] = append(lists[sum], j.hop); failed {
		lists[sum+1] = append(lists[sum+1], j.hop)
	}
	if failed && sum == toBackend && hasIP(j.hop.Callee()) {
		lists[erredAt] = append(lists[erredAt], hop.IPKey(j.ip, j.hop.Callee(), 0))
	}
}
