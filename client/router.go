package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// refreshGap is the least time between two requests for the routing, however
	// many senders ask for one.
	refreshGap = 250 * time.Millisecond
	// routingLasts is how long a client whose requests succeed goes without asking who the nodes are.
	routingLasts = 10 * time.Second
	// refreshTimeout bounds one such request, which a node answers from memory.
	refreshTimeout = time.Second
	// suspicion is how long a node that failed to answer is passed over. It is
	// longer than an election, so a dead leader is replaced before it is tried again.
	suspicion = 3 * time.Second
	// shunned is how long it is then passed over when any node would do. Each try of a
	// dead machine costs a batch the whole dialTimeout.
	shunned = time.Minute
	// slowFor is how long a node that calls itself slow, or is another cluster's, is passed over.
	slowFor = 15 * time.Second
	// loyalFor is how long after its cluster was last seen at work a client takes no other at a seed. It outlasts an election.
	loyalFor = 30 * time.Second
	// A node that has answered any sender within alive is slow at worst.
	alive = minPatience / 2
	// A sender whose node forwards its batches moves to the leader with one attempt in
	// moveEvery. A node that inherits 6,000 probes, each with a batch a second, then makes
	// 200 handshakes a second at most, which is a tenth of a core.
	moveEvery = 32
)

// A router chooses the node for each attempt. Everything that uses one Client
// shares it, so one sender's timeout spares the others theirs.
type router struct {
	seeds     []string
	onlySeeds bool
	fetch     func(ctx context.Context, node string) (api.Routing, error)
	ctx       context.Context
	cancel    context.CancelFunc
	clock     clockCheck
	refresher sync.WaitGroup
	// asked ends once the first request for the routing has, well or badly.
	asked     context.Context
	markAsked context.CancelFunc

	mu         sync.Mutex
	routing    api.Routing
	nodes      []string // The seeds, then the other nodes of the routing.
	failedAt   map[string]time.Time
	answeredAt map[string]time.Time
	slowAt     map[string]time.Time
	// strangeAt is when each last turned out to be another cluster's.
	strangeAt map[string]time.Time
	// confirmed has the advertised addresses that have led to this cluster.
	confirmed  map[string]bool
	refreshing bool
	// pinned is the only cluster that may take requests, if it is set.
	pinned string
	// refreshed is when it last asked, and adopted when that last taught it the nodes.
	refreshed, adopted time.Time
	// workedAt is when a member last answered while every flow log had a leader.
	workedAt time.Time
	// turn starts anywhere, so that the clients of a fleet do not all ask the same seed first.
	turn int
}

func newRouter(seeds []string, onlySeeds bool, fetch func(context.Context, string) (api.Routing, error)) *router {
	r := &router{seeds: seeds, onlySeeds: onlySeeds, fetch: fetch, nodes: seeds, confirmed: map[string]bool{}, turn: rand.N(len(seeds))}
	r.failedAt, r.answeredAt, r.slowAt = map[string]time.Time{}, map[string]time.Time{}, map[string]time.Time{}
	r.strangeAt = map[string]time.Time{}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.asked, r.markAsked = context.WithCancel(r.ctx)
	return r
}

// awaitFirst waits for the first request for the routing, so that a new sender
// connects once, to the right node.
func (r *router) awaitFirst(ctx context.Context) {
	if r.onlySeeds || r.asked.Err() != nil {
		return
	}
	r.refresh()
	select {
	case <-r.asked.Done():
	case <-ctx.Done():
	}
}

func (r *router) close() {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.refresher.Wait()
}

// forSlot returns the node for a batch. A sender starts at its log's leader, if that is
// known and in good standing. When it must leave a node it goes to its standby, or else to any other, so that
// all share the handshakes, and finds the leader again in time. It never returns avoid
// while there is a choice.
func (r *router) forSlot(slot int, current, standby, avoid string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if leader := r.leaderLocked(slot); !r.usableLocked(leader, avoid) {
		r.refreshLocked()
	} else if current == "" || current == leader || standby == leader || rand.N(moveEvery) == 0 {
		return leader
	}
	if r.usableLocked(current, avoid) {
		return current
	}
	if r.usableLocked(standby, avoid) {
		return standby
	}
	return r.nextLocked(avoid)
}

