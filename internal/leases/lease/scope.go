package lease

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// maxScopeParts bounds a scope at 10 MB, with the prefixes that are leaving it and those that events have
// added. Beyond it the scope has every address.
const maxScopeParts = 4 * api.MaxScope

// A scope is the addresses that a source may lease. It is immutable, and nil has every address at all times.
type scope struct {
	// all stands for every address, unless its from is hop.Forever.
	all scopePart
	// parts are sorted so that each comes after those that cover it.
	parts []scopePart
	// leavesAt is the least of theirs.
	leavesAt hop.Time
}

// A scopePart is one prefix of a scope.
type scopePart struct {
	addr address.Address
	// whole says that only this very range is leased, and nothing inside it.
	whole bool
	// unstated says that it is a single address which stays only because an event has added it.
	unstated bool
	// parent is the index of the narrowest earlier part that covers this one, or -1.
	parent int32
	// The part counts for the flows from from on. It leaves once the source's progress
	// passes leavesAt, which is hop.Forever until a statement leaves it out.
	from, leavesAt hop.Time
}

var (
	noAddress  = scopePart{from: hop.Forever, leavesAt: hop.Forever}
	everywhere = &scope{all: scopePart{leavesAt: hop.Forever}, leavesAt: hop.Forever}
)

func compareStarts(a, b *address.Address) int {
	if a.Network != b.Network || a.IP.Is4() != b.IP.Is4() {
		return cmp.Or(cmp.Compare(a.Network, b.Network), cmp.Compare(bit(a.IP.Is4()), bit(b.IP.Is4())))
	}
	for i := range len(a.IP) - 1 {
		if a.IP[i] != b.IP[i] {
			return cmp.Compare(a.IP[i], b.IP[i])
		}
	}
	return cmp.Compare(a.IP[3], b.IP[3])
}

func (p scopePart) compare(o scopePart) int {
	return cmp.Or(compareStarts(&p.addr, &o.addr), cmp.Compare(o.addr.HostBits, p.addr.HostBits), cmp.Compare(bit(p.whole), bit(o.whole)))
}

// isStated reports whether the latest statement has the part. Before version 9 of the cluster, so does any that stays.
func (p scopePart) isStated() bool { return p.leavesAt == hop.Forever && !p.unstated }

// newScope takes the parts in any order. Of two for one prefix, the earlier from and the later leavesAt count.
func newScope(all scopePart, parts []scopePart) *scope {
	slices.SortFunc(parts, scopePart.compare)
	s := &scope{all: all, parts: parts[:0], leavesAt: all.leavesAt}
	for _, p := range parts {
		last := len(s.parts) - 1
		if last >= 0 && s.parts[last].compare(p) == 0 {
			s.parts[last].unstated = (s.parts[last].unstated || p.unstated) && !s.parts[last].isStated() && !p.isStated()
			s.parts[last].from, s.parts[last].leavesAt = min(s.parts[last].from, p.from), max(s.parts[last].leavesAt, p.leavesAt)
			continue
		}
		p.parent = s.narrowest(int32(last), p.addr)
		s.parts = append(s.parts, p)
	}
	for i := range s.parts {
		s.leavesAt = min(s.leavesAt, s.parts[i].leavesAt)
	}
	return s
}

// narrowest returns the first of a part and its parents that covers an address, or -1.
func (s *scope) narrowest(i int32, a address.Address) int32 {
	for i >= 0 && !s.parts[i].addr.Covers(a) {
		i = s.parts[i].parent
	}
	return i
}

// around yields the parts that cover an address, narrowest first, and then all.
func (s *scope) around(a address.Address, yield func(*scopePart)) {
	if s == nil {
		s = everywhere
	}
	after := sort.Search(len(s.parts), func(i int) bool { return compareStarts(&s.parts[i].addr, &a) > 0 })
	for i := s.narrowest(int32(after-1), a); i >= 0; i = s.parts[i].parent {
		yield(&s.parts[i])
	}
	yield(&s.all)
}

// has returns the time from which the source may lease exactly this IP or range, or hop.Forever, and until when
// it has said so. With inside, that must hold for all that lies in the range too.
func (s *scope) has(a address.Address, inside bool) (from, until hop.Time) {
	from = hop.Forever
	s.around(a, func(p *scopePart) {
		if p.from != hop.Forever && (!p.whole || p.addr == a && !inside) {
			from, until = min(from, p.from), max(until, p.leavesAt)
		}
	})
	return from, until
}

