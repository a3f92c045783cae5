package probe

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

const (
	// maxDropNames is room for some 50 pairs that fail in every window. Further ones are not stated, and get no
	// notice, since most are not masqueraded and so have their witness.
	maxDropNames = 512
	// maxMasked bounds the names that are asked about, at some 1,000 sockets. Further ones are not checked.
	maxMasked = 4096
)

// drops finds the senders of masqueraded datagrams that another machine has stopped. The audit's mutex guards it.
//
// Only that machine sees them fail, but its witness names this one, and the translated witness drops it. So it states a
// name for their window, sender and socket. This probe asks about that name, and sends a failed witness for each guest that had it.
type drops struct {
	// stated has the window of each name whose datagrams this machine has stopped.
	stated map[netip.Addr]hop.Window
	masked map[netip.Addr]maskedCalls
	// found has the calls whose witnesses are yet to be sent, and foundAt their times. Progress waits for them.
	found   []call
	foundAt period
}

// maskedCalls has the time of each sender's latest call with one name.
type maskedCalls map[exchange]int64

func dropName(w hop.Window, sender netip.Addr, to netip.AddrPort, scope api.Scope) netip.Addr {
	name := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(nil, uint64(w)), to.Port())
	for _, end := range [...]netip.Addr{sender, to.Addr()} {
		name = slices.Concat(name, end.AsSlice(), []byte(scope.NetworkOf(api.Range(end))), []byte{0})
	}
	return standIn(name)
}

func (ds *drops) names() (list []wire.MachineRange) {
	for _, name := range slices.SortedFunc(maps.Keys(ds.stated), netip.Addr.Compare) {
		list = append(list, passingEntry(name, 0))
	}
	return list
}

// judge takes out of asked the calls whose names are shared, and those whose names would have been stated by the time known.
// It waits for no probe that is late, since every machine that masquerades would then be behind as it starts.
func (ds *drops) judge(asked periods, shared []api.ProbedAddress, known int64) {
	for _, found := range shared {
		if calls, masked := ds.masked[found.Address]; masked {
			for e, nanos := range calls {
				ds.found, ds.foundAt = append(ds.found, call{opener: e.client, callee: e.server, nanos: nanos, failed: true}), ds.foundAt.with(period{nanos, nanos})
			}
			clear(calls)
			delete(asked, keyOf(found.Address))
		}
	}
	for name := range ds.masked {
		if calls, found := asked[keyOf(name)]; found && len(shared) < api.MaxProbedExceptions {
			asked[keyOf(name)] = calls.from(known - int64(stateWithin))
		}
	}
}

// expire forgets the calls that are no longer unjudged, and the names that all probes have had time to ask about by asked.
func (ds *drops) expire(unjudged periods, asked int64) {
	maps.DeleteFunc(ds.masked, func(name netip.Addr, _ maskedCalls) bool { return unjudged[keyOf(name)] == period{} })
	maps.DeleteFunc(ds.stated, func(_ netip.Addr, w hop.Window) bool { return int64(w.End()) <= asked })
}

// noteDropped takes a call that another probe counts.
func (r *reporter) noteDropped(c *call) {
	a := r.audit
	if c.protocol == protoTCP || !c.wasStoppedHere() || !a.isPrompt() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, off := range []time.Duration{-skew, skew} { // The other probe may date it in the next window.
		w := hop.At(c.time().Add(off)).Window()
		if name := dropName(w, c.opener.Addr(), c.dialled, a.Scope); a.drops.stated[name] == 0 && len(a.drops.stated) < maxDropNames {
			a.drops.stated[name] = w
			signal(a.changed)
		}
	}
}

// askIfDropped takes a call that left this machine for a socket, once its callee is known.
func (r *reporter) askIfDropped(c *call, to netip.AddrPort) {
	a := r.audit
	if c.protocol == protoTCP || !c.isMasqueraded() || c.failed || c.wasAnswered() || c.direction == maybeReply || !r.fleet.hasProbe(to.Addr()) || !a.isPrompt() {
		return
	}
	w := hop.Time(c.nanos).Window()
	name, e := dropName(w, c.exit.Addr(), to, a.Scope), exchange{withAnyPort(c.opener), c.callee}
	a.mu.Lock()
	defer a.mu.Unlock()
	calls, known := a.drops.masked[name]
	if !known {
		if len(a.drops.masked) >= maxMasked {
			return
		}
		calls = maskedCalls{}
		a.drops.masked[name] = calls
	}
	calls[e] = max(calls[e], c.nanos)
	a.keep(isUnshared, keyOf(name), period{c.nanos, c.nanos + int64(skew)})
}

// appendDropped appends the failed witnesses that the audit has found.
func (r *reporter) appendDropped(dst []api.Flow) []api.Flow {
	a := r.audit
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range a.drops.found {
		if c := &a.drops.found[i]; !c.time().Before(r.witnesses.progress) { // An earlier one had got through.
			dst = r.witnesses.appendSeen(dst, c)
		}
	}
	a.drops.found, a.drops.foundAt = nil, period{}
	return dst
}
