package probe

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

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
	// maxUnnamed bounds the senders of which it says that names are missing. Beyond that it says so of anyOpener.
	maxUnnamed = 128
	// maxMasked bounds the names that are asked about, at some 1,000 sockets. Those with a probe have twice that room. Further ones are not checked.
	maxMasked = 4096
	// maxUntold bounds the senders of stopped datagrams that wait for a query.
	maxUntold = 1 << 14
	// keepNamesFor is how long names are kept for a probe that is paused or cut off, while there is room. By then its windows have closed with a notice.
	keepNamesFor = 6 * time.Minute
	// askedWithin is how soon every probe has asked about a name that is stored, and sent its witnesses.
	askedWithin = probed.MinEvery + askTimeout

	droppedUntold  = "it stopped datagrams that %s may have masqueraded, and could not tell that machine's probe in time, so they may look good"
	droppedUnasked = "another machine stops some datagrams from %s, and this one masqueraded more than it could check, so they may look good"
	droppedUnnamed = "another machine may have stopped datagrams from %s, and had no room to say which until this probe could ask, so they may look good"
	droppedLast    = "it stopped before it could check the last datagrams that it masqueraded as %s, so they may look good"
)

// drops finds the senders of masqueraded datagrams that another machine has stopped. The audit's mutex guards it.
//
// Only that machine sees them fail, but its witness names this one, and the translated witness drops it. So it states a
// name for their window, sender and socket. This probe asks about that name, and sends a failed witness for each guest that had it.
//
// Invariant: a probe that states such a name late, or not at all, gives a notice if the sender masquerades. If it is late, it also states the name's
// belated form, about which the other goes on asking. Only the witnesses for those can be dated before their probe's progress.
//
// Invariant: word of a stop is not lost on its way back to the first machine that masqueraded. A name lasts for keepNamesFor, also through a restart,
// or leaves its sender's unnamedName. A probe that finds a name for another's datagrams states theirs. One that stops before it has asked gives a notice.
type drops struct {
	// stated has the names of the datagrams that were stopped on this machine, or after it had masqueraded them.
	stated map[netip.Addr]statedName
	// unnamed has the latest window of each sender for which stated lacks a name.
	unnamed map[netip.Addr]hop.Window
	// untold has those datagrams, by the maskName of their sender, until a query takes them into telling.
	untold, telling map[netip.Addr]stoppedCalls
	// belated has the calls whose windows stay open until others have asked about them, at the time askedBy.
	belated period
	askedBy time.Time

	// masks has the latest window of each maskName of this machine's.
	masks map[netip.Addr]hop.Window
	// Other probes may have found no maskName for the calls before maskedFrom. One is new until a query takes it, and then stating until the answer.
	maskedFrom             int64
	newMask, isStatingMask bool
	// masked has the calls that progress waits for by their name, and judged the earlier ones by its belated form.
	masked, judged map[netip.Addr]maskedCalls
	// crowded has the addresses whose datagrams found no room in masked, by their stopName.
	crowded map[netip.Addr]netip.Addr
	// found has the calls whose witnesses are yet to be sent, and foundAt their times. Progress waits for them.
	found, foundLate []call
	foundAt          period
}

type statedName struct {
	window hop.Window
	// sender is zero for the maskName of an earlier run.
	sender netip.Addr
}

// maskedCalls has the times of each sender's calls with one name.
type maskedCalls map[maskedSender]period

type maskedSender struct {
	exchange
	exit netip.Addr
	// dialled is the socket by which the client's own probe knows the calls, if that is another.
	dialled netip.AddrPort
}

type stoppedCalls struct {
	period
	sender netip.Addr
	names  []netip.Addr
	// unnamed says that some have no name that is stated.
	unnamed bool
}

func newDrops() drops {
	return drops{
		stated: map[netip.Addr]statedName{}, unnamed: map[netip.Addr]hop.Window{}, masks: map[netip.Addr]hop.Window{},
		untold: map[netip.Addr]stoppedCalls{}, telling: map[netip.Addr]stoppedCalls{},
		masked: map[netip.Addr]maskedCalls{}, judged: map[netip.Addr]maskedCalls{}, crowded: map[netip.Addr]netip.Addr{},
	}
}

func (s stoppedCalls) with(o stoppedCalls) stoppedCalls {
	return stoppedCalls{s.period.with(o.period), o.sender, append(s.names, o.names...), s.unnamed || o.unnamed}
}

var (
	anyOpener = netip.IPv4Unspecified()
	// standIns is the range of RFC 6666, which no machine has.
	standIns = netip.MustParsePrefix("100::/64")
)