// with returns the scope and some more parts. A part counts from fixedBefore, unless the scope had its addresses already.
func (s *scope) with(more []scopePart, fixedBefore hop.Time) *scope {
	for i := range more {
		from, _ := s.has(more[i].addr, !more[i].whole)
		more[i].from, more[i].leavesAt = min(from, fixedBefore), hop.Forever
	}
	if wider := newScope(s.all, slices.Concat(s.parts, more)); len(wider.parts) <= maxScopeParts {
		return wider
	}
	return s.withAll(fixedBefore)
}

func (s *scope) withAll(fixedBefore hop.Time) *scope {
	return newScope(scopePart{from: min(s.all.from, fixedBefore), leavesAt: hop.Forever}, slices.Clone(s.parts))
}

// leaving returns the scope with all its parts due to leave by a time.
func (s *scope) leaving(at hop.Time) *scope {
	next := &scope{all: s.all, parts: slices.Clone(s.parts)}
	for i := range next.parts {
		next.parts[i].leavesAt = min(next.parts[i].leavesAt, at)
	}
	if s.all.from != hop.Forever {
		next.all.leavesAt = min(s.all.leavesAt, at)
	}
	return next
}

// after returns the scope less the parts that a source's progress has passed.
func (s *scope) after(progress hop.Time) *scope {
	gone := func(p scopePart) bool { return p.leavesAt < progress }
	all := s.all
	if gone(all) {
		all = noAddress
	}
	return newScope(all, slices.DeleteFunc(slices.Clone(s.parts), gone))
}

// packScope returns what a batch has of a request's scope. The network's scope must be normal. The
// parts have network 1 in place of the batch's, and a prefix that reaches outside that is in both networks.
func packScope(stated api.LeaseScope, network api.Scope) []byte {
	if !stated.IsStated() {
		return nil
	}
	if stated.Unbounded {
		return everywhere.pack()
	}
	var parts []scopePart
	add := func(p netip.Prefix, whole bool) {
		parts = append(parts, scopePart{addr: address.FromPrefix(address.Network(bit(network.NetworkOf(p) != "")), p), whole: whole})
	}
	for _, p := range (api.Scope{Local: stated.Prefixes}).Normal().Local {
		add(p, false)
		for _, local := range network.Local {
			if p.Bits() < local.Bits() && p.Contains(local.Addr()) {
				add(local, false)
			}
		}
	}
	for _, p := range stated.Ranges {
		add(api.Claim{Address: p}.Range(), true)
	}
	return newScope(noAddress, parts).pack()
}

const unstatedBit = 1 << 9

// pack returns the scope's bytes. See docs/formats/lease-table.md.
func (s *scope) pack() []byte {
	times := func(dst []byte, p *scopePart) []byte { // Adding 1 makes hop.Forever as short as 0.
		return packed.Append(dst, uint64(p.from+1)&uint64(hop.Forever), uint64(p.leavesAt+1)&uint64(hop.Forever))
	}
	data := times(nil, &s.all)
	for i := range s.parts {
		p := &s.parts[i]
		data = packed.AppendString(data, string(p.addr.IP.Netip().AsSlice()))
		data = times(packed.Append(data, uint64(p.addr.Network), uint64(p.addr.HostBits)<<1|packed.Bit(p.whole)|packed.Bit(p.unstated)*unstatedBit), p)
	}
	return data
}

var errBadScope = errors.New("malformed scope")

func unpackScope(data []byte) (*scope, error) {
	in := packed.Reader{Rest: data}
	times := func(p scopePart) scopePart {
		p.from, p.leavesAt = hop.Time(in.Uint()-1)&hop.Forever, hop.Time(in.Uint()-1)&hop.Forever
		return p
	}
	all := times(scopePart{})
	var parts []scopePart
	for len(in.Rest) > 0 {
		ip, ok := netip.AddrFromSlice(in.Bytes(in.Count(1)))
		network, shape := in.Uint(), in.Uint()
		unstated := shape&unstatedBit != 0
		if shape &^= unstatedBit; !ok || network >= uint64(address.Unleased) || shape>>1 > uint64(ip.Unmap().BitLen()) {
			return nil, errBadScope
		}
		parts = append(parts, times(scopePart{addr: address.From(address.Network(network), ip).Widen(int(shape >> 1)), whole: shape&1 == 1, unstated: unstated}))
	}
	if in.Failed {
		return nil, errBadScope
	}
	return newScope(all, parts), nil
}

