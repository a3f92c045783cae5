package node

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

const (
	// writeTimeout is how long a write waits for a leader on another node.
	writeTimeout = 4 * time.Second
	// A write that finds no leader tries again for leaderWait, which covers most elections.
	leaderWait  = 1500 * time.Millisecond
	leaderRetry = 50 * time.Millisecond
)

var errStarting = api.Errorf(api.CodeOverloaded, "this node is starting, or can't reach enough of the others; see /v1/status")

var columnsPool = sync.Pool{New: func() any { return new(wire.Columns) }}

// Ingest checks and stores one binary batch. It does not keep the bytes.
func (n *Node) Ingest(data []byte, done func(wire.Reply)) { n.ingest(data, false, done) }

// IngestOnCredit is Ingest for a batch whose sender was given credit out of a log's Room.
func (n *Node) IngestOnCredit(data []byte, done func(wire.Reply)) { n.ingest(data, true, done) }

// LogOf returns the log that has slot. Without a view it guesses, and the log refuses.
func (n *Node) LogOf(slot int) int {
	if view := n.View(); view != nil {
		return int(view.Slots[slot])
	}
	return 0
}

func (n *Node) ingest(data []byte, onCredit bool, done func(wire.Reply)) {
	b, err := wire.Parse(data)
	if err != nil {
		done(wire.Reply{Err: api.Errorf(api.CodeInvalid, "%v", err)})
		return
	}
	if n.seemsAhead(hop.Time(max(b.Latest, b.CompleteBefore)), hop.Time(b.Clock)) {
		n.ingestAhead(data, onCredit, done)
		return
	}
	n.ingestBatch(data, &b, onCredit, done)
}

func (n *Node) ingestBatch(data []byte, b *wire.Batch, onCredit bool, done func(wire.Reply)) {
	view := n.View()
	if refusal := n.check(b, view); refusal != nil {
		if refusal.Code == api.CodeExpired {
			n.noteSlowClock(b, view)
		}
		done(wire.Reply{Err: refusal, Forwarded: refusal == errStarting})
		return
	}
	slot := wire.Slot(string(b.Source))
	m, ok := local[*flowlog.Machine](n, logGroup(int(view.Slots[slot])))
	stored := func(r wire.Reply, err error) {
		if returned, ok := errors.AsType[flowlog.Returned](err); ok {
			again, _ := wire.Parse(returned.Batch) // It has been parsed before.
			n.forward(slot, returned.Batch, &again, onCredit, done)
		} else {
			done(withError(r, err))
		}
	}
	if !ok || !m.Ingest(data, b, slot, onCredit, stored) {
		n.forward(slot, data, b, onCredit, done)
	}
}

// Flush stores the batches that Ingest has taken without waiting for the beat.
func (n *Node) Flush() {
	for log := range n.count(logKind) {
		if m, ok := local[*flowlog.Machine](n, logGroup(log)); ok {
			m.Flush()
		}
	}
}

