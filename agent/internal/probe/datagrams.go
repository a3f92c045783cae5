package probe

import (
	"net/netip"
	"time"
)

const (
	// refusalWait is how long a datagram waits for an ICMP error. With no reply it is not
	// failed, so in a crowd it waits only crowdedWait, to be seen passing.
	refusalWait = time.Second
	crowdedWait = 10 * time.Millisecond
	// recentDatagrams is how many datagrams may come, on other CPUs, while one is in NAT.
	recentDatagrams = 1024
	// rememberServers is how long a socket with no packets is still known for a server's.
	rememberServers = 10 * time.Minute

	// No kernel gives a client a port below wellKnownPorts unless it is asked to. By default
	// all give one from ephemeralPorts on.
	wellKnownPorts = 1024
	ephemeralPorts = 32768
)

type datagram struct {
	call
	fingerprint uint32
	// passed says that it got through this machine's firewall, and query that it is a DNS query.
	vague, passed, query bool
}

// datagrams follows the UDP and SCTP packets that the rules copy, one from each end in each
// sweep, and concludes those that a client sent.
type datagrams struct {
	*findings
	lookup lookup
	// ipvs says that a packet which this machine sends may be one that it has seen already.
	ipvs bool

	// waiting has them by the ends that they came with, and translated those that NAT changed
	// by their real ends too.
	waiting, translated map[ends]*datagram
	// recent is a ring of the latest, and seen counts all that it has had.
	recent [recentDatagrams]*datagram
	seen   int
	// servers has the sockets that clients have called.
	servers memory[netip.AddrPort]
}

func newDatagrams(f *findings, l lookup) *datagrams {
	return &datagrams{findings: f, lookup: l, waiting: map[ends]*datagram{}, translated: map[ends]*datagram{}}
}

// arrive takes a packet before NAT and the firewall.
func (ds *datagrams) arrive(p *packet) {
	c := callOf(p)
	switch {
	case !c.betweenWorkloads() || ds.waiting[p.ends] != nil || ds.ipvs && p.link == 0 && ds.same(p) != nil:
	case len(ds.waiting) >= maxWaiting:
		ds.lost++
	default:
		d := &datagram{call: c, fingerprint: p.fingerprint, vague: p.vague, query: p.query}
		ds.waiting[p.ends], ds.recent[ds.seen%recentDatagrams] = d, d
		ds.seen++
	}
}

// same returns the datagram that p is a later sight of, if it still waits.
func (ds *datagrams) same(p *packet) *datagram {
	for i := ds.seen - 1; i >= max(0, ds.seen-recentDatagrams); i-- {
		d := ds.recent[i%recentDatagrams]
		if d.fingerprint == p.fingerprint && d.opener == p.src && d.protocol == p.protocol && ds.waiting[d.dialledEnds()] == d {
			return d
		}
	}
	return nil
}

// pass takes a packet that the firewall has let through, with its real ends.
func (ds *datagrams) pass(p *packet) {
	ds.carried = true
	d := ds.waiting[p.ends]
	if d == nil || d.passed {
		if d = ds.same(p); d == nil || d.passed && !ds.ipvs {
			return
		}
	}
	d.passed, d.callee = true, p.dst
	if ds.servers.has(d.opener) && !ds.servers.has(d.callee) {
		ds.remove(d) // It is a reply.
	} else if d.callee != d.dialled {
		ds.translated[p.ends] = d
	}
}

// answer takes an ICMP error, or a DNS server's answer as its client gets it.
func (ds *datagrams) answer(p *packet) {
	d := ds.waiting[p.reversed()]
	if p.unreachable {
		if d = ds.translated[p.ends]; d == nil {
			d = ds.waiting[p.ends]
		}
	}
	if d != nil && (p.unreachable || d.query) {
		ds.findEntry(d)
		d.failed = p.unreachable || p.after.Sub(d.time()) > handshakeWait
		ds.conclude(d, true)
	}
}

// findEntry asks conntrack about a datagram that was not seen passing. The rules copy
// one that NAT has changed in its own rhythm, which may not be that of its first copy.
func (ds *datagrams) findEntry(d *datagram) {
	if d.passed {
		return
	}
	e, found := ds.lookup(d.dialledEnds())
	switch d.passed = found; {
	case found && e.original == d.dialledEnds():
		d.callee = e.reply.src
	case found:
		d.callee = e.original.src
	}
}

// expire is as that of handshakes.
func (ds *datagrams) expire(read time.Time) time.Time {
	complete, wait := read, refusalWait
	if len(ds.waiting) > maxWaiting/2 {
		wait = crowdedWait
	}
	for _, d := range ds.waiting {
		if age := read.Sub(d.time()); age <= wait || d.query && age <= handshakeWait {
			complete = earlier(complete, d.time())
			continue
		}
		// A firewall sends few ICMP errors in a second, so a datagram that it rejects is
		// known by not passing.
		ds.findEntry(d)
		d.failed = d.query || !d.passed
		ds.conclude(d, !d.failed || d.time().After(ds.doubtBefore))
	}
	ds.servers.age(read, rememberServers)
	return complete
}

func (ds *datagrams) remove(d *datagram) {
	delete(ds.waiting, d.dialledEnds())
	if key := (ends{d.protocol, d.opener, d.callee}); ds.translated[key] == d {
		delete(ds.translated, key)
	}
}

func (ds *datagrams) conclude(d *datagram, sure bool) {
	ds.remove(d)
	switch fromClient, known := ds.isFromClient(d); {
	case !known:
		ds.add(d.call, false)
	case fromClient:
		ds.add(d.call, sure && !d.vague)
		if d.opener.Port() >= ephemeralPorts && !d.failed {
			ds.servers.add(d.callee)
		}
	}
}

// isFromClient says which end sent a datagram. Conntrack takes the sender of the first
// packet that it saw for the client, and after an entry is deleted that may be the server.
// So it is believed only where the ports allow.
func (ds *datagrams) isFromClient(d *datagram) (fromClient, known bool) {
	from, to := d.opener.Port(), d.callee.Port()
	fromServer := ds.servers.has(d.opener) || from < wellKnownPorts && to >= ephemeralPorts
	toServer := ds.servers.has(d.callee) || to < wellKnownPorts && from >= ephemeralPorts || d.query
	if fromServer != toServer {
		return toServer, true
	}
	upward, downward := from < ephemeralPorts && to >= ephemeralPorts, to < ephemeralPorts && from >= ephemeralPorts
	switch e, found := ds.lookup(d.dialledEnds()); {
	case !found:
		return !upward, upward || downward || !d.passed
	case e.original == d.dialledEnds():
		return true, !upward
	default:
		return false, !downward
	}
}