// forStandby returns any node in good standing but current, or "".
func (r *router) forStandby(current string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	// A seed may be another name for current, so the cluster's own list is preferred.
	nodes := r.routing.Nodes
	if len(nodes) == 0 {
		nodes = r.seeds
	}
	for _, i := range rand.Perm(len(nodes)) {
		if r.usableLocked(nodes[i], current) && !r.failedWithinLocked(nodes[i], shunned) {
			return nodes[i]
		}
	}
	return ""
}

func (r *router) isUsable(node, avoid string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.usableLocked(node, avoid)
}

func (r *router) usableLocked(node, avoid string) bool {
	return node != "" && node != avoid && !r.suspectLocked(node)
}

func (r *router) leaderLocked(slot int) string {
	if len(r.routing.Slots) != wire.Slots || int(r.routing.Slots[slot]) >= len(r.routing.Leaders) {
		return ""
	}
	return r.routing.Leaders[r.routing.Slots[slot]]
}

// next returns a node other than avoid, if there is one.
func (r *router) next(avoid string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.nextLocked(avoid)
}

// nextLocked takes the nodes in turn, those in good standing first.
func (r *router) nextLocked(avoid string) string {
	r.turn++
	best := avoid
	for i := range r.nodes {
		switch node := r.nodes[(r.turn+i)%len(r.nodes)]; {
		case node == avoid:
		case !r.failedWithinLocked(node, shunned) && !r.suspectLocked(node):
			return node
		case best == avoid || r.uselessAtLocked(node).Before(r.uselessAtLocked(best)):
			best = node
		}
	}
	return best
}

// uselessAtLocked returns when node last gave no answer, or another cluster's.
func (r *router) uselessAtLocked(node string) time.Time {
	if r.strangeAt[node].After(r.failedAt[node]) {
		return r.strangeAt[node]
	}
	return r.failedAt[node]
}

// inOrder returns every known node: the seeds first, those that are shunned late, and the suspects last.
func (r *router) inOrder() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var good, doubtful, suspect []string
	for _, node := range r.nodes {
		switch {
		case r.suspectLocked(node):
			suspect = append(suspect, node)
		case r.failedWithinLocked(node, shunned):
			doubtful = append(doubtful, node)
		default:
			good = append(good, node)
		}
	}
	return slices.Concat(good, doubtful, suspect)
}

func (r *router) suspectLocked(node string) bool {
	return r.failedWithinLocked(node, suspicion) || time.Since(r.slowAt[node]) < slowFor
}

// clusterFor returns the cluster that node must belong to, or "" for any. From beyond a tunnel, an advertised
// address may lead to another. Once it has led here it is followed through a restore, if no other node is left to ask.
func (r *router) clusterFor(node string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.confirmed[node] || slices.Contains(r.seeds, node) {
		return ""
	}
	return r.routing.ClusterID
}

// Pin has only the cluster with that [api.Routing.ClusterID] take the client's requests and new streams, or any if it is empty.
// To other requests than [Client.Routing], another cluster is then unavailable.
func (c *Client) Pin(clusterID string) {
	r := c.router
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pinned = clusterID
	clear(r.slowAt) // It has the nodes that were not of the former one.
}

// meantFor returns the cluster that a request to node names, or "".
func (r *router) meantFor(node string, req request) string {
	unconfirmed := r.clusterFor(node)
	r.mu.Lock()
	defer r.mu.Unlock()
	stands := func(other string) bool {
		_, failed := r.failedAt[other]
		return other != node && !failed && !r.strangeAt[other].After(r.answeredAt[other])
	}
	switch {
	case r.pinned != "" && req.target != routingPath:
		return r.pinned
	case !slices.Contains(r.seeds, node) && slices.ContainsFunc(r.nodes, stands): // A dead node's address may have gone to another cluster.
		return r.routing.ClusterID
	// While the cluster is at work, another at a member's address is one that founders with new disks have made by mistake.
	case slices.Contains(r.routing.Nodes, node) && r.isLedLocked() && slices.ContainsFunc(r.routing.Leaders, stands):
		return r.routing.ClusterID
	// So is one at any seed, which may be a former member's address, or another name for a member's.
	case time.Since(r.workedAt) < loyalFor && slices.ContainsFunc(r.routing.Nodes, stands):
		return r.routing.ClusterID
	}
	return unconfirmed
}

