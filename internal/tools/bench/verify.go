package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// finalLimit is how long a region may keep the check waiting for its next window. With every source
	// ended, the last one needs about 35 s.
	finalLimit = 4 * time.Minute
	// readLimit is how long one node may take over a window, before another is asked.
	readLimit = time.Minute
	// answersAtOnce bounds the check's memory: a full-sized window is 100 MB of JSON.
	answersAtOnce = 16
	// waitingEvery is how often it says why a window keeps it waiting.
	waitingEvery = 20 * time.Second
)

// A Check is the comparison of a cluster's final windows with the truth.
type Check struct {
	Windows int   `json:"windows"`
	Flows   int64 `json:"flows"`
	// Wrong describes each window that differs, in order.
	Wrong []string `json:"wrong"`
	// FalseEdges counts the rows for calls that the fleet never makes.
	FalseEdges int `json:"false_edges"`
}

// Verify adds up the results of a run's parts, waits for their windows to be final,
// and compares every one with the truth.
func Verify(ctx context.Context, target Target, results []*Result, log io.Writer) (*Report, error) {
	whole, err := combine(results)
	if err != nil {
		return nil, err
	}
	if len(whole.Tally.Truth) == 0 {
		return nil, errors.New("the cluster acknowledged nothing")
	}
	world, err := fleet.NewWorld(whole.Plan.Shape)
	if err != nil {
		return nil, err
	}
	c := checker{real: world.RealEdges(whole.Plan), regions: map[string]panel{}, truth: whole.Tally.Truth, patience: finalLimit, log: log}
	regions := map[string]Target{"": target}
	if target.Regions != nil {
		clear(regions)
		for i, region := range target.Regions {
			regions[fleet.Regions[i].Name] = region
		}
	}
	for name, region := range regions {
		if c.regions[name], err = region.panel(false); err != nil {
			return nil, err
		}
		defer c.regions[name].close()
	}
	fmt.Fprintf(log, "%d flows were acknowledged; checking each window as it becomes final\n", whole.Tally.Acknowledged)
	check, err := c.checkAll(ctx, hop.At(whole.Plan.Start).Window())
	if err != nil {
		// The measurements are still worth having, and the report is not exact.
		check.Wrong = append(check.Wrong, err.Error())
	}
	return newReport(whole, check), ctx.Err()
}

// A checker reads each region's share of each window, and keeps only its digest. A node gets one question at a time.
type checker struct {
	// regions has the nodes of each by its name, or a lone cluster's under "". A whole fleet's window would outlast a request.
	regions map[string]panel
	real    func(api.Edge) bool
	truth   fleet.Truth
	// patience is how long a region may go without giving a share.
	patience time.Duration
	// decoding bounds the answers in memory.
	decoding chan struct{}

	mu      sync.Mutex
	log     io.Writer
	first   hop.Window
	windows []share // From first on.
}

// A share is what some regions have of a window.
type share struct {
	regions    int
	final      bool
	digest     fleet.Digest
	falseEdges int
	example    api.Edge // One of those.
}

// checkAll checks the windows from first to the last one that has flows. After an error it has those that were read whole.
func (c *checker) checkAll(ctx context.Context, first hop.Window) (Check, error) {
	windows := slices.Sorted(maps.Keys(c.truth))
	c.first = min(first, windows[0])
	c.windows, c.decoding = make([]share, windows[len(windows)-1]-c.first+1), make(chan struct{}, answersAtOnce)
	var regions errgroup.Group
	for region := range c.regions {
		regions.Go(func() error { return c.readRegion(ctx, region) })
	}
	err := regions.Wait()
	check := Check{Wrong: []string{}}
	for i, s := range c.windows {
		if s.regions < len(c.regions) {
			continue
		}
		check.Windows, check.Flows, check.FalseEdges = check.Windows+1, check.Flows+s.digest.Hops.Flows, check.FalseEdges+s.falseEdges
		if window := c.first + hop.Window(i); c.faults(window) != "" {
			check.Wrong = append(check.Wrong, windowName(window)+": "+c.faults(window))
		}
	}
	return check, err
}

// readRegion gives each window to the node that has been free for longest, so that every node's copy is checked for some.
func (c *checker) readRegion(ctx context.Context, region string) error {
	free := make(chan *client.Client, len(c.regions[region]))
	for _, node := range c.regions[region] {
		free <- node
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	stuck := time.AfterFunc(c.patience, func() { giveUp(fmt.Errorf("none could be read for %v", c.patience)) })
	defer stuck.Stop()
	var lanes errgroup.Group
	lanes.SetLimit(cap(free))
	for i := 0; i < len(c.windows) && ctx.Err() == nil; i++ {
		lanes.Go(func() error {
			err := c.await(ctx, free, region, c.first+hop.Window(i))
			stuck.Reset(c.patience)
			return err
		})
	}
	return cmp.Or(lanes.Wait(), context.Cause(ctx))
}

// await adds a region's share of a window once a node calls it final, and says meanwhile what it waits for.
func (c *checker) await(ctx context.Context, free chan *client.Client, region string, window hop.Window) error {
	name, saidAt := strings.TrimSuffix(windowName(window)+" of "+region, " of "), time.Now()
	var why error
	for {
		node := <-free
		s, err := c.read(ctx, node, region, window)
		if free <- node; err == nil {
			c.add(window, s)
			return nil
		}
		if why == nil || ctx.Err() == nil {
			why = err
		}
		if !wait.For(ctx, finalityPoll) {
			return fmt.Errorf("%s: %w: %w; %s", name, context.Cause(ctx), why, troubles(ctx, node))
		}
		if time.Since(saidAt) > waitingEvery {
			line := fmt.Sprintf("%s: %.300s; %.500s", name, why, troubles(ctx, node))
			c.mu.Lock()
			fmt.Fprintln(c.log, line)
			c.mu.Unlock()
			saidAt = time.Now()
		}
	}
}

func troubles(ctx context.Context, node *client.Client) string {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	status, _ := node.Status(ctx)
	return fmt.Sprintf("problems: %q; held back by: %v", status.Problems, status.HoldingBack[:min(2, len(status.HoldingBack))])
}

// eachRow decodes a list a row at a time, and keeps none.
type eachRow[T any] func(*T)

func (visit *eachRow[T]) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	first, err := d.ReadToken()
	if err != nil || first.Kind() != '[' {
		return err // It is null, or else its rows will be missed.
	}
	var row, zero T
	for ; d.PeekKind() != ']'; row = zero {
		if err := json.UnmarshalDecode(d, &row); err != nil {
			return err
		}
		(*visit)(&row)
	}
	_, err = d.ReadToken()
	return err
}

