package probe

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

const (
	// maxDropNames is room for some 50 pairs that fail in every window.
	maxDropNames = 512
	// maxMasks bounds the addresses that this machine says it masquerades as.
	maxMasks = 128
	// maxMasked bounds the names that are asked about, at some 1,000 sockets. Those with a probe have twice that room. Further ones are not checked.
	maxMasked = 4096
	// keepNamesFor is how long names are kept for a probe that is paused or cut off, while there is room. By then its windows have closed with a notice.
	keepNamesFor = 6 * time.Minute
	// askedWithin is how soon every probe has asked about a name that is stored, and sent its witnesses.
	askedWithin = probed.MinEvery + askTimeout

	droppedUntold  = "it stopped datagrams that %s may have masqueraded, and could not tell that machine's probe in time, so they may look good"
	droppedUnasked = "another machine stops some datagrams from %s, and this one masqueraded more than it could check, so they may look good"
)

// drops finds the senders of masqueraded datagrams that another machine has stopped. The audit's mutex guards it.
//
// Only that machine sees them fail, but its witness names this one, and the translated witness drops it. So it states a
// name for their window, sender and socket. This probe asks about that name, and sends a failed witness for each guest that had it.
//
// Invariant: a probe that states such a name late, or not at all, gives a notice if the sender masquerades. If it is late, it also states the name's
// belated form, about which the other goes on asking. Only the witnesses for those can be dated before their probe's progress.
type drops struct {
	// stated has the window of each name whose datagrams this machine has stopped.
	stated map[netip.Addr]hop.Window
	// untold has those datagrams, by the maskName of their sender, until a query takes them into telling.
	untold, telling map[netip.Addr]stoppedCalls
	// belated has the calls whose windows stay open until others have asked about them, at the time askedBy.
	belated period
	askedBy time.Time

	// masks has the latest window of each maskName of this machine's.
	masks map[netip.Addr]hop.Window
	// masked has the calls that progress waits for by their name, and judged the earlier ones by its belated form.
	masked, judged map[netip.Addr]maskedCalls
	// crowded has the addresses whose datagrams found no room in masked, by their stopName.
	crowded map[netip.Addr]netip.Addr
	// found has the calls whose witnesses are yet to be sent, and foundAt their times. Progress waits for them.
	found, foundLate []call
	foundAt          period
}

// maskedCalls has the time of each sender's latest call with one name.
type maskedCalls map[exchange]int64

type stoppedCalls struct {
	period
	sender netip.Addr
	names  []netip.Addr
	// unnamed says that some have no name that is stated.
	unnamed bool
}

func newDrops() drops {
	return drops{
		stated: map[netip.Addr]hop.Window{}, masks: map[netip.Addr]hop.Window{},
		untold: map[netip.Addr]stoppedCalls{}, telling: map[netip.Addr]stoppedCalls{},
		masked: map[netip.Addr]maskedCalls{}, judged: map[netip.Addr]maskedCalls{}, crowded: map[netip.Addr]netip.Addr{},
	}
}

func (s stoppedCalls) with(o stoppedCalls) stoppedCalls {
	return stoppedCalls{s.period.with(o.period), o.sender, append(s.names, o.names...), s.unnamed || o.unnamed}
}

func appendEnd(name []byte, end netip.Addr, scope api.Scope) []byte {
	return slices.Concat(name, end.AsSlice(), []byte(scope.NetworkOf(api.Range(end))), []byte{0})
}

func dropName(w hop.Window, sender netip.Addr, to netip.AddrPort, scope api.Scope) netip.Addr {
	name := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(nil, uint64(w)), to.Port())
	return standIn(appendEnd(appendEnd(name, sender, scope), to.Addr(), scope))
}

func belatedName(name netip.Addr) netip.Addr { return standIn(append(name.AsSlice(), "belated"...)) }

// maskName is stated by a machine that masquerades datagrams as an address.
func maskName(exit netip.Addr, scope api.Scope) netip.Addr {
	return standIn(appendEnd([]byte("mask"), exit, scope))
}