// check returns why b is refused. Otherwise it turns b's clock into an offset.
func (n *Node) check(b *wire.Batch, view *control.View) *api.Error {
	columns := columnsPool.Get().(*wire.Columns)
	defer columnsPool.Put(columns)
	if refusal := columns.Check(b); refusal != nil {
		return refusal
	}
	clock, known := cluster{n}.Clock()
	if view == nil || !known {
		return errStarting
	}
	if b.Version4 && n.Version() < compat.Second {
		// Its sender must keep it: it may have been spooled before a restore, or this node may have yet to hear of the new version.
		return api.Errorf(api.CodeOverloaded, "interrupted, stalled and silent_seconds need cluster version %d; finalize the upgrade, or leave them out", compat.Second)
	}
	if t := hop.Time(max(b.Latest, b.CompleteBefore)); t > clock.Add(view.Settings.FutureLimit) {
		return api.Errorf(api.CodeFutureTime, "%s is over %v ahead of the cluster's clock, %s",
			show(t), view.Settings.FutureLimit, show(clock))
	}
	if n.starving() {
		return api.Errorf(api.CodeOverloaded, "%s", control.StarvingReason)
	}
	if b.Flows > 0 && hop.Time(b.Latest) >= view.LayoutBefore || clock >= view.LayoutBefore && n.lag() != 0 {
		return errStarting // It has had no news of control for too long to know the flows' shards, and so counts as absent.
	}
	if t := hop.Time(b.Earliest); b.Flows > 0 && t < view.ExpiredBefore() {
		return api.Errorf(api.CodeExpired, "a flow at %s is older than all history, which starts at %s",
			show(t), show(view.ExpiredBefore()))
	}
	if t := hop.Time(b.Clock); b.Flows == 0 && t > 0 && t < view.ExpiredBefore() {
		return api.Errorf(api.CodeExpired, "the sender's clock, %s, is older than all history, which starts at %s", show(t), show(view.ExpiredBefore()))
	}
	if t := hop.Time(b.Clock); t > 0 && t < clock.Add(-slowestClock) && max(t, hop.Time(b.Latest)) < view.FinalBefore {
		// Nothing that it dates can count, and waiting for it would hold every window for as long as it is behind.
		return api.Errorf(api.CodeExpired, "the sender's clock, %s, is over %v behind, in windows that are final; set it right", show(t), slowestClock)
	}
	if hop.Time(b.CompleteBefore) < view.ExpiredBefore() {
		b.CompleteBefore = min(b.CompleteBefore, 1) // It holds every window, and so a greater one is no advance.
	}
	b.ClockSlow = b.ClockSlow || progress.Contradicts(hop.Time(b.Clock), hop.Time(b.Latest), clock, view.Settings.ClockTolerance)
	if !b.ClockSlow && n.heldUp(hop.Time(b.Clock), clock, view.Settings.ClockTolerance) {
		b.Clock = flowlog.HeldUpClock
	} else {
		b.Clock = flowlog.ClockOffset(b.Clock, clock)
	}
	return nil
}

// slowestClock is how far a sender's clock may hold finality back.
const slowestClock = time.Hour

// noteSlowClock marks the present windows, if a request was refused for its sender's clock. Its calls are made now, whatever they are dated.
func (n *Node) noteSlowClock(b *wire.Batch, view *control.View) {
	clock, _ := cluster{n}.Clock()
	if b.Clock <= 0 || hop.Time(b.Clock) >= clock.Add(-slowestClock) {
		return
	}
	missed := progress.Span{From: clock.Floor(), To: clock + 1}
	if b.Flows > 0 {
		missed.From = clock.Add(-min(max(0, time.Duration(b.Clock-b.Earliest)), view.Settings.Slack))
	}
	d := flowlog.Description{Source: string(b.Source), Refused: true, Missed: missed, Reason: "its clock is over an hour slow, so its requests are refused"}
	n.probes.executor.Do(func() { n.describe(d, func(*api.Error) {}) }) // The sender's next request says it again.
}

func show(t hop.Time) string { return t.UTC().Format(time.RFC3339) }

func (n *Node) logOf(slot int) replica.GroupID { return logGroup(n.LogOf(slot)) }

// untilLed repeats attempt for a short while, as long as it finds no leader.
func (n *Node) untilLed(attempt func(done func([]byte, error)), done func([]byte, error)) {
	deadline := n.env.Uptime() + leaderWait
	var try func()
	try = func() {
		attempt(func(result []byte, err error) {
			if errors.Is(err, replica.ErrNotLeader) && n.env.Uptime() < deadline {
				n.timers.After(leaderRetry, try)
			} else {
				done(result, err)
			}
		})
	}
	try()
}

func withError(r wire.Reply, err error) wire.Reply {
	if err != nil {
		return wire.Reply{Err: refusalFor(err), Forwarded: r.Forwarded || errors.Is(err, replica.ErrNotLeader)}
	}
	return r
}

