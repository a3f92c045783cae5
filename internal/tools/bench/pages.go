package bench

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// A Crowd is the people who open the web map in an incident, and stay until the load ends.
type Crowd struct {
	// Half of the Pages show checkout, and the others one of watchedServices each.
	Pages int
	// WholeReaders read every edge again and again.
	WholeReaders int
	// From is how far into the run they begin to come.
	From time.Duration
}

const (
	watchedServices = 500
	crowdArrivesIn  = 5 * time.Second
	// One in checkEvery answers about callers is decoded whole, which costs far more than serving it.
	checkEvery = 8
)

// These are the web map's own, from its store.js and main.js.
const (
	pageTick       = 500 * time.Millisecond
	pageTimeout    = 15 * time.Second
	busyRetry      = time.Second
	longestBackOff = 10 * time.Second
	asideRest      = 10
)

// A pageQuestion is one that a reader repeats. In its target, SERVICE stands for the page's.
type pageQuestion struct {
	kind, target string
	every        time.Duration
	// A page asks its heavy questions one at a time.
	heavy bool
}

// The kinds of question that have a goal.
const (
	callersKind = "callers"
	blastKind   = "blast"
)

// servicePage has the questions of the first tab of a service's page, in the order that it asks them.
var servicePage = []pageQuestion{
	{"status", "status?", 5 * time.Second, false},
	{callersKind, "edges?callee=SERVICE&since=290s&limit=174&latest=true", 2 * time.Second, false},
	{blastKind, "blast?service=SERVICE&since=290s&limit=1", 10 * time.Second, true},
	{"changes", "changes?callee=SERVICE&since=290s&limit=1", 10 * time.Second, true},
	{"changes", "changes?caller=SERVICE&since=290s&limit=1", 10 * time.Second, true},
	{"hops", "hops?callee=SERVICE&since=290s&limit=1", 10 * time.Second, false},
	{"series", "series?callee=SERVICE&since=590s&points=120&limit=1", 4 * time.Second, true},
	{"callees", "edges?caller=SERVICE&since=290s&limit=174&latest=true", 2 * time.Second, false},
	{"series", "series?callee=SERVICE&since=290s&points=30&limit=200", 10 * time.Second, true},
	{"series", "series?caller=SERVICE&since=290s&points=30&limit=200", 10 * time.Second, true},
}

var wholeGraph = []pageQuestion{{"whole graph", "edges?limit=0", 5 * time.Second, false}}

// A crowdPlayer plays a crowd as browsers would: it repeats no request, and a page keeps to its node while that runs.
type crowdPlayer struct {
	http  *http.Client
	nodes []string // Each is a URL up to the path's last part.
	token string
	real  func(api.Edge) bool
	until time.Time

	mu   sync.Mutex
	seen Readings
}

// playCrowd returns what the run's crowd saw.
func (r *run) playCrowd(ctx context.Context) (Readings, error) {
	config, err := r.Target.config()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: config.TLS, MaxIdleConnsPerHost: 2*r.Crowd.Pages + r.Crowd.WholeReaders}
	defer transport.CloseIdleConnections()
	c := &crowdPlayer{http: &http.Client{Transport: transport, Timeout: pageTimeout}, token: config.Token, real: r.world.RealEdges(r.Plan), seen: Readings{}}
	_, c.until = r.Plan.Steady()
	for _, node := range r.Target.Nodes {
		at := url.URL{Scheme: "http", Host: node, Path: "/v1/"}
		if config.TLS != nil {
			at.Scheme = "https"
		}
		c.nodes = append(c.nodes, at.String())
	}
	random, services := rand.New(rand.NewPCG(r.Plan.Shape.Seed, 0)), distinct(r.world.Popularity(), watchedServices)
	var readers sync.WaitGroup
	for i := range r.Crowd.Pages + r.Crowd.WholeReaders {
		questions, service := servicePage, fleet.Checkout
		if i >= r.Crowd.Pages {
			questions = wholeGraph
		} else if random.IntN(2) == 0 {
			service = services[random.IntN(len(services))]
		}
		opens, node := r.Plan.Start.Add(r.Crowd.From+time.Duration(random.Int64N(int64(crowdArrivesIn)))), random.IntN(len(c.nodes))
		readers.Go(func() {
			if wait.Until(ctx, opens) {
				c.read(ctx, node, service, questions)
			}
		})
	}
	readers.Wait()
	return c.seen, ctx.Err()
}

