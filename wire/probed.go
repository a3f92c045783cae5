package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	varint "github.com/leasemap/leasemap/internal/base/packed"
)

const (
	// ProbedContentType is that of an encoded ProbedQuery.
	ProbedContentType = "application/vnd.leasemap.probed"
	// MaxProbedAddresses of any kind fit each list of a ProbedQuery.
	MaxProbedAddresses = 1 << 16
	maxListBytes       = 16 * MaxProbedAddresses
	// MaxMachineRanges bounds a Machine's ranges, at 37 KB.
	MaxMachineRanges = 2048

	probedVersion = 1
)

// The flags of a range in a Machine.
const (
	ownFlag = 1 << iota
	localFlag
	ipv6Flag
	routedFlag
	// endFlag marks an entry that gives the end of the range before it. To an earlier release it is an address that no machine has.
	endFlag
	// passingFlag goes with routedFlag, which to release 0.4.1 says the same.
	passingFlag
	// declaredFlag is set only in a declaredEntry.
	declaredFlag
	// extraFlag is Heeds with ownFlag, and Bridged with passingFlag.
	extraFlag
)

// These are the flags of the entries that give the Until and the DeclaredAt of the range before them.
const (
	untilEntry    = endFlag | routedFlag | ipv6Flag
	declaredEntry = untilEntry | declaredFlag
)

var errProbed = errors.New("the query is malformed")

// A ProbedQuery says whose calls a probe reports, and asks whether it was right about
// the other machines that it has seen.
type ProbedQuery struct {
	Source string
	Scope  Scope
	// WatchingSince is when the probe began to watch, and Since is the time of the
	// earliest call that it asks about.
	WatchingSince, Since int64
	// Unless MissedUntil is 0, an earlier answer showed that calls in this time were missed.
	// Reason says why, in words for a notice.
	MissedFrom, MissedUntil int64
	Reason                  string
	Machine                 Machine
	// It left the calls of the addresses in Left to their own probes, and took those in
	// Reported to have none.
	Left, Reported Addresses
	// It drew the calls to those in Called as ending there.
	Called Addresses
	// Number counts the queries since WatchingSince, from 1, so that a delayed one is known. It is 0 if absent.
	Number uint64
	// CheckLag is how far the probe's progress may pass a call that it has yet to ask about, in whole seconds up to 255.
	// Restated says that it is new, and so must be stored even if the node's last reading has the same.
	CheckLag time.Duration
	Restated bool
	// WantsNested asks for the answer's Nested, which a probe of 0.5.0 can't read, and WantsDeclared for its Declared, which one of 0.5.1 can't.
	WantsNested, WantsDeclared bool
}

// Append appends the encoded query to dst.
func (q *ProbedQuery) Append(dst []byte) []byte {
	le := binary.LittleEndian
	dst = appendSized(appendSized(append(dst, probedVersion), q.Source), string(q.Scope))
	for _, t := range []int64{q.WatchingSince, q.Since, q.MissedFrom, q.MissedUntil} {
		dst = le.AppendUint64(dst, uint64(t))
	}
	parts := [][]byte{q.Machine, q.Left.four, q.Left.six, q.Reported.four, q.Reported.six}
	lags := q.CheckLag != 0 || q.Restated || q.WantsNested || q.WantsDeclared
	numbered := q.Number != 0 || lags
	if q.Called.Size() > 0 || q.Reason != "" || numbered {
		parts = append(parts, q.Called.four, q.Called.six)
	}
	if q.Reason != "" || numbered {
		parts = append(parts, []byte(q.Reason))
	}
	if dst = appendParts(dst, parts...); numbered {
		dst = le.AppendUint64(dst, q.Number)
	}
	if lags {
		dst = append(appendParts(dst, nil, nil), byte(q.CheckLag/time.Second), byte(varint.Bit(q.Restated)|varint.Bit(q.WantsNested)<<1|varint.Bit(q.WantsDeclared)<<2))
	}
	return dst
}

func appendParts(dst []byte, parts ...[]byte) []byte {
	for _, part := range parts {
		dst = append(binary.LittleEndian.AppendUint32(dst, uint32(len(part))), part...)
	}
	return dst
}

