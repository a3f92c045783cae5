package probe

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"
)

const (
	// refusalWait is how long a datagram waits for an ICMP error. With no reply it is not
	// failed, so in a crowd it waits only crowdedWait, to be seen passing.
	refusalWait = time.Second
	crowdedWait = 10 * time.Millisecond
	// passWait is how long the firewall may take to let a datagram through, as a program that reads an NFQUEUE can.
	passWait = handshakeWait
	// recentDatagrams is how many datagrams may come, on other CPUs, while one is in NAT.
	recentDatagrams = 1024
)

type datagram struct {
	call
	// resent is the fingerprint of a query's latest copy, if the first was not seen passing.
	fingerprint, resent uint32
	// place counts the datagrams before it, and its wait starts no sooner than theirs.
	place     int
	waitsFrom int64
	// after is as in its packet.
	after time.Time
	// id is a DNS query's, as in a packet.
	id uint32
	// mayBeShut says that its socket had a crossing since shutSince. If that was of its own exchange, foreseen
	// is where it went. unforeseen says that the probe asked too late to know, or had no room for all.
	shutSince             int64
	foreseen              netip.AddrPort
	mayBeShut, unforeseen bool
	// rerouted is where NAT sent it before the firewall had its say, if that was elsewhere.
	rerouted netip.AddrPort
	// displaced says that another of its exchange took the second gate's copy, while it may have been queued.
	displaced bool
	// overtaken says that an answer came before the query was seen passing. That may be to an earlier one with its id.
	overtaken bool
	// entry is conntrack's as the datagram passed, if it had one. It may be deleted before the datagram is concluded.
	entry *entry
	// passed says that it got through this machine's firewall, and query that it is a DNS query.
	vague, passed, query bool
}

// A datagramKey tells apart the datagrams that wait. Each DNS query is a call of its own.
type datagramKey struct {
	ends
	id uint32
}

func (d *datagram) key(to netip.AddrPort) datagramKey {
	return datagramKey{ends{d.protocol, d.opener, to}, d.id}
}

func (p *packet) key() datagramKey {
	if !p.query {
		return datagramKey{ends: p.ends}
	}
	return datagramKey{p.ends, p.id}
}

// A likeness is what a datagram keeps through the NAT of destinations.
type likeness struct {
	sender      ends
	fingerprint uint32
}

func (d *datagram) likeness() likeness {
	return likeness{senderOf(d.protocol, d.opener), d.fingerprint}
}

// isSlow reports whether d, by a time, has had as long to pass as any takes that is not queued.
func (d *datagram) isSlow(at time.Time) bool {
	return !d.passed && !d.query && at.Sub(time.Unix(0, d.waitsFrom)) > refusalWait
}

// datagrams follows the UDP and SCTP packets that the rules copy, one from each end in each
// sweep and every DNS query, and concludes all but those that are known to be replies.
type datagrams struct {
	*findings
	lookup lookup
	sweep  time.Duration
	// ipvs says that a packet which this machine sends may be one that it has seen already.
	ipvs bool
	// queued says that a program has an NFQUEUE.
	queued bool
	// held is the last time at which packets were found waiting in one.
	held time.Time

	// waiting has them by the ends that they came with, and translated those that NAT changed
	// by their real ends too.
	waiting, translated map[datagramKey]*datagram
	crossings           crossings
	// recent is a ring of the latest, and seen counts all that it has had.
	recent [recentDatagrams]*datagram
	seen   int
	// slow has those that left the ring, or were sent again, before they were seen passing.
	slow map[likeness]*datagram
	// latest is the time of the latest.
	latest    int64
	exchanges exchanges
	// expired is the time that expire last had.
	expired time.Time
}

func newDatagrams(f *findings, l lookup, sweep time.Duration) *datagrams {
	return &datagrams{
		findings: f, lookup: l, sweep: sweep,
		waiting: map[datagramKey]*datagram{}, translated: map[datagramKey]*datagram{}, slow: map[likeness]*datagram{},
	}
}

// holdsPackets reads the list of NFQUEUEs, whose third column is the number of packets that wait.
func holdsPackets(queues string) bool {
	for line := range strings.Lines(queues) {
		if columns := strings.Fields(line); len(columns) > 2 && columns[2] != "0" {
			return true
		}
	}
	return false
}