// distinct returns up to n different names. A small fleet has fewer.
func distinct(draw func() string, n int) (names []string) {
	seen := map[string]bool{}
	for tries := 0; len(names) < n && tries < 100*n; tries++ {
		if name := draw(); !seen[name] {
			seen[name], names = true, append(names, name)
		}
	}
	return names
}

// read plays one page.
func (c *crowdPlayer) read(ctx context.Context, firstNode int, service string, questions []pageQuestion) {
	var (
		asking sync.WaitGroup
		node   atomic.Int64
	)
	node.Store(int64(firstNode))
	heavyTurn := make(chan struct{}, 1)
	for _, q := range questions {
		target := strings.ReplaceAll(q.target, "SERVICE", url.QueryEscape(service))
		asking.Go(func() {
			retry := busyRetry
			for rest := time.Duration(0); time.Until(c.until) > rest && wait.For(ctx, rest); {
				if q.heavy {
					heavyTurn <- struct{}{}
				}
				got := c.ask(ctx, &node, target, q.kind == callersKind && rand.N(checkEvery) == 0)
				if q.heavy {
					<-heavyTurn
				}
				c.mu.Lock()
				c.seen.add(q.kind, got)
				c.mu.Unlock()
				if got.status == http.StatusTooManyRequests {
					rest, retry = retry, min(2*retry, longestBackOff)
				} else {
					rest, retry = q.restAfter(got), busyRetry
				}
				rest += rand.N(pageTick)
			}
		})
		wait.For(ctx, time.Millisecond)
	}
	asking.Wait()
}

func (q pageQuestion) restAfter(got sighting) time.Duration {
	rest := max(q.every, min(got.kept, longestBackOff))
	if got.status == http.StatusOK && q.heavy {
		return max(rest, asideRest*got.took)
	}
	return rest
}

// ask moves the page to any other node if its own is gone, as its reader would. The wait includes that.
func (c *crowdPlayer) ask(ctx context.Context, node *atomic.Int64, target string, checkEdges bool) (got sighting) {
	began := time.Now()
	defer func() { got.took = time.Since(began) }()
	for range c.nodes {
		at := node.Load()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.nodes[at]+target, nil)
		if err != nil {
			break
		}
		if c.token != "" {
			request.Header.Set("Authorization", "Bearer "+c.token)
		}
		response, err := c.http.Do(request)
		if err == nil {
			defer response.Body.Close()
			return c.receive(response, checkEdges)
		}
		if n := int64(len(c.nodes)); n > 1 {
			node.CompareAndSwap(at, (at+1+rand.N(n-1))%n)
		}
		if time.Since(began) >= pageTimeout {
			break
		}
	}
	return sighting{}
}

func (c *crowdPlayer) receive(response *http.Response, checkEdges bool) sighting {
	arrived, body := time.Now(), io.Reader(response.Body)
	if !checkEdges {
		body = io.LimitReader(body, labelBytes)
	}
	var kept bytes.Buffer
	_, err := kept.ReadFrom(body)
	if _, rest := io.Copy(io.Discard, response.Body); err != nil || rest != nil {
		return sighting{}
	}
	seconds, _ := strconv.Atoi(response.Header.Get("Age")) // Most have none.
	got := sighting{status: response.StatusCode, kept: time.Duration(seconds) * time.Second}
	if got.status == http.StatusOK {
		if got.readLabels(kept.Bytes(), arrived); checkEdges {
			got.checkEdges(kept.Bytes(), c.real)
		}
	}
	return got
}