// ParseProbedQuery returns a checked view of data.
func ParseProbedQuery(data []byte) (ProbedQuery, error) {
	r := cursor{rest: data}
	if v := r.number(1); v != probedVersion {
		return ProbedQuery{}, fmt.Errorf("the query has format version %d, and this release reads version %d", v, probedVersion)
	}
	part := func() []byte { return r.take(int(r.number(4))) }
	q := ProbedQuery{
		Source: string(r.sized()), Scope: Scope(r.sized()), WatchingSince: r.time(), Since: r.time(), MissedFrom: r.time(), MissedUntil: r.time(),
		Machine: part(), Left: Addresses{four: part(), six: part()}, Reported: Addresses{four: part(), six: part()},
	}
	if len(r.rest) > 0 {
		q.Called = Addresses{four: part(), six: part()}
		empty := q.Called.Size() == 0
		if len(r.rest) > 0 {
			q.Reason = string(part())
			empty = q.Reason == ""
		}
		if len(r.rest) > 0 {
			q.Number = r.number(8)
			empty = q.Number == 0
		}
		if len(r.rest) > 0 {
			empty = len(part())+len(part()) == 0 // A probe of 0.5.1 lists names of calls here.
		}
		if len(r.rest) > 0 {
			lag, flags := r.number(1), r.number(1)
			q.CheckLag, q.Restated, q.WantsNested, q.WantsDeclared = time.Duration(lag)*time.Second, flags&1 != 0, flags&2 != 0, flags&4 != 0
			empty, r.short = lag+flags == 0 && len(r.rest) == 0, r.short || flags > 7
			if !q.WantsDeclared { // A probe of 0.5.1 may go on to list load balancers.
				r.rest = nil
			}
		}
		if empty { // Empty parts at the end are left out.
			return ProbedQuery{}, errProbed
		}
	}
	switch {
	case r.short || len(r.rest) > 0 || q.WatchingSince <= 0 || q.MissedFrom < 0 || !q.Left.whole() || !q.Reported.whole() || !q.Called.whole():
		return ProbedQuery{}, errProbed
	case max(q.Left.Size(), q.Reported.Size(), q.Called.Size()) > maxListBytes:
		return ProbedQuery{}, fmt.Errorf("a list has over %d bytes", maxListBytes)
	}
	return q, errors.Join(api.CheckName("source", q.Source), api.CheckBlind(q.Reason), q.Machine.check())
}

// unused stands where a probe of 0.5.1 reads three further lists.
const unused = "\x00\x00\x00"

func appendAnswer(dst []byte, a *api.ProbedAnswer) []byte {
	dst = varint.Append(dst, uint64(a.AgeSeconds*1e9), uint64(a.EverySeconds*1e9), uint64(a.PublishedDigest))
	lists := [][]api.ProbedAddress{a.Left, a.Reported, a.Machines}
	extended := len(a.Nested)+len(a.Declared) > 0
	if !extended && len(a.Machines) == 0 {
		lists = lists[:2]
	}
	for _, list := range lists {
		dst = varint.Append(dst, uint64(len(list)))
		for _, e := range list {
			dst = varint.AppendString(dst, string(e.Address.AsSlice()))
			since, until := nanosOrZero(e.Since), nanosOrZero(e.Until)
			if since == 0 { // Routed is in the lowest bit, since a probe of 0.4.1 takes no further field.
				if until &^= 1; e.Routed {
					until |= 1
				}
			}
			dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, since), until)
		}
	}
	if extended {
		dst = append(dst, unused...)
	}
	for _, d := range a.Declared {
		dst = appendGuests(dst, netip.Addr{}, d.Range, varint.Bit(d.Own)|varint.Bit(d.Bridged)<<1)
	}
	for _, n := range a.Nested {
		dst = appendGuests(dst, n.Machine, n.Range, varint.Bit(n.Unstated))
	}
	return dst
}

func appendGuests(dst []byte, machine netip.Addr, guests netip.Prefix, flags uint64) []byte {
	dst = varint.AppendString(varint.AppendString(dst, string(machine.AsSlice())), string(guests.Addr().AsSlice()))
	return varint.Append(dst, uint64(guests.Bits()), flags)
}

func nanosOrZero(t time.Time) uint64 {
	if t.IsZero() {
		return 0
	}
	return uint64(t.UnixNano())
}