// A row has what is checked of a hop, an edge or a relay.
type row struct {
	Caller     string   `json:"caller"`
	Callee     string   `json:"callee"`
	Via        []string `json:"via"`
	Port       uint16   `json:"port"`
	Flows      int64    `json:"flows"`
	Failed     int64    `json:"failed"`
	Unresolved bool     `json:"unresolved"`
}

// decode adds the rows of an answer about hops or edges.
func (s *share) decode(answer []byte, isReal func(api.Edge) bool) error {
	var a struct {
		api.Coverage
		Hops   eachRow[row] `json:"hops"`
		Edges  eachRow[row] `json:"edges"`
		Relays eachRow[row] `json:"relays"`
	}
	a.Hops = func(r *row) {
		s.digest.AddHop(api.Hop{Caller: r.Caller, Callee: r.Callee, Port: r.Port, Flows: r.Flows, Failed: r.Failed})
	}
	a.Relays = func(r *row) {
		s.digest.AddRelay(api.Relay{Caller: r.Caller, Callee: r.Callee, Flows: r.Flows, Failed: r.Failed})
	}
	a.Edges = func(r *row) {
		e := api.Edge{Caller: r.Caller, Callee: r.Callee, Via: r.Via, Flows: r.Flows, Failed: r.Failed, Unresolved: r.Unresolved}
		if s.digest.AddEdge(e); !isReal(e) || e.Flows <= 0 {
			s.falseEdges, s.example = s.falseEdges+1, e
		}
	}
	err := json.Unmarshal(answer, &a, jsontext.AllowDuplicateNames(true)) // Looking for those is slow.
	s.final = a.IsFinal()
	return err
}

func (c *checker) read(ctx context.Context, node *client.Client, region string, window hop.Window) (s share, err error) {
	query := client.Query{From: window.Start().UTC(), To: window.End().UTC(), Region: region, Callee: fleet.Checkout, Limit: 1}
	glance, cancel := context.WithTimeout(ctx, queryLimit)
	defer cancel()
	if a, err := node.Hops(glance, query); err != nil || !a.IsFinal() {
		return s, cmp.Or(err, errors.New("it is not final"))
	}
	c.decoding <- struct{}{}
	defer func() { <-c.decoding }()
	ctx, cancel = context.WithTimeout(ctx, readLimit)
	defer cancel()
	query.Callee, query.Limit = "", client.All
	for _, path := range []string{"/v1/hops", "/v1/edges"} {
		decode := client.Decoder(func(answer []byte) error { return s.decode(answer, c.real) })
		if err := node.Get(ctx, path, query.Values(), decode); err != nil || !s.final {
			return s, cmp.Or(err, errors.New("part of it could not be read"))
		}
	}
	return s, nil
}

// add takes one region's share, and gives the window's verdict after the last.
func (c *checker) add(window hop.Window, s share) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sum := &c.windows[window-c.first]
	sum.regions, sum.digest, sum.falseEdges = sum.regions+1, sum.digest.Plus(s.digest), sum.falseEdges+s.falseEdges
	if s.falseEdges > 0 {
		sum.example = s.example
	}
	if sum.regions == len(c.regions) {
		fmt.Fprintf(c.log, "%s, %d of %d: %s\n", windowName(window), window-c.first+1, len(c.windows),
			cmp.Or(c.faults(window), fmt.Sprint(sum.digest.Hops.Flows, " flows, as sent")))
	}
}

// faults says how a window that has been read differs from the truth, if it does.
func (c *checker) faults(window hop.Window) string {
	s, want := &c.windows[window-c.first], c.truth[window]
	faults := slices.Concat(differ("hops", s.digest.Hops, want.Hops), differ("edges", s.digest.Edges, want.Edges),
		differ("relays", s.digest.Relays, want.Relays))
	if e := s.example; s.falseEdges > 0 {
		faults = append(faults, fmt.Sprintf("false edge %s -> %s via %v with %d flows", e.Caller, e.Callee, e.Via, e.Flows))
	}
	return strings.Join(faults, "; ")
}

func differ(rows string, got, want fleet.Sum) []string {
	switch {
	case got.Flows != want.Flows:
		return []string{fmt.Sprintf("%s have %d flows, not %d", rows, got.Flows, want.Flows)}
	case got.Hash != want.Hash:
		return []string{"flows are on the wrong " + rows}
	}
	return nil
}

func windowName(w hop.Window) string { return "window " + w.Start().UTC().Format(time.TimeOnly) }
