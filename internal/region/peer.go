package region

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query"
)

// Any reply shows that a node is there, so a slow answer is waited for and a dead region is not. A node is silent once it
// has sent nothing for patience while a question waited, with a heartbeat each hurriedBeat. It takes up to watchEvery
// to begin that wait, to end it and to tell the question: under half a second in all.
const (
	idleBeat    = time.Second
	hurriedBeat = 100 * time.Millisecond
	patience    = 420 * time.Millisecond
	watchEvery  = 20 * time.Millisecond
	// beatTimeout frees the connection of a request that was lost. With no question waiting, silence takes as long.
	beatTimeout = 2 * time.Second
	// A call ends once busyNodes have refused it for their load. Asking all would multiply that by their number.
	busyNodes = 2
)

// A Heartbeat is a region's answer to one.
type Heartbeat struct {
	ClusterID string
	Ranges    []netip.Prefix
	// Peers names the regions that it follows, and Retired says when it gave others up.
	Peers   []string
	Retired map[string]hop.Time `cbor:",omitempty"`
	Marks   query.Marks
	// Stale means that the node has had no news of its own cluster for a while.
	Stale bool `cbor:",omitempty"`
	// Version is the cluster's, and Build has the versions that the answering node runs.
	Version compat.Version
	Build   compat.Build
}

// A peer is another region, as this node reaches it. Its configuration never changes.
type peer struct {
	config control.Peer
	// beats has connections of its own, so that a heartbeat never waits for a handshake while questions have taken them all.
	link, beats *link
	endpoints   []*endpoint
	stop        context.CancelFunc
	traffic     *Traffic
	turns       atomic.Uint32
	// ownVersion is that of this node's cluster, as of a moment ago.
	ownVersion atomic.Uint32
	// meeting ends with the first heartbeat that is heard, or once patience has run out.
	meeting context.Context
	met     context.CancelFunc

	mu    sync.Mutex
	last  Heartbeat
	heard bool
	// working is the cluster of the latest heartbeat that was not stale.
	working string
}

// An endpoint is one of a peer's addresses.
type endpoint struct {
	at    string
	hurry chan struct{}

	mu sync.Mutex
	// waitingSince is when a question began to wait that no reply has followed, or zero. Silent means that this has lasted.
	waitingSince time.Time
	silent       bool
	repliedAt    time.Time
	// failure, clusterID, stale and roundTrip are of the latest heartbeat that has ended, which was sent at decided.
	failure   error
	clusterID string
	stale     bool
	roundTrip time.Duration
	decided   time.Time
}

var errSilent = errors.New("no answer to heartbeats")

// problem returns why the endpoint can't be used, or nil.
func (e *endpoint) problem() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.failure == nil && e.silent {
		return errSilent
	}
	return e.failure
}

// await notes that a question is waiting.
func (e *endpoint) await() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.waitingSince.IsZero() {
		e.waitingSince = time.Now()
		select {
		case e.hurry <- struct{}{}:
		default:
		}
	}
}

// replied notes a reply to any request.
func (e *endpoint) replied() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.waitingSince, e.silent, e.repliedAt = (time.Time{}), false, time.Now(); errors.Is(e.failure, errSilent) {
		e.failure = nil
	}
}

// review reports whether the endpoint is awaited and not yet silent. The time for which this node has itself stalled
// does not count, since a reply may be there unread.
func (e *endpoint) review(stalled time.Duration) (awaited bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.waitingSince.IsZero() || e.silent {
		return false
	}
	if stalled > watchEvery {
		e.waitingSince = e.waitingSince.Add(min(stalled, time.Since(e.waitingSince)))
	}
	e.silent = time.Since(e.waitingSince) >= patience
	return !e.silent
}

func (p *peer) start(ctx context.Context) {
	ctx, p.stop = context.WithCancel(ctx)
	p.meeting, p.met = context.WithTimeout(ctx, patience)
	for _, at := range p.config.At {
		e := &endpoint{at: at, hurry: make(chan struct{}, 1)}
		p.endpoints = append(p.endpoints, e)
		go p.keepBeating(ctx, e)
	}
}

