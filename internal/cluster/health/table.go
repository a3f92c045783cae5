package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
)

const (
	// tolerable is the longest wait that is no symptom. A loaded node's are a tenth of it.
	tolerable = 500 * time.Millisecond
	// Leads go back to a peer once it has been well for holdFactor times as long as it was slow, or
	// for holdMax. After a relapse within that time it is always holdMax. So one hiccup costs it
	// seconds, and a fault that comes and goes does not keep moving them.
	holdFactor = 20
	holdMax    = 60 * loop.Second
	// A node remembers its longest StepWait in each of so many spans. Together they outlast
	// holdMax, so a node gets its leads back before it can blame the one that took them.
	peakSpan  = 10 * loop.Second
	peakSpans = holdMax/peakSpan + 3
)

// MuchWorse is the one rule for slowness: a wait is a symptom only beside a far shorter one of the
// same kind. So equal slowness moves nothing.
func MuchWorse(wait, other time.Duration) bool { return wait > tolerable && wait > 4*other }

// Vitals are what each frame says of its sender.
type Vitals struct {
	// Sent is the sender's uptime. Echo is the Sent of the last frame that it got from the receiver,
	// plus the time since, or 0. What that lacks of the receiver's uptime is the round trip.
	Sent, Echo time.Duration
	// Wait is how long a commit waits there, for its disk or for a CPU.
	Wait time.Duration
	// StepWait is how long its machine would hold up the counting or correcting of one step. A quota
	// or a disk's reads may show only under load, so an idle node's is no proof of a better machine.
	StepWait time.Duration
	// FindsSlow says that it finds the receiver slow.
	FindsSlow bool
}

// A Peer is one row of a Table.
type Peer struct {
	Contact
	// last is from its newest frame, which came at the uptime lastAt.
	last      Vitals
	lastAt    time.Duration
	roundTrip time.Duration
	// behindSince is when its frames began to show a symptom, and behindAt when one last did. Both
	// are 0 once one does not.
	behindSince, behindAt loop.Tick
	// ailedAt is when it was last slow or trailing.
	slowAt, ailedAt, trustedAt loop.Tick
}

// score is how long whoever needs the peer waits for it.
func (p *Peer) score() time.Duration { return max(p.last.Wait, p.last.StepWait, p.roundTrip) }

// Behind reports whether the peer keeps this node waiting much longer than it waits itself.
// That may yet be the fault of this node's network, or of everybody's.
func (p *Peer) Behind(now loop.Tick) bool { return p.behindAt != 0 && now-p.behindAt < SuspectAfter }

// WasSlow reports whether the peer was slow a moment ago. It bridges the gaps between slow writes.
func (p *Peer) WasSlow(now loop.Tick) bool { return p.slowAt != 0 && now-p.slowAt < SuspectAfter }

// Trusted reports whether the peer has been well for long enough to get its leads back. Nothing else
// waits for that: it votes, relays and takes over from a failing leader all along.
func (p *Peer) Trusted(now loop.Tick) bool { return now >= p.trustedAt }

// A Table has all that a node knows of its peers' health. The zero Table is empty.
type Table struct {
	peers []*Peer
	// writing has the uptime at which each of this node's unfinished writes began, in order.
	writing []time.Duration
	// longWrite is the longest of the last second's writes, which ended at longWriteAt.
	longWrite, longWriteAt time.Duration
	// lateness has how late the last two timers ran.
	lateness [2]time.Duration
	// stepCPU and stepRead are the parts of this node's StepWait, and peaks is a ring by span.
	stepCPU, stepRead time.Duration
	peaks             [peakSpans]time.Duration
	// hung is a part too, but leaves no peak: a hang comes of no load, so one that is over excuses no other node's.
	hung time.Duration
}

// Add makes a row.
func (t *Table) Add() *Peer {
	t.peers = append(t.peers, new(Peer))
	return t.peers[len(t.peers)-1]
}

// BeginWrite notes a write to this node's log. Writes end in the order in which they began.
func (t *Table) BeginWrite(uptime time.Duration) { t.writing = append(t.writing, uptime) }

// EndWrite notes that the oldest is durable.
func (t *Table) EndWrite(uptime time.Duration) {
	if took := t.unfinished(uptime); took >= t.longWrite || uptime-t.longWriteAt > time.Second {
		t.longWrite, t.longWriteAt = took, uptime
	}
	t.writing = t.writing[1:]
}

// ForgetWrites is for a log that was closed, whose writes will never end.
func (t *Table) ForgetWrites() { t.writing, t.longWrite = nil, 0 }

func (t *Table) unfinished(uptime time.Duration) time.Duration {
	if len(t.writing) == 0 {
		return 0
	}
	return uptime - t.writing[0]
}

// NoteTimer takes how late a timer on the loop's executor ran.
func (t *Table) NoteTimer(late time.Duration) { t.lateness = [2]time.Duration{late, t.lateness[0]} }