// arrive takes a packet before NAT and the firewall.
func (ds *datagrams) arrive(p *packet) {
	c := callOf(p)
	if last := ds.waiting[p.key()]; last != nil && last.isSlow(p.at) { // The sweep is shorter than its wait.
		ds.giveUp(last, true)
	}
	ds.catchUp(p)
	switch last := ds.waiting[p.key()]; {
	case last != nil && last.query && !last.passed:
		ds.forgetSlow(last, last.resent)
		last.resent, ds.slow[likeness{senderOf(p.protocol, p.src), p.fingerprint}] = p.fingerprint, last
	case !c.mayBeBetweenWorkloads() || last != nil || ds.ipvs && p.link == 0 && ds.same(p) != nil:
	case len(ds.waiting) >= maxWaiting:
		ds.lost++
	default:
		ds.latest = min(max(ds.latest, c.nanos), c.nanos+int64(maxDoubt)) // The clock may be set back.
		d := &datagram{call: c, place: ds.seen, waitsFrom: ds.latest, after: p.after, fingerprint: p.fingerprint, vague: p.vague, query: p.query, id: p.key().id}
		ds.foresee(d, p)
		if old := ds.recent[ds.seen%recentDatagrams]; old != nil && !old.passed && ds.waiting[old.key(old.dialled)] == old {
			ds.slow[old.likeness()] = old
		}
		ds.waiting[p.key()], ds.recent[ds.seen%recentDatagrams] = d, d
		ds.seen++
	}
}

// catchUp concludes the datagram before p of its exchange, if that has had its wait. A probe that is behind reads many sweeps between two reports.
func (ds *datagrams) catchUp(p *packet) {
	last, wait := ds.waiting[p.key()], min(refusalWait, ds.sweep*9/10) // The kernel may open a gate a tick early.
	if p.query {
		wait = handshakeWait
	}
	if last == nil || p.at.Sub(time.Unix(0, last.waitsFrom)) <= wait {
		return
	}
	if p.after.Sub(ds.expired) > refusalWait { // A call goes before its reply.
		ds.expire(p.after)
	}
	if ds.waiting[p.key()] == last {
		ds.giveUp(last, false)
	}
}

// same returns the datagram that p is a later sight of, if it still waits.
func (ds *datagrams) same(p *packet) *datagram {
	for i := ds.seen - 1; i >= max(0, ds.seen-recentDatagrams); i-- {
		if d := ds.recent[i%recentDatagrams]; d.fingerprint == p.fingerprint && ds.mayBe(d, p) {
			return d
		}
	}
	if d := ds.slow[likeness{senderOf(p.protocol, p.src), p.fingerprint}]; d != nil && ds.mayBe(d, p) {
		return d
	}
	return nil
}

func (ds *datagrams) mayBe(d *datagram, p *packet) bool {
	return d.opener == p.src && d.protocol == p.protocol && ds.waiting[d.key(d.dialled)] == d && (!d.foreseen.IsValid() || d.foreseen == p.dst)
}

// translate takes a packet whose destination NAT has changed, before the firewall.
func (ds *datagrams) translate(p *packet) {
	if d := ds.same(p); d != nil && !d.passed {
		d.rerouted = p.dst
	}
}

// pass takes a packet that the firewall has let through, with its real ends.
func (ds *datagrams) pass(p *packet) {
	if ds.carried = true; !p.query { // A query needs no entry.
		ds.carry(p.ends)
	}
	d := ds.waiting[p.key()]
	if d == nil || d.passed || d.isSlow(p.after) {
		if d != nil && ds.queued {
			d.displaced = true
		}
		if d = ds.same(p); d == nil || d.passed && !ds.ipvs {
			if d != nil && d.callee == p.dst { // It has come back from a guest that routes.
				d.calleeLink = p.outLink
			}
			if !p.query {
				ds.crossAlone(p)
			}
			return
		}
	}
	d.passed, d.callee, d.calleeLink = true, p.dst, p.outLink
	if !d.query {
		ds.entryOf(d)
	}
	if p.after.Sub(time.Unix(0, d.waitsFrom)) > overtakeWithin { // It was queued, and can be refused only now.
		d.waitsFrom = p.after.UnixNano()
		ds.latest = max(ds.latest, d.waitsFrom)
	}
	switch {
	case p.query || d.query:
	case d.callee == d.dialled:
		ds.crossings.noteUnchanged(p)
	default:
		ds.crossings.note(p)
	}
	if d.callee != d.dialled {
		ds.translated[d.key(d.callee)] = d
	}
}

// answer takes an ICMP error, or a DNS server's answer as its client gets it.
func (ds *datagrams) answer(p *packet) {
	d := ds.waiting[datagramKey{p.reversed(), p.id}]
	if p.unreachable { // NAT may have sent a query to another port, where it does not look like one.
		query, other := datagramKey{p.ends, p.id}, datagramKey{ends: p.ends}
		d = cmp.Or(ds.translated[query], ds.waiting[query], ds.translated[other], ds.waiting[other])
	}
	if d != nil && d.query && !d.passed && !p.unreachable { // It is unknown who answered.
		d.overtaken = true
	} else if d != nil && (p.unreachable || d.query) {
		sure := ds.settlePassing(d)
		if p.unreachable {
			d.refuse(p)
			sure = sure || !d.passed && p.link == 0
		} else {
			d.reach = answeredThere
		}
		d.failed = p.unreachable || p.after.Sub(d.time()) > handshakeWait
		ds.conclude(d, sure)
	}
}