func parseAnswer(data []byte) (*api.ProbedAnswer, error) {
	r := varint.Reader{Rest: data}
	a := &api.ProbedAnswer{AgeSeconds: float64(r.Uint()) / 1e9, EverySeconds: float64(r.Uint()) / 1e9, PublishedDigest: uint32(r.Uint())}
	readTime := func() (t time.Time) {
		if nanos := (&cursor{rest: r.Bytes(8)}).time(); nanos != 0 {
			t = time.Unix(0, nanos).UTC()
		}
		return t
	}
	for i, list := range []*[]api.ProbedAddress{&a.Left, &a.Reported, &a.Machines} {
		if i >= 2 && len(r.Rest) == 0 {
			break
		}
		for range r.Count(1) {
			ip, ok := netip.AddrFromSlice(r.Bytes(r.Count(1)))
			if !ok {
				return nil, errMessage
			}
			e := api.ProbedAddress{Address: ip, Since: readTime(), Until: readTime()}
			if e.Routed = e.Since.IsZero() && e.Until.Nanosecond()&1 == 1; e.Routed {
				e.Until = e.Until.Add(-1)
			}
			*list = append(*list, e)
		}
	}
	if len(r.Rest) > 0 && string(r.Bytes(len(unused))) != unused {
		return nil, errMessage
	}
	for len(r.Rest) > 0 {
		owner := r.Text()
		machine, _ := netip.AddrFromSlice([]byte(owner))
		first, _ := netip.AddrFromSlice([]byte(r.Text()))
		n := api.NestedRange{Machine: machine, Range: netip.PrefixFrom(first, int(r.Uint()))}
		flags := r.Uint()
		n.Unstated = flags&1 != 0
		switch {
		case !machine.IsValid() && owner != "" || !n.Range.IsValid():
			return nil, errMessage
		case owner == "":
			a.Declared = append(a.Declared, api.DeclaredRange{Range: n.Range, Own: n.Unstated, Bridged: flags&2 != 0})
		default:
			a.Nested = append(a.Nested, n)
		}
	}
	if !r.Done() {
		return nil, errMessage
	}
	return a, nil
}

// Addresses is a packed list. It is smallest, and is looked up fastest, if it ascends.
type Addresses struct {
	// four has the IPv4 addresses in runs, each within one /16. A run is that block's number, how many
	// addresses follow, and the low half of each, all in 2 bytes. The last run starts at last.
	four, six []byte
	last      int
}

const runHeaderBytes = 4

// Add appends an address.
func (as *Addresses) Add(a netip.Addr) {
	ip, le := a.As16(), binary.LittleEndian
	if !a.Unmap().Is4() {
		as.six = append(as.six, ip[:]...)
		return
	}
	block, run := binary.BigEndian.Uint16(ip[12:]), as.four[as.last:]
	if len(run) == 0 || le.Uint16(run) != block || le.Uint16(run[2:]) == math.MaxUint16 {
		as.last, as.four = len(as.four), append(le.AppendUint16(as.four, block), 0, 0)
	}
	as.four = le.AppendUint16(as.four, binary.BigEndian.Uint16(ip[14:]))
	le.PutUint16(as.four[as.last+2:], uint16((len(as.four)-as.last-runHeaderBytes)/2))
}

// Size returns the list's length in bytes.
func (as Addresses) Size() int { return len(as.four) + len(as.six) }

func (as Addresses) whole() bool {
	rest := len(as.four)
	for _, lows := range as.IPv4() {
		rest -= runHeaderBytes + len(lows)
	}
	return rest == 0 && len(as.six)%16 == 0
}

// IPv4 yields the IPv4 addresses in runs: the high half that they share, and their low halves, little-endian.
func (as Addresses) IPv4() iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for b := as.four; len(b) >= runHeaderBytes; {
			end := runHeaderBytes + 2*int(binary.LittleEndian.Uint16(b[2:]))
			if end > len(b) || !yield(binary.LittleEndian.Uint16(b), b[runHeaderBytes:end]) {
				return
			}
			b = b[end:]
		}
	}
}

// IPv6 yields the others.
func (as Addresses) IPv6() iter.Seq[netip.Addr] {
	return func(yield func(netip.Addr) bool) {
		for b := as.six; len(b) > 0; b = b[16:] {
			if !yield(netip.AddrFrom16([16]byte(b))) {
				return
			}
		}
	}
}

// All yields the addresses of both kinds.
func (as Addresses) All() iter.Seq[netip.Addr] {
	return func(yield func(netip.Addr) bool) {
		for block, lows := range as.IPv4() {
			for ; len(lows) > 0; lows = lows[2:] {
				if !yield(netip.AddrFrom4([4]byte{byte(block >> 8), byte(block), lows[1], lows[0]})) {
					return
				}
			}
		}
		as.IPv6()(yield)
	}
}

// A Machine is the packed list of the ranges whose calls one probe reports, and its Forwarding.
type Machine []byte

