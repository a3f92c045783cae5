package control

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// tickInterval is how often the leader logs the clock. Once nothing has come in
	// for idleAfter it does so only every idleTickInterval, to spare every node a sync.
	tickInterval     = 250 * time.Millisecond
	idleTickInterval = time.Second
	idleAfter        = 10 * time.Second
)

// A leader is one spell of leading the control group. It hears the flow logs' reports,
// and logs ticks. Only one tick is in flight, so a group that can't commit shows a gap.
type leader struct {
	m                                  *Machine
	board                              *board
	ticking, surveying, surveyingNames bool
	// flows is the total in the last digest. It or a lease request last changed things at
	// busyAt, and the last tick was proposed at tickedAt, both in uptime.
	flows            uint64
	busyAt, tickedAt time.Duration
	// overdueSince has the uptime from which each lease source has been due to be passed over.
	overdueSince map[string]time.Duration
	// resuming says that a turn or its rest is under way. turns has the positions of those that a flow log has yet to take in.
	resuming bool
	turns    []lease.Position
}

// run ticks until the spell ends.
func (l *leader) run() {
	if l.m.leader == l {
		l.m.group.Executor().After(tickInterval, l.run)
		l.survey()
		l.surveyNames()
		l.passOver()
		l.logUnprobed()
		l.tick()
		l.resume()
	}
}

func (l *leader) hear(request []byte) error {
	var call reportCall
	if err := codec.Decode(request, &call); err != nil {
		return err
	}
	for slot := range call.Load.Flows {
		call.Load.Flows[slot] *= max(1, l.m.config.FlowWeight)
	}
	if clock, known := l.m.config.Clock(); known {
		l.board.take(&call.Report, call.Load, hop.At(clock))
		l.hurry()
	}
	return nil
}

// hurry ticks at once if a slot move has ended, since its probes are waiting.
func (l *leader) hurry() {
	if l.m.leader == l && len(l.board.arrivals()) > 0 {
		l.tick()
	}
}

func (l *leader) tick() {
	config := &l.m.config
	now, logs := config.Env.Uptime(), config.Logs()
	clock, known := config.Clock()
	if l.ticking || !known || logs == 0 {
		return
	}
	t := tick{Clock: max(1, hop.At(clock)), Logs: uint16(logs), Founding: uint16(min(logs, cmp.Or(config.FoundingLogs, logs)))}
	t.Settings, t.AwaitListings = l.m.core.seed(config.Settings), l.m.core.Restored
	d := l.board.digest(t.Clock)
	if l.idle(&d, now) && now < l.tickedAt+idleTickInterval-tickInterval/2 {
		return
	}
	if d.Plan != nil {
		config.Env.Log().Info("moving slots to even out the load", "moves", d.Plan.String())
	}
	l.ticking, l.tickedAt = true, now
	shards := shardCounts{Count: uint16(config.Shards()), Founding: uint16(config.FoundingShards)}
	e := entry{Memory: l.m.memory, Tick: &tickEntry{Tick: t, Shards: shards, Digest: d}}
	e.Spill = config.Backlog.spills(l.m.core.table, config.Env.Memory())
	if config.HoldRollUp != nil {
		if from := config.HoldRollUp(); from != l.m.core.Settings.HeldFrom {
			e.HeldFrom = &from
		}
	}
	if !l.m.core.started() {
		if e.Expected, e.Region = config.Expected, config.Region; e.Expected != nil && e.Expected.Unread != nil {
			config.Env.Fail(e.Expected.Unread)
			return
		}
	}
	e.Rules = int(l.m.config.Version())
	if e.Expected != nil && e.Expected.Replacing && e.Rules < int(compat.Second) {
		config.Env.Log().Warn("--replacing has no effect at cluster version 8, so a lease source that began after the backup may not be asked to list")
	}
	l.m.group.Propose(e.encode(), func(_ []byte, err error) {
		if l.ticking = false; err == nil {
			l.hurry()
		}
	})
}

// idle reports whether nothing has come in for a while, and d would move nothing on.
func (l *leader) idle(d *digest, now time.Duration) bool {
	s, f := l.board.state, d.Fleet
	if f != nil && f.Flows != l.flows {
		l.flows, l.busyAt = f.Flows, now
	}
	moves := f != nil && (f.Settled > s.SettledBefore || f.Closed > s.FinalBefore) || len(d.Done) > 0 || d.Plan != nil
	moves = moves || len(d.Notices) > 0 || len(d.Watched) > 0
	return now > l.busyAt+idleAfter && !moves
}