// keepBeating does not wait for one heartbeat before it sends the next, since a round trip may be longer than the gap.
func (p *peer) keepBeating(ctx context.Context, e *endpoint) {
	defer p.closeIdle()
	var sent time.Time
	for due := time.Now(); ; {
		gap, awaited := idleBeat, e.review(time.Since(due))
		if awaited {
			gap = hurriedBeat
		}
		if time.Since(sent) >= gap {
			sent = time.Now()
			go p.beat(ctx, e)
		}
		if due = sent.Add(gap); awaited {
			due = time.Now().Add(watchEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-e.hurry:
		case <-time.After(time.Until(due)):
		}
	}
}

func (p *peer) beat(ctx context.Context, e *endpoint) {
	sent := time.Now()
	ctx, cancel := context.WithTimeout(ctx, beatTimeout)
	defer cancel()
	var answer Heartbeat
	n, err := p.beats.call(ctx, e.at, HeartbeatPath, anyVersion, nil, &answer)
	p.traffic.Heartbeats.Add(int64(n))
	lost := errors.Is(err, context.DeadlineExceeded)
	if err == nil {
		err = p.hear(answer)
	}
	e.mu.Lock()
	if lost = lost && !e.repliedAt.After(sent); lost {
		err = errSilent
	}
	if sent.After(e.decided) && !errors.Is(err, context.DeadlineExceeded) {
		e.failure, e.clusterID, e.stale, e.roundTrip, e.decided = err, answer.ClusterID, answer.Stale, time.Since(sent), sent
	}
	e.mu.Unlock()
	if lost {
		p.closeIdle() // They may not have outlived the cut either.
	} else if err == nil {
		e.replied()
		p.met()
	}
}

func (p *peer) closeIdle() {
	p.link.client.CloseIdleConnections()
	p.beats.client.CloseIdleConnections()
}

// hear keeps the heartbeat of whichever node is furthest on. It refuses a stale node of another cluster, such as one that has outlived a restore.
func (p *peer) hear(answer Heartbeat) error {
	if err := p.checkBuild(answer); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !answer.Stale {
		p.working = answer.ClusterID
	} else if answer.ClusterID != cmp.Or(p.working, p.config.ClusterID, answer.ClusterID) {
		return errors.New("it is left over from another cluster")
	}
	if answer.Marks.AsOf >= p.last.Marks.AsOf || !answer.Stale && answer.Marks.AsOf.Add(time.Minute) < p.last.Marks.AsOf {
		p.last, p.heard = answer, true
	}
	return nil
}

// heartbeat also returns why the peer can't be asked. It never can before it has been heard, since it may know of regions that an answer would omit.
func (p *peer) heartbeat() (Heartbeat, error) {
	<-p.meeting.Done()
	_, err := p.usable(0)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil && !p.heard {
		err = errSilent
	}
	return p.last, err
}

// usable returns the endpoints that answer, from the turn'th on and with the stale ones last, or else why none does.
// While two clusters answer, nothing says which is the region, so neither is used.
func (p *peer) usable(turn uint32) (list []*endpoint, why error) {
	var stale []*endpoint
	var heard struct{ at, clusterID string }
	for i := range p.endpoints {
		e := p.endpoints[(int(turn%uint32(len(p.endpoints)))+i)%len(p.endpoints)]
		problem := e.problem()
		e.mu.Lock()
		clusterID := e.clusterID
		switch _, refused := errors.AsType[*api.Error](problem); {
		case problem == nil && e.stale:
			stale = append(stale, e)
		case problem == nil:
			list = append(list, e)
		case why == nil || refused:
			why = fmt.Errorf("%s: %w", e.at, problem)
		}
		e.mu.Unlock()
		if problem != nil || clusterID == "" { // Its first heartbeat may be on its way.
			continue
		}
		if heard.clusterID != "" && heard.clusterID != clusterID {
			return nil, twoClusters(heard.at, e.at)
		}
		heard.at, heard.clusterID = e.at, clusterID
	}
	if list = slices.Concat(list, stale); len(list) > 0 {
		return list, nil
	}
	return nil, why
}

func twoClusters(a, b string) error {
	return fmt.Errorf("%s and %s are two clusters with its name; add it again with the addresses of one", min(a, b), max(a, b))
}

func (p *peer) roundTrip() (least time.Duration) {
	list, _ := p.usable(0)
	for i, e := range list {
		e.mu.Lock()
		if i == 0 || e.roundTrip < least {
			least = e.roundTrip
		}
		e.mu.Unlock()
	}
	return least
}

// An outcome is how a request to one endpoint has ended.
type outcome struct {
	of   *endpoint
	body []byte
	err  error
}

// call asks the usable endpoints in turn, the next as soon as one fails or is silent, and takes the first reply of any.
// Left, unless nil, makes it a question's call: it hurries the heartbeats, and ends once left says so.
func (p *peer) call(ctx context.Context, turn uint32, path string, request, reply any, left func() bool, traffic *atomic.Int64) error {
	list, err := p.usable(turn)
	version, packed := p.spoken(p.lastHeard()), Pack(request)
	outcomes, busy := make(chan outcome, len(list)), 0
	for i := 0; i < len(list) && busy < busyNodes; i++ {
		e := list[i]
		if problem := e.problem(); problem != nil {
			err = fmt.Errorf("%s: %w", e.at, problem)
			continue
		}
		wanted, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			body, err := p.link.post(wanted, e.at, path, version, packed)
			if _, refused := errors.AsType[*api.Error](err); err == nil || refused {
				e.replied()
			}
			traffic.Add(int64(len(packed) + len(body)))
			outcomes <- outcome{e, body, err}
		}()
		if err = p.wait(e, outcomes, reply, left); err == nil || ctx.Err() != nil || left != nil && left() {
			cancel()
			break
		}
		if api.CodeOf(err) == api.CodeOverloaded {
			busy++
		}
		time.AfterFunc(beatTimeout, cancel) // A reply that is only late keeps its connection, and shows that the node is there.
		err = fmt.Errorf("%s: %w", e.at, err)
	}
	return err
}

// wait decodes the first reply among the outcomes, or returns why an endpoint is waited for no longer.
func (p *peer) wait(e *endpoint, outcomes <-chan outcome, reply any, left func() bool) error {
	ticks := time.NewTicker(watchEvery)
	defer ticks.Stop()
	for {
		for i := 0; i < len(p.endpoints) && left != nil; i++ { // All of them, so that the next is known to be silent as soon as this one.
			p.endpoints[i].await()
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return decodeReply(o.body, reply)
			} else if o.of == e {
				return o.err
			}
		case <-ticks.C:
			if problem := e.problem(); problem != nil && (left != nil || e.hasFailed()) {
				return problem
			} else if left != nil && left() {
				return context.Canceled
			}
		}
	}
}

// hasFailed reports whether a heartbeat has failed, and is not merely overdue.
func (e *endpoint) hasFailed() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.failure != nil
}