// expire is as that of handshakes.
func (ds *datagrams) expire(read time.Time) time.Time {
	complete, wait, hurried := read, refusalWait, len(ds.waiting) > maxWaiting/4
	if len(ds.waiting) > maxWaiting/2 {
		wait = crowdedWait
	}
	var due []*datagram
	for _, d := range ds.waiting {
		age, mayBeQueued := read.Sub(time.Unix(0, d.waitsFrom)), !d.passed && !d.foreseen.IsValid()
		if age <= wait || d.query && age <= handshakeWait || mayBeQueued && !hurried && age <= passWait {
			complete = earlier(complete, d.time())
		} else {
			due = append(due, d)
		}
	}
	slices.SortFunc(due, func(a, b *datagram) int { return cmp.Compare(a.place, b.place) }) // A call goes before its reply.
	for _, d := range due {
		ds.giveUp(d, hurried)
	}
	ds.exchanges.age(read)
	ds.crossings.prune(read, ds.sweep)
	ds.expired = read
	return complete
}

// giveUp concludes a datagram that has had no answer. A firewall sends few ICMP errors in
// a second, so a datagram that it rejects is known by not passing.
func (ds *datagrams) giveUp(d *datagram, hurried bool) {
	sure := ds.settlePassing(d) && !d.overtaken
	if d.failed, d.unanswered = d.query || !d.passed, d.query && d.passed; !d.passed {
		d.reach, sure = stoppedHere, sure && (d.query || !hurried || !ds.queued)
		if !d.query && ds.held.Sub(d.time()) > refusalWait {
			d.failed, d.reach, d.mayBeHeld = false, leftHere, true
		}
	}
	ds.conclude(d, sure && (!d.failed || ds.sawAllSince(d.after)))
}

func (ds *datagrams) forgetSlow(d *datagram, fingerprint uint32) {
	if like := (likeness{senderOf(d.protocol, d.opener), fingerprint}); ds.slow[like] == d {
		delete(ds.slow, like)
	}
}

func (ds *datagrams) remove(d *datagram) {
	delete(ds.waiting, d.key(d.dialled))
	ds.forgetSlow(d, d.fingerprint)
	ds.forgetSlow(d, d.resent)
	for _, key := range []datagramKey{d.key(d.callee), d.key(d.foreseen)} {
		if ds.translated[key] == d {
			delete(ds.translated, key)
		}
	}
}

func (ds *datagrams) conclude(d *datagram, sure bool) {
	ds.remove(d)
	if d.callee != d.dialled && !d.query {
		ds.crossings.led.add(d.dialledEnds())
	} else {
		ds.crossings.led.remove(d.dialledEnds())
	}
	if !d.passed && d.rerouted.IsValid() {
		d.callee = d.rerouted
	}
	if d.query && d.callee.Port() != dnsPort { // Its answer is sampled as any datagram is.
		ds.exchanges.shown.add(exchange{d.opener, d.callee})
	}
	if !d.query && ds.isReply(d) {
		return
	}
	sure = sure && !d.vague
	if ds.add(d.call, sure); sure && d.readLate && d.direction != directed { // Its entry may have given it a direction in time.
		ds.add(d.call, false)
	}
}

// isReply gives a datagram its direction, unless it is a reply.
func (ds *datagrams) isReply(d *datagram) bool {
	e, tracked := ds.entryOf(d)
	// A datagram that the firewall stopped would have made its entry. So did one from loopback, whose ends before NAT are not seen.
	if !tracked && (!d.passed || d.opener.Addr().IsLoopback()) {
		e, tracked = entry{original: d.dialledEnds(), reply: ends{d.protocol, d.callee, d.opener}}, true
	}
	back := datagramKey{ends: ends{d.protocol, d.callee, d.opener}}
	other := cmp.Or(ds.translated[back], ds.waiting[back])
	d.follows = other != nil && other.place < d.place
	return ds.exchanges.direct(&d.call, e, tracked)
}

func (ds *datagrams) entryOf(d *datagram) (entry, bool) {
	if d.entry == nil {
		e, found := ds.lookup(d.dialledEnds())
		if d.readLate = time.Since(d.after) > entryLasts; !found {
			return e, false
		}
		d.entry = &e
	}
	return *d.entry, true
}