// cpuWait is for a commit's four turns on the loop's executor. One late timer may have been a pause.
func (t *Table) cpuWait() time.Duration { return 4 * min(t.lateness[0], t.lateness[1]) }

// NoteStep takes, on each tick, how long a step would wait for a CPU, and for its entries from the disk.
func (t *Table) NoteStep(now loop.Tick, cpu, read time.Duration) {
	span := now / peakSpan
	t.stepCPU, t.stepRead = cpu, read
	t.peaks[span%peakSpans], t.peaks[(span+1)%peakSpans] = max(t.peaks[span%peakSpans], cpu, read), 0
}

// NoteHung takes, on each tick, how long this node's oldest read has hung, or 0.
func (t *Table) NoteHung(hung time.Duration) { t.hung = hung }

// ownWrite errs on the long side, where Vitals err on the short: a slow disk's next write may
// only just have begun.
func (t *Table) ownWrite(uptime time.Duration) time.Duration {
	return max(t.longWrite, t.unfinished(uptime))
}

// Tell returns the vitals for a frame to p.
func (t *Table) Tell(p *Peer, now loop.Tick, uptime time.Duration) Vitals {
	v := Vitals{Sent: uptime, Wait: max(t.unfinished(uptime), t.cpuWait()), StepWait: max(t.stepCPU, t.stepRead, t.hung), FindsSlow: p.WasSlow(now)}
	if p.last.Sent != 0 {
		v.Echo = p.last.Sent + uptime - p.lastAt
	}
	return v
}

// Note takes the vitals of a frame from p.
func (t *Table) Note(p *Peer, v Vitals, now loop.Tick, uptime time.Duration) {
	if v.Sent < p.last.Sent && uptime-p.lastAt < tolerable {
		return // It was overtaken. Later on, the peer may have restarted.
	}
	// An echo of this node's last boot lies in the future, and counts as quick.
	p.last, p.lastAt, p.roundTrip = v, uptime, uptime-cmp.Or(v.Echo, uptime)
	own := max(t.ownWrite(uptime), t.cpuWait())
	if MuchWorse(max(v.Wait, p.roundTrip), own) || MuchWorse(v.StepWait, max(own, t.hung, slices.Max(t.peaks[:]))) {
		p.behindSince, p.behindAt = cmp.Or(p.behindSince, now), now
	} else {
		p.behindSince, p.behindAt = 0, 0
	}
}

// Slow reports whether p, which sends heartbeats, is behind, and the fault is its own. The symptom must have outlasted a
// heartbeat, since the frames that a stall has held up all arrive at once. And another peer must
// have been quick to reach since it began, so that no old good news is set against new bad news.
func (t *Table) Slow(p *Peer, now loop.Tick) bool {
	return p.Behind(now) && now-p.behindSince >= LateAfter && slices.ContainsFunc(t.peers, func(other *Peer) bool {
		return other != p && other.HeardAt > p.behindSince && !other.Late(now) && MuchWorse(p.score(), other.roundTrip)
	})
}

// Tick remembers who is slow.
func (t *Table) Tick(now loop.Tick) {
	for _, p := range t.peers {
		if !t.Slow(p, now) || p.behindAt-p.behindSince < LateAfter { // One that seldom sends can't take a stray frame back.
			continue
		}
		p.distrust(now)
		p.slowAt = now
	}
}

// NoteTrailing is for each tick in which the peer is far behind with a group that most others keep up with.
func (p *Peer) NoteTrailing(now loop.Tick) { p.distrust(now) }

// NoteAbandoned is for when this node gives the peer up as a leader. A long StepWait may end
// with the load while its cause stays, so its length says nothing, and it costs all of holdMax.
func (p *Peer) NoteAbandoned(now loop.Tick) {
	if p.last.StepWait > tolerable {
		p.trustedAt = now + holdMax
	}
}

func (p *Peer) distrust(now loop.Tick) {
	hold := max(p.trustedAt-now, 0) + holdFactor
	if since := now - p.ailedAt; p.ailedAt != 0 && since >= SuspectAfter && since < holdMax {
		hold = holdMax
	}
	p.ailedAt, p.trustedAt = now, now+min(hold, holdMax)
}

// A Cause is what makes a node slow. It is empty for one that is not.
type Cause string

// The causes.
const (
	Disk    Cause = "disk"
	CPU     Cause = "CPU"
	Network Cause = "network"
)

// Verdict says why this node is slow, if two peers find it so.
func (t *Table) Verdict(now loop.Tick, uptime time.Duration) Cause {
	accusers := 0
	for _, p := range t.peers {
		if p.last.FindsSlow && now-p.HeardAt < SuspectAfter {
			accusers++
		}
	}
	switch {
	case accusers < 2:
		return ""
	case t.cpuWait() > tolerable/4 || t.stepCPU > max(tolerable/2, t.ownWrite(uptime)):
		return CPU
	case max(t.ownWrite(uptime), t.stepRead, t.hung) > tolerable/2:
		return Disk
	}
	return Network
}