// A MachineRange is one of them.
type MachineRange struct {
	Prefix netip.Prefix
	// Own marks an address of the machine itself, and Local one in the probe's own network.
	Own, Local bool
	// Routed marks a range that the machine routes to its guests, but from which no other machine has had a call. It vouches for none.
	Routed bool
	// Until is the Unix time from which a guests' range is no longer the machine's, or 0. Such a range counts twice towards MaxMachineRanges.
	Until int64
	// Passing marks a Routed entry that is not the machine's: a range of callers whose router it is, or a name by which release 0.5.1 knew some calls.
	Passing bool
	// DeclaredAt, unless 0, is the Unix time since which the probe has asked to count for such a range. It counts twice too.
	DeclaredAt int64
	// Heeds marks the Own addresses of a probe that leaves calls to those who have declared them, as none before 0.6.0 does.
	// Bridged marks the declarations of a machine that other machines' frames cross as they are.
	Heeds, Bridged bool
}

// NewMachine packs ranges. Network names the one that the Local ones are in.
func NewMachine(network string, ranges []MachineRange) Machine {
	m := appendSized(appendSized(nil, network), "")
	for _, r := range ranges {
		var flags byte
		if r.Own {
			flags |= ownFlag
		}
		if r.Local {
			flags |= localFlag
		}
		if r.Routed {
			flags |= routedFlag
		}
		if r.Passing {
			flags |= passingFlag
		}
		if r.Heeds || r.Bridged {
			flags |= extraFlag
		}
		if r.Prefix.Addr().Is6() {
			flags |= ipv6Flag
		}
		m = append(append(m, flags, byte(r.Prefix.Bits())), r.Prefix.Addr().AsSlice()...)
		if r.Until != 0 {
			m = appendNumberEntry(m, untilEntry, uint64(r.Until))
		}
		if r.DeclaredAt != 0 {
			m = appendNumberEntry(m, declaredEntry, uint64(r.DeclaredAt))
		}
	}
	return m
}

func appendNumberEntry(m []byte, flags byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(m, flags, 128, 1, 0, 0, 0, 0, 0, 0, 0), number)
}

// numberEntry takes the next entry if it has these flags, and otherwise returns 0.
func (r *cursor) numberEntry(flags byte) uint64 {
	if len(r.rest) < 18 || r.rest[0] != flags {
		return 0
	}
	return binary.BigEndian.Uint64(r.take(18)[10:])
}

func (m Machine) split() (network, forwarding []byte, ranges cursor) {
	ranges.rest = m
	network = ranges.sized()
	forwarding = ranges.sized()
	return network, forwarding, ranges
}

// WithForwarding returns a copy that has f.
func (m Machine) WithForwarding(f *Forwarding) Machine {
	network, _, ranges := m.split()
	return append(appendSized(appendSized(nil, string(network)), string(f.Append(nil))), ranges.rest...)
}

// Forwarding returns what WithForwarding was given.
func (m Machine) Forwarding() Forwarding {
	_, forwarding, _ := m.split()
	f, _ := ParseForwarding(forwarding) // It was checked with its query.
	return f
}

// Network returns the name of the network of the Local ranges.
func (m Machine) Network() string { return string((&cursor{rest: m}).sized()) }

// Ranges yields the ranges. A malformed one has no valid Prefix.
func (m Machine) Ranges() iter.Seq[MachineRange] {
	return func(yield func(MachineRange) bool) {
		for _, _, r := m.split(); len(r.rest) > 0; {
			b, flags, prefix := r.rest, r.rest[0], netip.Prefix{}
			switch {
			case flags&ipv6Flag == 0 && len(b) >= 6:
				prefix, r.rest = netip.PrefixFrom(netip.AddrFrom4([4]byte(b[2:])), int(b[1])), b[6:]
			case len(b) >= 18:
				prefix, r.rest = netip.PrefixFrom(netip.AddrFrom16([16]byte(b[2:])), int(b[1])), b[18:]
			default:
				r.rest = nil
			}
			if !prefix.IsSingleIP() {
				prefix = prefix.Masked()
			}
			until, declared := int64(r.numberEntry(untilEntry)), int64(r.numberEntry(declaredEntry))
			own, passing, extra := flags&ownFlag != 0, flags&passingFlag != 0, flags&extraFlag != 0
			if !yield(MachineRange{prefix, own, flags&localFlag != 0, flags&routedFlag != 0, until, passing, declared, own && extra, passing && extra}) {
				return
			}
		}
	}
}

func (m Machine) check() error {
	network, forwarding, rest := m.split()
	if len(network) > api.MaxNameBytes || rest.short {
		return errProbed
	}
	if _, err := ParseForwarding(forwarding); err != nil {
		return err
	}
	ranges := 0
	for r := range m.Ranges() {
		if !r.Prefix.IsValid() {
			return errProbed
		}
		if ranges++; ranges > MaxMachineRanges {
			return fmt.Errorf("the machine has over %d ranges", MaxMachineRanges)
		}
	}
	return nil
}
