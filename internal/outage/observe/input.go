package observe

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/outage"
)

// A Name is a service in one region.
type Name struct {
	_               struct{} `cbor:",toarray"`
	Service, Region string
}

func (n Name) compare(m Name) int {
	if by := strings.Compare(n.Service, m.Service); by != 0 {
		return by
	}
	return strings.Compare(n.Region, m.Region)
}

// A party is a service with its facts of one window. Sends means that it made some flow, and Reaches that one got through.
type party struct {
	_ struct{} `cbor:",toarray"`
	Name
	Many, Unready, NoAddress, Sends, Reaches bool
	// ReachesParked means that it is a middlebox, and that a relay of it got through to an address whose owner may have changed.
	ReachesParked bool
	// Logs means that it is a middlebox whose own log has passed a request on. It made any other errors itself.
	Logs bool
	// Idle means that no flow shows it to have an address, and that the leases have yet to be asked. That is dear, and seldom matters.
	Idle bool
}

// ownRequests is the port of a row of requests that ended at its service.
const ownRequests = 1

// A signal says what a row counts.
type signal uint8

const (
	flows signal = iota
	// entries are the good calls into a middlebox that are meant to go on by the row's relay. They follow its flows.
	entries
	refusals
	requests
	// answered rows say only that a flow succeeded at their port, or that it is a virtual IP's, at which none can be seen to.
	answered
	signals
)

// An index is a place in one of an input's lists.
type index = uint32

// A row has some of a path's calls to a service. In an input that has been built, indexes are in the order of their names.
type row struct {
	outage.Count
	service, caller, via index
	// behind is the caller of some entries, whose path is in via. For other rows it is where bad calls were rejected, plus one.
	behind index
	// The port of entries into a middlebox's relay to another is how many stops of via are their path. The rest lie beyond.
	// That of requests is ownRequests, or 0 if they only passed through their service.
	port, relayPort         uint16
	signal                  signal
	relay, released, parked bool
}

// An Input has the counts and facts of the windows [At, End). It is longer than one only if they are empty, or are kept by the hour. It is immutable.
type Input struct {
	At, End  hop.Window
	Finality outage.Finality
	// judged is the finality of its rows that are not parked.
	judged outage.Finality
	watch  outage.Watch
	// partial means that its first window has yet to end, and lost that its calls can't be told from some that have been judged.
	partial, lost bool
	// oldFlows means that it may have flows of release 0.5.1 or earlier, and unfinalized that release 0.6.0 may judge it too.
	oldFlows, unfinalized bool
	// Parties and vias are sorted, and so are the count rows, by service first.
	parties []party
	vias    []string
	// The keys are beside them.
	partyKeys, viaKeys []outage.PathKey
	rows               packedRows
	hits               []outage.Hit
	// The rows and hits of a party begin at its start, and end at the next. There is one more than there are parties.
	starts []struct{ rows, hits uint32 }
	// released has the parties with such rows, in order.
	released  []index
	count     int
	directory directory
	// idle describes a service that is no party, if loose rows may be about any.
	idle func(hop.ServiceID) party
	// well has, by placeKey, what outages have asked of the window.
	well sync.Map
	loose
}

// Rows counts them.
func (in *Input) Rows() int { return in.count }

// Fixed reports whether its rows that are not parked have their owners for good.
func (in *Input) Fixed() bool { return in.judged != outage.Open }

// rowsOf returns those of a party.
func (in *Input) rowsOf(service index) packedRows {
	return in.rows[in.starts[service].rows:in.starts[service+1].rows]
}

// hitsOf returns those of a party, in no order.
func (in *Input) hitsOf(service index) []outage.Hit {
	return in.hits[in.starts[service].hits:in.starts[service+1].hits]
}

// shareOf returns a service's, which only loose rows may be about.
func (in *Input) shareOf(name Name) share {
	at, found := sort.Find(len(in.parties), func(i int) int { return name.compare(in.parties[i].Name) })
	if found {
		return share{in: in, party: in.parties[at], rows: in.rowsOf(index(at)), hits: in.hitsOf(index(at))}
	}
	if id, known := (roster{in, name}).id(name.Region); known && in.idle != nil {
		own := share{in: in, party: in.idle(id)}
		own.party.Name = name
		return own
	}
	return share{in: in, party: party{Name: name, NoAddress: true}}
}

// packedRows has rows without their service, in 7 to 20 bytes each. It is never stored.
type packedRows []byte

// A packed row begins with its signal and these flags. Its caller follows, then its other indexes and ports if it is detailed, and its count.
const signalBits, relayFlag, releasedFlag, detailedFlag, parkedFlag = 7, 8, 16, 32, 64

func (p packedRows) with(r *row) packedRows {
	const mostBytes = 17 + 2*binary.MaxVarintLen64
	if cap(p)-len(p) < mostBytes {
		p = slices.Grow(p, len(p)+mostBytes)
	}
	own, n := (*[mostBytes]byte)(p[len(p):len(p)+mostBytes]), 5
	detailed := r.via|r.behind != 0 || r.port|r.relayPort != 0
	own[0] = byte(uint64(r.signal) | packed.Bit(r.relay)*relayFlag | packed.Bit(r.released)*releasedFlag | packed.Bit(detailed)*detailedFlag | packed.Bit(r.parked)*parkedFlag)
	if binary.LittleEndian.PutUint32(own[1:], r.caller); detailed {
		binary.LittleEndian.PutUint64(own[5:], uint64(r.via)|uint64(r.behind)<<32)
		binary.LittleEndian.PutUint32(own[13:], uint32(r.port)|uint32(r.relayPort)<<16)
		n = 17
	}
	n += binary.PutUvarint(own[n:], uint64(r.Calls))
	return p[:len(p)+n+binary.PutUvarint(own[n:], uint64(r.Bad))]
}

// leastRowBytes is the size of the smallest.
const leastRowBytes = 7

// next reads the first row, and returns the rest.
func (p packedRows) next(r *row) packedRows {
	flags := p[0]
	r.signal, r.relay, r.released, r.parked = signal(flags&signalBits), flags&relayFlag != 0, flags&releasedFlag != 0, flags&parkedFlag != 0
	r.caller, r.via, r.behind, r.port, r.relayPort = binary.LittleEndian.Uint32(p[1:]), 0, 0, 0, 0
	if p = p[5:]; flags&detailedFlag != 0 {
		r.via, r.behind, r.port, r.relayPort = binary.LittleEndian.Uint32(p), binary.LittleEndian.Uint32(p[4:]), binary.LittleEndian.Uint16(p[8:]), binary.LittleEndian.Uint16(p[10:])
		p = p[12:]
	}
	if p[0]|p[1] < 0x80 {
		r.Calls, r.Bad = int64(p[0]), int64(p[1])
		return p[2:]
	}
	calls, n := binary.Uvarint(p)
	bad, m := binary.Uvarint(p[n:])
	r.Calls, r.Bad = int64(calls), int64(bad)
	return p[n+m:]
}

// all yields each row in the same memory.
func (p packedRows) all(yield func(*row) bool) {
	var r row
	for len(p) > 0 {
		if p = p.next(&r); !yield(&r) {
			return
		}
	}
}