// A Statement says how to take the scope that a batch states. The zero Statement ignores it.
type Statement struct {
	// At is the time of the request. What it leaves out leaves once the source's progress passes that. It is
	// hop.Forever for a request that a later one has overtaken, which only adds.
	At hop.Time
	// First says that the source has yet to report any progress. If it has no lease either, nothing has to leave.
	First bool
	// Reserves says that the request reserves its scope. Only Weigh reads it.
	Reserves bool
}

// restate takes the scope that a batch states, if that counts.
func (t *Table) restate(b *Batch, fixedBefore hop.Time) {
	how := b.Stated
	if b.Scope == nil || how.At == 0 {
		return
	}
	stated, _ := unpackScope(b.Scope) // Check has read it.
	old := cmp.Or(t.scopes[b.Source], everywhere)
	if stated.all != noAddress {
		if old.all == noAddress || old.all.leavesAt != hop.Forever {
			t.setScope(b.Source, old.withAll(fixedBefore))
		}
		return
	}
	if !t.place(stated, b.Network) {
		t.setScope(b.Source, old.withAll(fixedBefore))
		return
	}
	same := func(a, b scopePart) bool { return a.compare(b) == 0 && !a.unstated }
	if old.leavesAt == hop.Forever && old.all == noAddress && slices.EqualFunc(old.parts, stated.parts, same) {
		return
	}
	next := old.leaving(how.At).with(stated.parts, fixedBefore)
	if how.First && old == everywhere && t.sources.lookup(b.Source) == noSource {
		next = next.after(hop.Forever)
	}
	t.setScope(b.Source, next)
}

// place puts the local parts of a batch's scope in its network, and reports whether there was room for that.
func (t *Table) place(s *scope, network string) bool {
	if slices.ContainsFunc(s.parts, func(p scopePart) bool { return p.addr.Network != address.Shared }) {
		if t.networks.lookup(network) == address.Unleased && t.networks.count() >= t.maxNetworks {
			return false
		}
		t.mu.Lock()
		t.networks.intern(network)
		t.mu.Unlock()
	}
	for i, id := 0, t.networks.lookup(network); i < len(s.parts); i++ {
		s.parts[i].addr.Network *= id
	}
	return true
}

// Unbound gives a source every address until it states its scope again. It may have told another cluster of a wider one.
func (t *Table) Unbound(source string, fixedBefore hop.Time) {
	if s := t.scopes[source]; s != nil {
		t.setScope(source, s.withAll(fixedBefore))
	}
}

// widen adds to its source's scope the addresses of a batch that lie outside that.
func (t *Table) widen(b *Batch, fixedBefore hop.Time) {
	s := t.scopes[b.Source]
	if s == nil {
		return
	}
	var outside []scopePart
	check := func(e *Event, reach hop.Time) {
		if a := t.addressOf(b, e); e.isLease() && a.Network != address.Unleased {
			if from, until := s.has(a, false); from == hop.Forever || until < reach {
				outside = append(outside, scopePart{addr: a, whole: a.IsRange(), unstated: !a.IsRange() && !t.BeforeTurns})
			}
		}
	}
	for i := range b.Events {
		check(&b.Events[i], b.Events[i].Time)
	}
	for i := range b.Claims {
		check(&b.Claims[i].Subject, b.Claims[i].Terms.Possible.Until)
	}
	if len(outside) > 0 {
		t.setScope(b.Source, s.with(outside, fixedBefore))
	}
}

// Narrow follows a source's progress. The addresses that it had left out of its scope before then leave.
func (t *Table) Narrow(source string, progress hop.Time) {
	if s := t.scopes[source]; s != nil && s.leavesAt < progress {
		t.setScope(source, s.after(progress))
	}
}

// ForgetScope is for a source that is forgotten or retired, and is not passed over.
func (t *Table) ForgetScope(source string) { delete(t.scopes, source) }

func (t *Table) setScope(source string, s *scope) {
	if t.scopes[source] = s; t.doubts.of(source) != nil {
		t.setDoubts(t.doubts.Sources())
	}
}

// HasLeasedIn reports whether a source has a record in memory on an address of another's scope. It is for the writer.
func (t *Table) HasLeasedIn(source, other string) bool {
	id, s := t.sources.lookup(source), t.scopes[other]
	for e := range t.events {
		if e.source == id {
			if from, _ := s.has(e.addr, false); from != hop.Forever {
				return true
			}
		}
	}
	return false
}
