package shard

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// cacheBytes bounds the digests of one copy of all the shards. The last 5 minutes
	// and their look-back take 150 bytes an edge, so 45 MB for Kestrel's whole graph, and
	// the popular services a few more. The least recently used goes.
	cacheBytes = 80 << 20
	// idleTicks is how long a digest stays unused before it goes. Most keys name a range
	// that ends now, and are of no use 10 s later.
	idleTicks = 20

	// cachedRoutes bounds the route sets that stay indexed: one for each of the 30
	// windows of the usual range, should routes change in all of them.
	cachedRoutes = 32
)

// A digest is what a stretch of windows adds to an answer. It is immutable.
type digest struct {
	table  collapse.Table
	totals history.Totals
	// For a look-back, in place of the table.
	pairs, relayers []Sighting
	links           []Link // For the whole graph. The table then has only the ways through middleboxes.
	recentBackends  *collapse.RecentBackends
	hops            []hop.Key
}

func (d *digest) bytes() int {
	const entry, path, row, seen, link, recentBackend = 400, 48, 64, 40, 64, 16
	return entry + path*len(d.table.Paths) + row*len(d.table.Rows) + seen*(len(d.pairs)+len(d.relayers)) + link*len(d.links) +
		recentBackend*d.recentBackends.Len() + 8*len(d.hops)
}

// A digestKey holds all that a digest depends on, so none is ever out of date, unless it is lagging.
type digestKey struct {
	of     digestKind
	filter collapse.Filter
	windowInterval
	// Final windows never change. For others, stamp names their versions.
	stamp uint64
	// How open windows are followed changes with the routes and with the proxies' recent backends.
	routes         *lease.Routes
	recentBackends *collapse.RecentBackends
	// sealed is where the segments start, if the stretch has both those and files.
	sealed hop.Window
	// Windows in doubt also depend on where the drafts start, and on who is passed over.
	exact, fixed hop.Window
	doubts       *lease.Doubts
	// A lagging key leaves out all that late leases change, and its digest is good for lagTicks.
	lagging bool
}

// filesKey names what is read from the files of [from, to). Those that are drafts will be replaced.
func (r *reading) filesKey(of digestKind, from, to hop.Window) digestKey {
	return digestKey{of: of, windowInterval: windowInterval{from, to, true, true}, exact: max(from, min(to, r.catalog.ExactBefore()))}
}

type digestKind uint8

const (
	ofRows digestKind = iota
	ofSightings
	ofRelayers
	ofRecentBackends
	ofLateRows
	ofLinks
	ofAsideSightings
)

type cache struct {
	limit int
	// recentBackends are those that were last asked for. Every question needs them, and most the same.
	recentBackends atomic.Pointer[keyedRecentBackends]
	lent           atomic.Pointer[lentRecentBackends]
	// links is how many the last whole graph had, and directLinks how many its open windows had.
	links, directLinks atomic.Int64

	mu      sync.Mutex
	digests *simplelru.LRU[digestKey, *cached]
	bytes   int
	ticks   int
}

type keyedRecentBackends struct {
	key            digestKey
	recentBackends *collapse.RecentBackends
}

type cached struct {
	*digest
	built, used int // The ticks of its making and of its last use.
}

func newCache(limit int) *cache {
	c := &cache{limit: limit}
	c.digests = must(simplelru.NewLRU(math.MaxInt, func(_ digestKey, d *cached) { c.bytes -= d.bytes() }))
	return c
}

// get returns key's digest, which it makes if need be.
func (c *cache) get(key digestKey, build func() (*digest, error)) (*digest, error) {
	c.mu.Lock()
	found, ok := c.digests.Get(key)
	now := c.ticks
	if ok && key.lagging && now-found.built >= lagTicks {
		c.digests.Remove(key)
		ok = false
	}
	if ok {
		found.used = now
	}
	c.mu.Unlock()
	if ok {
		return found.digest, nil
	}
	d, err := build()
	if err != nil || d.bytes() > c.limit/2 {
		return d, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.digests.Contains(key) {
		c.digests.Add(key, &cached{d, now, c.ticks})
		for c.bytes += d.bytes(); c.bytes > c.limit; {
			c.digests.RemoveOldest()
		}
	}
	return d, nil
}

// tick drops the digests that have gone unused.
func (c *cache) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ticks++
	for {
		if _, oldest, ok := c.digests.GetOldest(); !ok || c.ticks-oldest.used <= idleTicks {
			return
		}
		c.digests.RemoveOldest()
	}
}

// A RouteCache indexes each set of routes once, however many windows and shards share it.
type RouteCache struct {
	indexed *lru.Cache[*lease.Routes, *collapse.Routes]
	last    atomic.Pointer[indexedRoutes] // Nearly every window has the same.
}

type indexedRoutes struct {
	set    *lease.Routes
	routes *collapse.Routes
}

// NewRouteCache returns an empty one.
func NewRouteCache() *RouteCache {
	return &RouteCache{indexed: must(lru.New[*lease.Routes, *collapse.Routes](cachedRoutes))}
}

// A routing gives the routes of one lease table.
type routing struct {
	*RouteCache
	table                                  *lease.Table
	targetsFrom, matchingFrom, proxiesFrom hop.Time
}

// control returns the node's view and then its routes, or false if it lacks either. A node that
// stops or rejoins can lose them at any moment, so a read or a job takes them once.
func (m *Machine) control() (*control.View, routing, bool) {
	view, table := m.config.View(), m.config.Leases()
	if view == nil || table == nil {
		return view, routing{}, false
	}
	return view, routing{m.routes, table, max(view.TargetsFrom, view.UntargetedBefore), view.MatchingFrom, view.ProxiesFrom}, true
}

// version returns a value that changes whenever a middlebox's route does in any window up to w.
func (c routing) version(w hop.Window) *lease.Routes { return c.table.MiddleboxRoutes(w) }

func (c routing) at(w hop.Window) *collapse.Routes {
	set := c.version(w)
	if set == nil {
		return &collapse.Routes{}
	}
	if last := c.last.Load(); last != nil && last.set == set {
		return last.routes
	}
	routes, ok := c.indexed.Get(set)
	if !ok {
		routes = collapse.NewRoutes(set.All(), set.Role, set.Declared)
		c.indexed.Add(set, routes)
	}
	c.last.Store(&indexedRoutes{set, routes})
	return routes
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("BUG: %v", err))
	}
	return v
}