// standIn returns a name in the form of an address.
func standIn(what []byte) netip.Addr {
	return key{keyOf(standIns.Addr()).high, xxhash.Sum64(what)}.addr()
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

// unnamedName is stated by a machine that has lately stopped a datagram of a sender, and does not state its name.
func unnamedName(sender netip.Addr, scope api.Scope) netip.Addr {
	return standIn(appendEnd([]byte("unnamed"), sender, scope))
}

func (ds *drops) names(scope api.Scope) (list []wire.MachineRange) {
	names := slices.SortedFunc(maps.Keys(ds.masks), netip.Addr.Compare)
	for _, sender := range slices.SortedFunc(maps.Keys(ds.unnamed), netip.Addr.Compare) {
		names = append(names, unnamedName(sender, scope))
	}
	for _, name := range append(names, slices.SortedFunc(maps.Keys(ds.stated), netip.Addr.Compare)...) {
		list = append(list, wire.MachineRange{Prefix: api.Range(name), Routed: true, Passing: true})
	}
	return list
}

// leaveUnnamed notes that a name is not stated, and reports whether that is news.
func (ds *drops) leaveUnnamed(s statedName) bool {
	if ds.unnamed[s.sender] == 0 && len(ds.unnamed) >= maxUnnamed {
		s.sender = anyOpener
	}
	earlier := ds.unnamed[s.sender]
	ds.unnamed[s.sender] = max(earlier, s.window)
	return earlier < s.window
}

// exits returns the address that the calls of each unjudged name were masqueraded as.
func (ds *drops) exits() map[netip.Addr]netip.Addr {
	exits := maps.Clone(ds.crowded)
	for name, calls := range ds.masked {
		for sender := range calls {
			exits[name] = sender.exit
		}
	}
	return exits
}

// ask returns a query's names: those that progress waits for, and the rest.
func (ds *drops) ask(awaited periods, scope api.Scope) wire.Addresses {
	all := maps.Clone(awaited)
	ds.newMask, ds.isStatingMask = false, ds.isStatingMask || ds.newMask
	for mask, calls := range ds.untold {
		ds.telling[mask] = ds.telling[mask].with(calls)
	}
	clear(ds.untold)
	rest := slices.Collect(maps.Keys(ds.telling))
	for _, exit := range slices.Compact(slices.SortedFunc(maps.Values(ds.exits()), netip.Addr.Compare)) {
		rest = append(rest, unnamedName(exit, scope), unnamedName(anyOpener, scope))
	}
	for _, name := range slices.AppendSeq(rest, maps.Keys(ds.judged)) {
		if len(all) < maxAudited {
			all[keyOf(name)] = period{}
		}
	}
	return all.addresses()
}

// mayList reports whether an answer has a name from a probe that had not stopped before a time, or was cut short before it.
func mayList(shared []api.ProbedAddress, name netip.Addr, since int64) bool {
	isCut := len(shared) >= api.MaxProbedExceptions && shared[len(shared)-1].Address.Less(name)
	return isCut || slices.ContainsFunc(shared, func(e api.ProbedAddress) bool {
		return e.Address == name && (e.Until.IsZero() || since < e.Until.UnixNano())
	})
}

// told follows the answer to a query, and returns the notice for the datagrams that it stated too late or not at all.
func (ds *drops) told(shared []api.ProbedAddress, now time.Time) (untold notice, hasNewNames bool) {
	if now.After(ds.askedBy) {
		ds.belated = period{}
	}
	for mask, calls := range ds.telling {
		late := now.Sub(time.Unix(0, calls.first)) > stateWithin+skew
		for _, name := range calls.names {
			if s, stated := ds.stated[name]; late && stated && len(ds.stated) < maxDropNames {
				ds.stated[belatedName(name)], hasNewNames = s, true
			}
		}
		if (late || calls.unnamed) && mayList(shared, mask, 0) {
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
// It returns the stopped calls that other probes ask about by other names.
func (ds *drops) judge(asked periods, shared []api.ProbedAddress, known int64, scope api.Scope) (relayed []call, unasked notice) {
	before, beforeLate := len(ds.found), len(ds.foundLate)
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
	unasked = unasked.with(ds.judgeUnnamed(asked, shared, scope))
	for name := range ds.masked {
		if calls, found := asked[keyOf(name)]; found && len(shared) < api.MaxProbedExceptions {
			asked[keyOf(name)] = calls.from(known - int64(stateWithin))
		}
	}
	return slices.DeleteFunc(slices.Concat(ds.found[before:], ds.foundLate[beforeLate:]), func(c call) bool { return !c.dialled.IsValid() }), unasked
}

// judgeUnnamed returns the notice for the calls whose names another probe may lack, without having given one itself.
// It has either forgotten them since, or did not know then that this machine masquerades.
func (ds *drops) judgeUnnamed(asked periods, shared []api.ProbedAddress, scope api.Scope) (unnamed notice) {
	now := time.Now().UnixNano()
	if ds.newMask || ds.isStatingMask {
		ds.maskedFrom, ds.isStatingMask = now, false
	}
	for name, exit := range ds.exits() {
		calls := asked[keyOf(name)]
		if since := calls.first - int64(holdFor); calls != (period{}) && calls.first < max(ds.maskedFrom, now-int64(holdFor)) &&
			(mayList(shared, unnamedName(exit, scope), since) || mayList(shared, unnamedName(anyOpener, scope), since)) {
			unnamed = unnamed.with(notice{calls, fmt.Sprintf(droppedUnnamed, exit)})
		}
	}
	return unnamed
}

// abandon takes out of unjudged the calls that no query will follow, and returns their notice.
func (ds *drops) abandon(unjudged periods) (last notice) {
	for name, exit := range ds.exits() {
		last = last.with(notice{unjudged[keyOf(name)], fmt.Sprintf(droppedLast, exit)})
		delete(unjudged, keyOf(name))
	}
	return last
}

// appendFound empties calls.
func (ds *drops) appendFound(dst []call, calls maskedCalls) []call {
	for e, times := range calls {
		c := call{opener: e.client, dialled: e.dialled, callee: e.server, nanos: times.last, failed: true}
		dst, ds.foundAt = append(dst, c), ds.foundAt.with(period{c.nanos, c.nanos})
		if c.nanos = times.first; e.dialled.IsValid() { // Its own probe may date the first in the window before.
			dst = append(dst, c)
		}
	}
	clear(calls)
	return dst
}

// expire sets aside the calls that are no longer unjudged, and forgets old names. All probes that are at work have asked about those before asked.
func (ds *drops) expire(unjudged periods, asked int64) {
	before := asked - int64(keepNamesFor-holdFor)
	maps.DeleteFunc(ds.judged, func(_ netip.Addr, calls maskedCalls) bool {
		maps.DeleteFunc(calls, func(_ maskedSender, times period) bool { return times.last < before })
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
	maps.DeleteFunc(ds.unnamed, func(_ netip.Addr, w hop.Window) bool { return int64(w.End()) <= before })
	maps.DeleteFunc(ds.stated, func(_ netip.Addr, s statedName) bool { return int64(s.window.End()) <= before })
	ds.makeRoom(asked)
}

// makeRoom forgets names from before asked until half the room is free. It begins with the sender that has the most.
func (ds *drops) makeRoom(asked int64) {
	old := map[netip.Addr][]netip.Addr{}
	for name, s := range ds.stated {
		if int64(s.window.End()) <= asked && s.sender.IsValid() {
			old[s.sender] = append(old[s.sender], name)
		}
	}
	for _, sender := range slices.SortedFunc(maps.Keys(old), func(a, b netip.Addr) int { return cmp.Or(len(old[b])-len(old[a]), a.Compare(b)) }) {
		if len(ds.stated) <= maxDropNames/2 {
			return
		}
		for _, name := range old[sender] {
			ds.leaveUnnamed(ds.stated[name])
			delete(ds.stated, name)
		}
	}
}

// noteDropped takes a call that another probe counts.
func (r *reporter) noteDropped(c *call) {
	if c.protocol == protoTCP || !c.wasStoppedHere() {
		return
	}
	r.audit.mu.Lock()
	defer r.audit.mu.Unlock()
	r.audit.stateStoppedLocked(c)
}

func (a *audit) stateStoppedLocked(c *call) {
	prompt, stopped := a.every == probed.MinEvery, stoppedCalls{period: period{c.nanos, c.nanos}, sender: c.opener.Addr()}
	for _, off := range []time.Duration{-skew, skew} { // The other probe may date it in the next window.
		w := hop.At(c.time().Add(off)).Window()
		switch name := dropName(w, stopped.sender, c.dialled, a.Scope); {
		case a.drops.stated[name] != statedName{}:
		case prompt && len(a.drops.stated) < maxDropNames:
			a.drops.stated[name], stopped.names = statedName{w, stopped.sender}, append(stopped.names, name)
			stop := stopName(stopped.sender, a.Scope)
			a.drops.stated[stop] = statedName{max(w, a.drops.stated[stop].window), stopped.sender}
			a.restateLocked(stopped.period)
		default:
			if stopped.unnamed = true; prompt && a.drops.leaveUnnamed(statedName{w, stopped.sender}) {
				a.restateLocked(stopped.period)
			}
		}
	}
	// A DNS query fails at its own machine too.
	if mask := maskName(stopped.sender, a.Scope); (stopped.unnamed || len(stopped.names) > 0) && c.dialled.Port() != dnsPort && len(a.drops.untold)+len(a.drops.telling) < maxUntold {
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
	name, e := dropName(w, c.exit.Addr(), to, a.Scope), maskedSender{exchange: exchange{withAnyPort(c.opener), c.callee}, exit: c.exit.Addr()}
	if c.senderHasProbe {
		e.dialled = c.dialled
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch mask := maskName(c.exit.Addr(), a.Scope); {
	case a.drops.masks[mask] != 0:
		a.drops.masks[mask] = w
	case len(a.drops.masks) < maxMasks:
		a.drops.masks[mask], a.drops.newMask = w, true
		a.restateLocked(period{c.nanos, c.nanos})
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
	calls[e] = calls[e].with(period{c.nanos, c.nanos})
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
