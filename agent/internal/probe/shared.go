package probe

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
)

// A router states up to maxPassing openers. It states the blocks of further ones until it has
// maxPassingBlocks in all, and anyOpener for the rest.
const maxPassing, maxPassingBlocks = 256, 1024

var (
	anyOpener = netip.IPv4Unspecified()
	// standIns is the range of RFC 6666, which no machine has.
	standIns = netip.MustParsePrefix("100::/64")
)

// standIn returns an address that one probe can state and another ask about, to find that both have seen something.
func standIn(what []byte) netip.Addr {
	return key{keyOf(standIns.Addr()).high, xxhash.Sum64(what)}.addr()
}

// blockOf returns the stand-in for an opener's /24 or /64.
func (a *audit) blockOf(opener netip.Addr) netip.Addr {
	block := netip.PrefixFrom(opener, min(opener.BitLen()-8, 64)).Masked()
	return standIn(append(block.Addr().AsSlice(), a.Scope.NetworkOf(api.Range(opener))...))
}

// sharing finds the calls that a second probe reports too, whatever the fleet's ranges say: one on a guest
// of this machine, or on another router between two machines that have none. The audit's lock guards it.
//
// A guest's probe states its address as it starts. So progress waits only for an answer from after the call,
// though the question is put again for as long as other probes may be late.
type sharing struct {
	// unasked and asked are as the audit's, and unchecked has the calls for which there was no room.
	unasked, asked map[key]period
	unchecked      period
	// from and askedFrom are the earliest calls in those two that progress waits for, or 0.
	from, askedFrom int64
	// passing has the openers of the calls that were reported as they passed through, and when each last had one.
	passing map[netip.Addr]time.Time
}

func (s *sharing) add(address key, p period) {
	if old, found := s.unasked[address]; found || len(s.unasked) < maxSighted {
		s.unasked[address] = old.with(p)
	} else {
		s.unchecked = s.unchecked.with(p)
	}
}

func (s *sharing) holdFrom(nanos int64) { s.from = min(cmp.Or(s.from, nanos), cmp.Or(nanos, s.from)) }

// ask returns the addresses for a query.
func (s *sharing) ask() map[key]period {
	s.asked, s.askedFrom, s.unasked, s.from = s.unasked, s.from, map[key]period{}, 0
	return s.asked
}

// fail keeps all of a query that had no answer.
func (s *sharing) fail() {
	s.holdFrom(s.askedFrom)
	s.keepAfter(0)
}

// takeAsUnshared notes that a call was reported, since no other probe was taken to report those of an address.
func (a *audit) takeAsUnshared(address netip.Addr, nanos int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sharing.holdFrom(nanos)
	if a.sharing.add(keyOf(address), period{nanos, nanos}); len(a.sharing.unasked) == maxSighted/2 {
		a.signalChange()
	}
}

// statePassing notes that this probe reported a call between two machines with no probe, which went on from here.
func (a *audit) statePassing(opener netip.Addr, nanos int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &a.sharing
	// It asks about each name up to the one that it states. So of two routers, the one with the wider name finds the other.
	for _, wider := range []struct {
		from int
		name netip.Addr
	}{{maxPassing, a.blockOf(opener)}, {maxPassingBlocks, anyOpener}} {
		if _, found := s.passing[opener]; !found && len(s.passing) >= wider.from {
			opener = wider.name
			s.add(keyOf(opener), period{nanos, nanos})
		}
	}
	if _, found := s.passing[opener]; !found {
		a.signalChange()
	}
	s.passing[opener] = time.Now()
}

func (s *sharing) stated() (prefixes []netip.Prefix) {
	for _, opener := range slices.SortedFunc(maps.Keys(s.passing), netip.Addr.Compare) {
		prefixes = append(prefixes, api.Range(opener))
	}
	return prefixes
}

// keepAfter keeps the calls after a time for the next query.
func (s *sharing) keepAfter(due int64) {
	for address, p := range s.asked {
		if p.last > due {
			s.add(address, period{max(p.first, due), p.last})
		}
	}
	s.asked, s.askedFrom = nil, 0
}

// judgeShared is as judgeReported.
func (a *audit) judgeShared(exceptions []api.ProbedAddress, known, due int64) (wrong string) {
	s := &a.sharing
	for _, e := range exceptions {
		if p, found := s.asked[keyOf(e.Address)]; found && p.hadProbe(e) {
			who := e.Address.String()
			if e.Address == anyOpener || standIns.Contains(e.Address) {
				who = "machines with no probe"
			}
			a.missed = a.missed.with(p)
			wrong = cmp.Or(wrong, fmt.Sprintf("the calls of %s may count twice, since a second probe reports them: one on a guest of this machine, or on another router", who))
			delete(s.asked, keyOf(e.Address))
		}
	}
	for address, p := range s.asked {
		if isPast(exceptions, address) {
			s.unchecked = s.unchecked.with(p)
		} else if p.last > known {
			s.holdFrom(max(p.first, known))
		}
	}
	if s.unchecked != (period{}) {
		a.missed, s.unchecked, wrong = a.missed.with(s.unchecked), period{}, cmp.Or(wrong, tooManyAddresses)
	}
	if s.keepAfter(due); wrong != "" {
		a.signalChange()
	}
	return wrong
}

// hadProbe reports whether an address had a probe in some of p.
func (p period) hadProbe(e api.ProbedAddress) bool {
	return p.last >= e.Since.UnixNano() && (e.Until.IsZero() || p.first < e.Until.UnixNano())
}