// refusalFor tells a write that surely saved nothing from one that may have.
func refusalFor(err error) *api.Error {
	if errors.Is(err, replica.ErrNotLeader) || errors.Is(err, replica.ErrOverloaded) {
		return api.Errorf(api.CodeOverloaded, "nothing was saved: %v", err)
	}
	return api.Errorf(api.CodeUnavailable, "send the same request again: %v", err)
}

func (n *Node) submit(g replica.GroupID, entry []byte, done func([]byte, *api.Error)) {
	n.untilLed(func(done func([]byte, error)) { n.Host().Submit(g, entry, writeTimeout, done) },
		func(result []byte, err error) {
			if err != nil {
				done(nil, refusalFor(err))
			} else {
				done(result, nil)
			}
		})
}

// SubmitLeases checks and stores a lease request. It may read the disk before it returns.
func (n *Node) SubmitLeases(req api.LeaseRequest, done func(api.LeaseResponse, *api.Error)) {
	if refusal := n.checkReservedNames(&req); refusal != nil {
		done(api.LeaseResponse{}, refusal)
		return
	}
	n.SubmitCopy(req, nil, done)
}

// SubmitCopy is SubmitLeases for a request that copies a region's. Copied, unless nil, is stored with it.
func (n *Node) SubmitCopy(req api.LeaseRequest, copied *control.Copied, done func(api.LeaseResponse, *api.Error)) {
	if n.seemsAhead(latestOf(&req), hop.At(req.Clock)) {
		n.afterConfirming(func() { n.submitLeases(req, copied, done) }, func() { done(api.LeaseResponse{}, cmp.Or(req.Check(), errStarting)) })
		return
	}
	n.submitLeases(req, copied, done)
}

func (n *Node) submitLeases(req api.LeaseRequest, copied *control.Copied, done func(api.LeaseResponse, *api.Error)) {
	members := n.Host().Roster()
	if members == nil {
		done(api.LeaseResponse{}, cmp.Or(req.Check(), errStarting))
		return
	}
	id := clusterID(members)
	if req.ClusterID != "" && req.ClusterID != id {
		req.Relist = true
	} else if req.Relist && !req.InEpoch() {
		req.ClusterID = "" // With both, it would be taken for another cluster's.
	}
	entry, refusal := n.leaseEntry(&req, copied)
	if refusal != nil {
		done(api.LeaseResponse{}, refusal)
		return
	}
	n.submitInTurn(&req, entry, func(result []byte, refusal *api.Error) {
		if refusal != nil {
			done(api.LeaseResponse{}, refusal)
			return
		}
		answer, refusal := control.DecodeLeaseResult(result)
		answer.ClusterID = id
		done(answer, refusal)
	})
}

// RefuseOutdated has the later requests of a request's sender refused too. If that is lost, its next such request does it.
func (n *Node) RefuseOutdated(r *api.LeaseRequest) {
	if entry := control.EncodeOutdated(r); entry != nil {
		n.submit(controlGroup, entry, func([]byte, *api.Error) {})
	}
}

func (n *Node) leaseEntry(req *api.LeaseRequest, copied *control.Copied) ([]byte, *api.Error) {
	if refusal := req.Check(); refusal != nil {
		return nil, refusal
	}
	m := n.control.Load()
	clock, known := cluster{n}.Clock()
	// Until its first tick, a restored cluster does not know that its sources are stale.
	if m == nil || m.View() == nil || !known {
		return nil, errStarting
	}
	if !req.Clock.IsZero() && !req.ClockSlow && n.heldUp(hop.At(req.Clock), clock, m.View().Settings.ClockTolerance) {
		req.Clock = control.HeldUpClock
	}
	return fitting(m.EncodeLeases(req, clock, copied))
}

// fitting refuses for good an entry that no log takes. Archived copies can make one of a smaller request.
func fitting(entry []byte, refusal *api.Error) ([]byte, *api.Error) {
	if len(entry) > store.MaxEntryBytes {
		return nil, api.Errorf(api.CodeTooLarge, "with the copies that other sources sent, these events take over %d bytes; split the request", store.MaxEntryBytes)
	}
	return entry, refusal
}
