package records

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	sentSigns = sentGood | sentFailed
	// longestAttempt is far above the two minutes for which Linux repeats a SYN.
	longestAttempt = int64(10 * time.Minute)
)

// Events are some of Hubble's, for a [Reducer]. They may come in any order, and a repeat changes nothing.
type Events struct {
	capture capture
	// others has the socket events and the ICMP errors.
	others map[any]bool
}

// Add takes the event in a message.
func (e *Events) Add(m *RelayMessage) {
	if len(m.events.sockets) > 0 && e.repeats(m.events.sockets[0]) || len(m.events.errors) > 0 && e.repeats(m.events.errors[0]) {
		return
	}
	e.capture.add(&m.events)
}

// repeats reports whether it has been given an event before.
func (e *Events) repeats(event any) (had bool) {
	if e.others == nil {
		e.others = map[any]bool{}
	}
	had, e.others[event] = e.others[event], true
	return had
}

// Len returns how many connections, socket events and ICMP errors there are.
func (e *Events) Len() int { return e.capture.size() }

func (c *capture) size() int { return len(c.connections) + len(c.sockets) + len(c.errors) }

// A Reducer turns an endless capture into flows, by running an import's reduction again and again on its newest part.
//
// Invariant: a connection's window that has made a flow is marked, and makes no other. The mark is one of the window's
// signs, so it goes with the window into any view that this is later folded into.
type Reducer struct {
	// Closed is the time before which all records have been returned.
	Closed int64
	// Unsure is the time before which some node's events may be missing, or wrongly dated.
	Unsure int64
	// Sound has the nodes, with no "default/", of which that is not so since Closed.
	Sound map[string]bool
	// HeldBack has the seconds, since the epoch, of which some node may have an event that it has yet to send.
	HeldBack map[int64]bool
	// Nodes names the nodes by their addresses, with no "default/".
	Nodes map[wire.Addr]string
	held  capture
	// idle has what it keeps of the connections that it no longer holds.
	idle idleConnections
	// complete is as the last reduction was given it.
	complete int64
	// unsaved is what held has gained since the last Save.
	unsaved capture
}

// Len returns how many connections, socket events and ICMP errors the reducer holds.
func (r *Reducer) Len() int { return r.held.size() }

// A workingCopy is a held connection, for one reduction to use up.
type workingCopy struct {
	connection
	key  connectionKey
	held *connection
}

// Reduce uses fresh up. It returns the flows that the events before complete decide, and all other records before closed, which
// must leave a handshake the time to fail. Missed is what the time since r.Closed may lack. No event may be from before r.Closed.
func (r *Reducer) Reduce(fresh *Events, complete, closed int64) (flows []wire.Flow, missed Missed) {
	work, copies := r.begin(fresh, complete, 0)
	work.errors = r.held.errors
	work.tieErrors()
	reduced := work.reduce(map[tie]bool{})
	closing := func(f wire.Flow) bool { return r.Closed <= f.Time && f.Time < closed }
	staying := func(f wire.Flow) bool { return !closing(f) }
	flows, missed = r.send(reduced.calls, copies, closed, func(call directed, f wire.Flow, a *activity) bool { return call.decided(f, a, complete) })
	for _, f := range slices.DeleteFunc(reduced.others, staying) {
		f.Witness = !f.Undirected && f.Time < r.Unsure // It ends at a Service for want of its packets.
		flows = append(flows, f)
	}
	missed.Lost += uint64(len(slices.DeleteFunc(reduced.unsure, staying)))
	r.Closed = max(r.Closed, closed)
	needed := r.Closed
	if r.Unsure > needed {
		needed -= reportEvery // A view that is maxSkew later must still find the first.
	}
	r.forget(needed)
	return flows, missed
}

// Glance is a Reduce that closes nothing, and returns only the newest handshakes. All the views of one
// begin together, so it needs only the connections of the last seconds, and costs about a tenth as much.
// It leaves out the ICMP errors, which may be of older calls.
func (r *Reducer) Glance(fresh *Events, complete int64) ([]wire.Flow, Missed) {
	from := min(r.complete, complete) - translationDelay
	work, copies := r.begin(fresh, complete, from-translationDelay)
	return r.send(work.reduce(map[tie]bool{}).calls, copies, r.Closed, func(call directed, f wire.Flow, a *activity) bool {
		// A proxy's onward connection may begin long after the pod's own, and so may a translated view by another node's clock.
		return a.lastSYN >= max(from, 1) && !call.identities[call.place(callerEnd)].Borrowed && !call.mayBeTranslated(f) && call.decided(f, a, complete)
	})
}