func (r *router) isLedLocked() bool {
	return len(r.routing.Leaders) > 0 && !slices.Contains(r.routing.Leaders, "")
}

// heard records what a response says of its node: that it has given up its work to the others, or whose it is.
// It returns an error if that is another cluster's. A node of 0.4.0 or earlier shows it only by not repeating the header.
func (r *router) heard(node string, req *http.Request, resp *http.Response) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	meant := req.Header.Get(api.ClusterHeader)
	own := meant == "" || resp.Header.Get(api.ClusterHeader) == meant
	other := !own && resp.StatusCode < http.StatusInternalServerError // That may be a proxy's.
	if resp.Header.Get(api.SlowHeader) != "" || other {
		r.slowAt[node] = time.Now()
	}
	if other {
		r.strangeAt[node] = time.Now()
		r.refreshLocked()
		return unsent{api.Errorf(api.CodeUnavailable, "%s is not a node of the cluster that the request is for", node)}
	}
	if own && (meant != "" || resp.StatusCode < http.StatusMultipleChoices) {
		r.confirmed[node] = true
	}
	r.clock.read(resp.Header)
	return nil
}

func (r *router) failedWithinLocked(node string, d time.Duration) bool {
	at, failed := r.failedAt[node]
	return failed && time.Since(at) < d
}

// note records how a request to node ended.
func (r *router) note(ctx context.Context, node string, err error) {
	switch {
	case err == nil:
		r.answered(node)
	case turnedAway(err), api.CodeOf(err) == "" && !errors.Is(ctx.Err(), context.Canceled):
		r.failed(node)
	}
}

// renew keeps the nodes known to a client that only makes requests. A stream's replies show when a
// leader has changed, but nothing would show it that the others have been replaced.
func (r *router) renew() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.adopted) > routingLasts && time.Since(r.refreshed) > suspicion {
		r.refreshLocked()
	}
}

// failed records that node gave no answer.
func (r *router) failed(node string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.answeredAt[node]) >= alive {
		r.failedAt[node] = time.Now()
		r.refreshLocked()
	}
}

// isAlive reports whether node has just answered some sender.
func (r *router) isAlive(node string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.answeredAt[node]) < alive
}

// answered clears node of suspicion, so that one sender's timeout does not drive
// the others off a leader that is only slow.
func (r *router) answered(node string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.failedAt, node)
	r.answeredAt[node] = time.Now()
	if r.isLedLocked() && slices.Contains(r.routing.Nodes, node) {
		r.workedAt = r.answeredAt[node]
	}
	if r.adopted.IsZero() && time.Since(r.refreshed) > suspicion {
		r.refreshLocked()
	}
}

// refresh asks for the routing in the background, unless that was just done.
func (r *router) refresh() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refreshLocked()
}

func (r *router) refreshLocked() {
	if r.onlySeeds || r.refreshing || time.Since(r.refreshed) < refreshGap || r.ctx.Err() != nil {
		return
	}
	r.refreshing = true
	node := r.nextLocked("")
	r.refresher.Go(func() {
		ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
		defer cancel()
		routing, err := r.fetch(ctx, node)
		r.adopt(node, routing, err)
		r.markAsked()
	})
}

func (r *router) adopt(from string, routing api.Routing, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refreshing, r.refreshed = false, time.Now()
	if err != nil {
		if api.CodeOf(err) == "" {
			r.failedAt[from] = time.Now()
		}
		return
	}
	// A node that is starting knows no others. Without an ID, nothing shows where an advertised address leads.
	if len(routing.Nodes) == 0 || routing.ClusterID == "" {
		return
	}
	if routing.ClusterID != r.routing.ClusterID { // Those that were not of the former one may be of this.
		for node := range r.strangeAt {
			delete(r.slowAt, node)
		}
		clear(r.strangeAt)
		r.workedAt = time.Time{}
	}
	r.routing, r.nodes, r.adopted = routing, slices.Clone(r.seeds), r.refreshed
	if r.isLedLocked() {
		r.workedAt = r.adopted
	}
	for _, node := range routing.Nodes {
		if node != "" && !slices.Contains(r.nodes, node) {
			r.nodes = append(r.nodes, node)
		}
	}
}