// stopName is stated by a machine that has lately stopped any datagram of a sender.
func stopName(sender netip.Addr, scope api.Scope) netip.Addr {
	return standIn(appendEnd([]byte("stop"), sender, scope))
}

func (ds *drops) names() (list []wire.MachineRange) {
	for _, names := range [...]map[netip.Addr]hop.Window{ds.masks, ds.stated} {
		for _, name := range slices.SortedFunc(maps.Keys(names), netip.Addr.Compare) {
			list = append(list, passingEntry(name, 0))
		}
	}
	return list
}

// ask returns a query's names: those that progress waits for, and the rest.
func (ds *drops) ask(awaited periods) wire.Addresses {
	all := maps.Clone(awaited)
	for mask, calls := range ds.untold {
		ds.telling[mask] = ds.telling[mask].with(calls)
	}
	clear(ds.untold)
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(ds.telling)), maps.Keys(ds.judged)) {
		if len(all) < maxAudited {
			all[keyOf(name)] = period{}
		}
	}
	return all.addresses()
}

// told follows the answer to a query, and returns the notice for the datagrams that it stated too late or not at all.
func (ds *drops) told(shared []api.ProbedAddress, now time.Time) (untold notice, hasNewNames bool) {
	if now.After(ds.askedBy) {
		ds.belated = period{}
	}
	for mask, calls := range ds.telling {
		late := now.Sub(time.Unix(0, calls.first)) > stateWithin+skew
		for _, name := range calls.names {
			if w, stated := ds.stated[name]; late && stated && len(ds.stated) < maxDropNames {
				ds.stated[belatedName(name)], hasNewNames = w, true
			}
		}
		isCut := len(shared) >= api.MaxProbedExceptions && shared[len(shared)-1].Address.Less(mask)
		if (late || calls.unnamed) && (isCut || slices.ContainsFunc(shared, func(e api.ProbedAddress) bool { return e.Address == mask })) {
			if untold = untold.with(notice{calls.period, fmt.Sprintf(droppedUntold, calls.sender)}); late && len(calls.names) > 0 && ds.belated == (period{}) {
				ds.askedBy = now.Add(askedWithin)
			}
		}
	}
	if now.Before(ds.askedBy) {
		ds.belated = ds.belated.with(untold.calls)
	}
	clear(ds.telling)
	return untold, hasNewNames
}

// judge takes out of asked the calls whose names are shared, and those whose names would have been stated by the time known.
// It waits for no probe that is late, since every machine that masquerades would then be behind as it starts.
func (ds *drops) judge(asked periods, shared []api.ProbedAddress, known int64) (unasked notice) {
	for _, found := range shared {
		if exit, calls := ds.crowded[found.Address], asked[keyOf(found.Address)]; exit.IsValid() && calls != (period{}) {
			if delete(asked, keyOf(found.Address)); found.Until.IsZero() || calls.first < found.Until.Add(keepNamesFor).UnixNano() {
				unasked = unasked.with(notice{calls, fmt.Sprintf(droppedUnasked, exit)})
			}
		}
		if calls, masked := ds.masked[found.Address]; masked {
			ds.found = ds.appendFound(ds.found, calls)
			delete(asked, keyOf(found.Address))
		}
		ds.foundLate = ds.appendFound(ds.foundLate, ds.judged[found.Address])
	}
	for name := range ds.masked {
		if calls, found := asked[keyOf(name)]; found && len(shared) < api.MaxProbedExceptions {
			asked[keyOf(name)] = calls.from(known - int64(stateWithin))
		}
	}
	return unasked
}

// appendFound empties calls.
func (ds *drops) appendFound(dst []call, calls maskedCalls) []call {
	for e, nanos := range calls {
		dst, ds.foundAt = append(dst, call{opener: e.client, callee: e.server, nanos: nanos, failed: true}), ds.foundAt.with(period{nanos, nanos})
	}
	clear(calls)
	return dst
}