// begin takes fresh, and copies what has begun or had a SYN from some time on. The copies
// are in the order that they began, which is the one in which the reduction visits them.
func (r *Reducer) begin(fresh *Events, complete, from int64) (*capture, []workingCopy) {
	r.complete = complete
	r.held.merge(&fresh.capture)
	r.unsaved.merge(&fresh.capture)
	var chosen []directed
	for key, conn := range r.held.connections {
		if last := conn.windows[len(conn.windows)-1]; max(last.first, last.lastSYN) >= from {
			chosen = append(chosen, directed{key, conn.windows[0].first, conn})
		}
	}
	slices.SortFunc(chosen, func(a, b directed) int { return cmp.Compare(a.began, b.began) })
	work, copies := &capture{connections: make(map[connectionKey]*connection, len(chosen))}, make([]workingCopy, len(chosen))
	r.idle.unwatchedBefore(r.Unsure)
	for i, held := range chosen {
		r.idle.recall(held.key, held.connection)
		copies[i] = workingCopy{*held.connection, held.key, held.connection}
		copies[i].windows, work.connections[held.key] = slices.Clone(held.windows), &copies[i].connection
	}
	work.sockets = slices.DeleteFunc(slices.Clone(r.held.sockets), func(e socketEvent) bool { return e.Time < from })
	work.directByServices()
	return work, copies
}

// send returns the calls' new flows that are decided or before closed, and marks them in the held connections. One
// that may repeat another waits for closed, since more events may settle that, and is then a witness.
func (r *Reducer) send(calls []directed, copies []workingCopy, closed int64, decided func(directed, wire.Flow, *activity) bool) (flows []wire.Flow, missed Missed) {
	var own []wire.Flow
	// A stream has no filter, so a SYN that is still alone as its window closes had no answer, unless events are missing.
	patienceEnds := min(closed-1, r.complete-handshakePatience) + handshakePatience
	untied := untiedViews(calls, r.Nodes)
	for _, call := range calls {
		if own = call.appendFlows(own[:0], call.key.Flow, patienceEnds); r.Unsure > r.Closed && !r.wouldSeeAnswer(call) {
			own = call.doubtSilence(own)
		}
		own, flows = r.takeDoubts(own, flows, closed)
		for _, f := range own {
			a, closing, unsure := &call.windows[call.windowNear(f.Time)], f.Time < closed, f.Time < r.Unsure
			if f.Time < r.Closed || a.hasSent(f) {
				continue
			}
			misplaced := (unsure || untied[call.connection] || r.HeldBack[f.Time/int64(time.Second)] && call.mayGoOnInOneEvent(a)) && call.mayBeTranslated(f)
			redated := (unsure || call.seenWhole()) && !call.onOneClock(a)
			if f.Witness = f.Witness || misplaced || redated || call.countsAbroad(); !closing && !decided(call, f, a) {
				continue
			}
			if flows = append(flows, f); !misplaced && !redated {
				a.markSent(f)
			}
			if call.forwarded || misplaced && !unsure {
				missed.Lost++
			}
		}
	}
	for i := range copies {
		r.keepMarks(&copies[i])
	}
	if len(r.held.sockets) > 0 {
		missed.Blind = api.BlindToRefusals
	}
	return flows, missed
}

// doubtSilence returns a call's flows where its answers may have left no event, given those where they would have. One that differs is a witness.
func (d directed) doubtSilence(sure []wire.Flow) []wire.Flow {
	flows := d.appendFlows(nil, d.key.Flow, 0)
	for i, f := range flows {
		flows[i].Witness = f.Witness || !slices.Contains(sure, f)
	}
	return flows
}

// wouldSeeAnswer reports whether only sound nodes have seen a pod's call, whatever others may lack. Its answer would come back through them.
func (r *Reducer) wouldSeeAnswer(call directed) bool {
	return call.kindOf(callerEnd) == podEnd && call.kindOf(calleeEnd) != nodeEnd && !slices.ContainsFunc(call.reporters, func(node unique.Handle[string]) bool {
		return !r.Sound[strings.TrimPrefix(node.Value(), defaultCluster+"/")]
	})
}

// takeDoubts removes from a call's flows the failed witnesses that ICMP errors put beside them, and appends
// to dst those that are closing. They are sent only then, so they need no mark.
func (r *Reducer) takeDoubts(own, dst []wire.Flow, closed int64) (rest, _ []wire.Flow) {
	rest = own[:0]
	for _, f := range own {
		if n := len(rest); n == 0 || !f.Witness || !f.Failed || rest[n-1].Time != f.Time {
			rest = append(rest, f)
		} else if r.Closed <= f.Time && f.Time < closed {
			dst = append(dst, f)
		}
	}
	return rest, dst
}

