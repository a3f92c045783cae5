package probed

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// maxAnswered bounds the forwards and calls in an answer, at about 2 MB. Further sockets are left for the next query.
const maxAnswered = 16 * wire.MaxForwards

// Forwards has where all probed machines' ports led, as known at one time. It is safe for concurrent use.
type Forwards struct {
	// Digest changes when the set of ports that any machine forwards does. It is 0 if there are none.
	Digest    uint32
	published map[uint16]bool
	// These are made on first use, as most fleets seldom ask.
	machines   func() map[netRange][]*Probe
	forwarders func() map[netip.AddrPort][]*Probe
}

// NewForwards indexes the probes, and keeps the slice.
func NewForwards(probes []Probe) *Forwards {
	f := &Forwards{published: map[uint16]bool{}, machines: sync.OnceValue(func() map[netRange][]*Probe { return byOwnAddress(probes) })}
	f.forwarders = sync.OnceValue(func() map[netip.AddrPort][]*Probe { return byForwardedSocket(probes) })
	for i := range probes {
		// A stopped probe's count too, since their callers may have yet to check the last calls.
		for _, w := range probes[i].Machine.Forwarding().Forwards {
			f.published[w.Socket.Port()] = true
		}
	}
	for _, port := range slices.Sorted(maps.Keys(f.published)) {
		f.Digest = crc32.Update(f.Digest, crc32.IEEETable, binary.BigEndian.AppendUint16(nil, port))
	}
	return f
}

// byForwardedSocket finds the machines that took a socket's calls, whoever has its address now.
func byForwardedSocket(probes []Probe) map[netip.AddrPort][]*Probe {
	forwarders := map[netip.AddrPort][]*Probe{}
	for i := range probes {
		for _, w := range probes[i].Machine.Forwarding().Forwards {
			if list := forwarders[w.Socket]; len(list) == 0 || list[len(list)-1] != &probes[i] {
				forwarders[w.Socket] = append(list, &probes[i])
			}
		}
	}
	return forwarders
}

// Answer answers a query that has passed its Check.
func (f *Forwards) Answer(q *api.ForwardsQuery) api.ForwardsAnswer {
	answer := api.ForwardsAnswer{PublishedDigest: f.Digest, Published: []uint16{}, Sockets: []api.MachineSocket{}}
	for _, port := range q.Ports {
		if f.published[port] {
			answer.Published = append(answer.Published, port)
		}
	}
	marks := make(map[uint32]bool, len(q.Marks)/api.MarkBytes)
	for mark := range slices.Chunk(q.Marks, api.MarkBytes) {
		marks[binary.LittleEndian.Uint32(mark)] = true
	}
	said, room := map[*Probe]wire.Forwarding{}, maxAnswered
	describe := func(p *Probe, socket netip.AddrPort) api.MachineSocket {
		if _, parsed := said[p]; !parsed {
			said[p] = p.Machine.Forwarding()
		}
		s := p.socket(socket, said[p], q, marks)
		for _, w := range s.Forwards {
			room -= 1 + len(w.Calls)
		}
		return s
	}
	for _, socket := range q.Sockets {
		network, ip := q.NetworkOf(api.Range(socket.Addr())), socket.Addr().Unmap()
		owners, others := f.machines()[netRange{network, api.Range(ip)}], f.forwarders()[netip.AddrPortFrom(ip, socket.Port())]
		for _, p := range others {
			if room > 0 && !slices.Contains(owners, p) && p.mayMean(network, ip) {
				if s := describe(p, socket); len(s.Forwards) > 0 {
					answer.Sockets = append(answer.Sockets, s)
				}
			}
		}
		whole := room > 0 || len(others) == 0
		for i, p := range owners {
			if whole = room > 0; !whole {
				break
			}
			answer.Sockets, room = append(answer.Sockets, describe(p, socket)), room-min(i, 1)
		}
		if !whole {
			answer.Sockets = append(answer.Sockets, api.MachineSocket{Socket: socket})
		}
	}
	return answer
}

// mayMean reports whether an address that a probe has forwarded may be the one in a network.
func (p *Probe) mayMean(network string, ip netip.Addr) bool {
	if network != "" {
		return network == p.Machine.Network()
	}
	for r := range p.Machine.Ranges() {
		if r.Local && r.Prefix.Contains(ip) {
			return false
		}
	}
	return true
}

func (p *Probe) socket(socket netip.AddrPort, said wire.Forwarding, q *api.ForwardsQuery, marks map[uint32]bool) api.MachineSocket {
	s := api.MachineSocket{Socket: socket, Quiet: p.Quiet, SweepSeconds: said.Sweep.Seconds()}
	// Its last sample of a busy connection may be two sweeps old.
	since, through := max(int64(hop.At(q.Since)), 0)-2*int64(said.Sweep), hop.Time(said.Through)
	if p.Reached != p.Reached.Floor() { // A run that ends reaches the end of its window, which the next may have yet to watch.
		through = max(through, p.Reached)
	}
	if through > 0 {
		s.Through = through.UTC()
	}
	for _, u := range said.Unseen {
		if u.Until == wire.Forever {
			s.Unseen = append(s.Unseen, api.Unseen{From: hop.Time(u.From).UTC()})
		} else if u.Until > since {
			s.Unseen = append(s.Unseen, api.Unseen{From: hop.Time(u.From).UTC(), Until: hop.Time(u.Until).UTC()})
		}
	}
	if p.Stopped {
		s.Unseen = append(s.Unseen, api.Unseen{From: p.Reached.UTC()})
	}
	for _, w := range said.Forwards {
		if w.Socket != netip.AddrPortFrom(socket.Addr().Unmap(), socket.Port()) || w.Last < since {
			continue
		}
		var network string
		if w.Local {
			network = p.Machine.Network()
		}
		if q.NetworkOf(api.Range(w.Backend.Addr())) != network {
			w.Backend = netip.AddrPort{}
		}
		forward := api.PortForward{Protocol: w.Protocol, Backend: w.Backend, First: hop.Time(w.First).UTC(), Last: hop.Time(w.Last).UTC(), Marked: w.Sightings != ""}
		for c := range w.Calls() {
			if marks[c.Mark] {
				forward.Calls = append(forward.Calls, api.MarkedCall{Mark: c.Mark, Onward: c.Onward, Time: hop.Time(c.Time).UTC()})
			}
		}
		s.Forwards = append(s.Forwards, forward)
	}
	return s
}