// expire sets aside the calls that are no longer unjudged, and forgets old names. All probes that are at work have asked about those before asked.
func (ds *drops) expire(unjudged periods, asked int64) {
	before := asked - int64(keepNamesFor-holdFor)
	maps.DeleteFunc(ds.judged, func(_ netip.Addr, calls maskedCalls) bool {
		maps.DeleteFunc(calls, func(_ exchange, nanos int64) bool { return nanos < before })
		return len(calls) == 0
	})
	for name, calls := range ds.masked {
		if unjudged[keyOf(name)] != (period{}) {
			continue
		}
		if delete(ds.masked, name); len(calls) > 0 && len(ds.judged) < maxMasked {
			maps.Copy(calls, ds.judged[belatedName(name)])
			ds.judged[belatedName(name)] = calls
		}
	}
	maps.DeleteFunc(ds.crowded, func(name, _ netip.Addr) bool { return unjudged[keyOf(name)] == period{} })
	maps.DeleteFunc(ds.masks, func(_ netip.Addr, w hop.Window) bool { return len(ds.masks) > maxMasks/2 && int64(w.End()) <= before })
	if len(ds.stated) > maxDropNames/2 {
		before = asked
	}
	maps.DeleteFunc(ds.stated, func(_ netip.Addr, w hop.Window) bool { return int64(w.End()) <= before })
}

// noteDropped takes a call that another probe counts.
func (r *reporter) noteDropped(c *call) {
	a := r.audit
	if c.protocol == protoTCP || !c.wasStoppedHere() {
		return
	}
	prompt, stopped := a.isPrompt(), stoppedCalls{period: period{c.nanos, c.nanos}, sender: c.opener.Addr()}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, off := range []time.Duration{-skew, skew} { // The other probe may date it in the next window.
		w := hop.At(c.time().Add(off)).Window()
		switch name := dropName(w, stopped.sender, c.dialled, a.Scope); {
		case a.drops.stated[name] != 0:
		case prompt && len(a.drops.stated) < maxDropNames:
			a.drops.stated[name], stopped.names = w, append(stopped.names, name)
			a.drops.stated[stopName(stopped.sender, a.Scope)] = w + 1 // An earlier one may be concluded later.
			signal(a.changed)
		default:
			stopped.unnamed = true
		}
	}
	// A DNS query fails at its own machine too.
	if mask := maskName(stopped.sender, a.Scope); (stopped.unnamed || len(stopped.names) > 0) && c.dialled.Port() != dnsPort && len(a.drops.untold)+len(a.drops.telling) < maxTaken {
		a.drops.untold[mask], a.waiting = a.drops.untold[mask].with(stopped), a.waiting.with(stopped.period)
	}
}

// askIfDropped takes a call that left this machine for a socket, once its callee is known.
func (r *reporter) askIfDropped(c *call, to netip.AddrPort) {
	a := r.audit
	if c.protocol == protoTCP || !c.isMasqueraded() || c.failed || c.wasAnswered() || c.direction == maybeReply {
		return
	}
	w, prompt, room := hop.Time(c.nanos).Window(), a.isPrompt(), maxMasked
	if r.fleet.hasProbe(to.Addr()) {
		room *= 2
	}
	name, e := dropName(w, c.exit.Addr(), to, a.Scope), exchange{withAnyPort(c.opener), c.callee}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch mask := maskName(c.exit.Addr(), a.Scope); {
	case a.drops.masks[mask] != 0:
		a.drops.masks[mask] = w
	case len(a.drops.masks) < maxMasks:
		a.drops.masks[mask] = w
		signal(a.changed)
	}
	calls, known := a.drops.masked[name]
	switch {
	case known:
	case !prompt:
		return
	case len(a.drops.masked) >= room:
		calls, name = maskedCalls{}, stopName(c.exit.Addr(), a.Scope)
		a.drops.crowded[name] = c.exit.Addr()
	default:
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
	for i := range a.drops.foundLate {
		dst = r.witnesses.appendSeen(dst, &a.drops.foundLate[i])
	}
	a.drops.found, a.drops.foundLate, a.drops.foundAt = nil, nil, period{}
	return dst
}