// decided reports whether the events before complete show what a window's flow is.
func (d directed) decided(f wire.Flow, a *activity, complete int64) bool {
	complete -= translationDelay
	ownView := d.kindOf(callerEnd) == podEnd && d.kindOf(calleeEnd) != nodeEnd && d.plain && !d.atService
	switch {
	case f.Witness, !ownView && !d.beginsIn(*a): // An open connection's views are sampled apart.
		return false
	case a.signs&(sawSYN|sawTraffic) == sawSYN && a.signs&(sawLostSYN|sawLostAnswer) != 0: // A repeat may yet get through.
		return f.Failed && f.Time+handshakePatience < complete
	case a.signs&(sawSYN|sawTraffic) == sawSYN:
		return f.Failed && f.Time < complete
	case a.turnedDown(), a.signs&sawTraffic == 0, d.key.protocol == tcp && a.mayBeStray():
		return f.Time/reportEvery < complete/reportEvery
	case a.signs&sawProxy != 0 && d.key.protocol == tcp: // The proxy's onward connection may yet fail.
		return f.Time+firstRetry < complete
	}
	return f.Time < complete
}

// hasSent reports whether f is not new. Only a handshake that fails and then succeeds makes a second flow in its window.
func (a *activity) hasSent(f wire.Flow) bool {
	return a.signs&sentGood != 0 || a.signs&sentFailed != 0 && f.Time == a.first
}

func (a *activity) markSent(f wire.Flow) {
	if f.Failed {
		a.signs |= sentFailed
	} else {
		a.signs |= sentGood
	}
}

func (r *Reducer) keepMarks(c *workingCopy) {
	for _, a := range c.windows {
		if held := &c.held.windows[c.held.windowNear(a.first)]; a.signs&sentSigns&^held.signs != 0 {
			held.signs |= a.signs & sentSigns
			r.unsaved.connection(c.key).merge(c.held)
		}
	}
}

// forget drops what can't change a record from closed on. A window is folded into those beside it. A connection keeps its first
// window, since its views are known by beginning together, the SYNs of an attempt that may go on, and what tells its strays.
func (r *Reducer) forget(closed int64) {
	c, from, open := &r.held, (closed/reportEvery-1)*reportEvery, attempts{}
	open.add(c)
	open.reach(closed)
	var others []activity
	for key, conn := range c.connections {
		if _, goesOn := open[key]; !goesOn && conn.windows[len(conn.windows)-1].first < from {
			r.idle.add(key, conn)
			delete(c.connections, key)
			continue
		}
		past, _ := slices.BinarySearchFunc(conn.windows, from/reportEvery, compareWindow)
		for i := past - 1; i > 0; i-- {
			if a := conn.windows[i]; a.signs&(sawSYN|sawTraffic) == sawSYN && a.first >= from-longestAttempt {
				continue
			}
			others = append(append(others[:0], conn.windows[:i]...), conn.windows[i+1:past]...)
			if key.protocol != tcp || conn.former.after(conn, others) == conn.former.after(conn, conn.windows[:past]) {
				conn.windows, past = slices.Delete(conn.windows, i, i+1), past-1
			}
		}
	}
	c.sockets = slices.DeleteFunc(c.sockets, func(e socketEvent) bool { return e.Time < from })
	c.errors = slices.DeleteFunc(c.errors, func(e icmpError) bool { return e.Time < from })
}

// A savedReducer is the form in which one is kept.
type savedReducer struct {
	Capture []byte
	Idle    [][]savedStanding
}

// Save returns all that the reducer holds, or only what it has gained since the last Save. Connections that
// have gone idle are no gain: a reducer that loads them forgets them again.
func (r *Reducer) Save(all bool) (_ []byte, err error) {
	var saved savedReducer
	part := r.unsaved
	if r.unsaved = (capture{}); all {
		part, saved.Idle = r.held, r.idle.save()
	}
	if saved.Capture, err = part.marshal(); err != nil {
		return nil, err
	}
	var data bytes.Buffer
	err = gob.NewEncoder(&data).Encode(saved)
	return data.Bytes(), err
}

// Load adds what Save returned.
func (r *Reducer) Load(data []byte) error {
	var saved savedReducer
	var part capture
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&saved); err != nil {
		return err
	}
	if err := part.unmarshal(saved.Capture); err != nil {
		return err
	}
	r.held.merge(&part)
	r.idle.load(saved.Idle)
	return nil
}
