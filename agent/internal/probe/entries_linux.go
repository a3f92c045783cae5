package probe

import (
	"net/netip"
	"time"

	"github.com/ti-mo/conntrack"
	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/api"
)

// From the kernel's nf_conntrack_tcp.h. The library has the flags in the high byte.
const (
	tcpEstablished = 3
	tcpWindowScale = 0x01 << 8
	tcpBeLiberal   = 0x08 << 8
)

// flowOf returns an entry's ends: the opener as it was before NAT, and the callee as
// it is after, which is where replies come from. It leaves out what is not a call
// between two workloads.
func flowOf(entry *conntrack.Flow) (flow api.Flow, wanted bool) {
	origin := func(t conntrack.Tuple) netip.AddrPort {
		return netip.AddrPortFrom(t.IP.SourceAddress.Unmap(), t.Proto.SourcePort)
	}
	flow = api.Flow{Src: origin(entry.TupleOrig), Dst: origin(entry.TupleReply)}
	switch entry.TupleOrig.Proto.Protocol {
	case unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.IPPROTO_SCTP:
		return flow, flow.Src.Addr().IsGlobalUnicast() && flow.Dst.Addr().IsGlobalUnicast()
	}
	return flow, false
}

// joinedMidway reports whether the kernel missed a TCP connection's handshake. It
// then takes the sender of the first packet for the opener, which may be wrong.
func joinedMidway(entry *conntrack.Flow) bool {
	tcp := entry.ProtoInfo.TCP
	return tcp != nil && tcp.OriginalFlags&(tcpBeLiberal|tcpWindowScale) == tcpBeLiberal
}

// A sweep is one reading of the whole table.
type sweep struct {
	began, ended time.Time
	readings     map[entryKey]reading
}

type entryKey struct {
	id       uint32
	src, dst netip.AddrPort
}

type reading struct {
	// packets counts what the opener sent. It is 0 for an entry without accounting.
	packets uint64
	// timeout is the time left, in whole seconds. Each packet resets it.
	timeout time.Duration
}

// compare fills s from entries, and returns the connections that carried packets
// since the last sweep, and how many more did whose direction is unknown.
//
// Each flow gets the time of the last sweep. The connection was open then, and was
// used afterwards, so its opener surely held its address. By now it may not.
func (s *sweep) compare(last sweep, entries []conntrack.Flow) (flows []api.Flow, undirected uint64) {
	s.readings = make(map[entryKey]reading, len(entries))
	for i := range entries {
		entry := &entries[i]
		flow, wanted := flowOf(entry)
		// A closing connection's last packets may be a new tenant's resets.
		tcp := entry.ProtoInfo.TCP
		if !wanted || tcp != nil && tcp.State != tcpEstablished {
			continue
		}
		key, now := entryKey{entry.ID, flow.Src, flow.Dst}, reading{entry.CountersOrig.Packets, time.Duration(entry.Timeout) * time.Second}
		s.readings[key] = now
		before, seen := last.readings[key]
		busy := now.packets > before.packets
		if now.packets == 0 && tcp != nil {
			// An idle entry's timeout fell by at least the time between the sweeps.
			busy = now.timeout > before.timeout-s.began.Sub(last.ended)+time.Second+timerSlack
		}
		switch {
		case !seen || !busy:
		case joinedMidway(entry):
			undirected++
		default:
			flow.Time = last.ended
			flows = append(flows, flow)
		}
	}
	return flows, undirected
}

// timerSlack allows for the kernel's coarse clock.
const timerSlack = 100 * time.Millisecond
