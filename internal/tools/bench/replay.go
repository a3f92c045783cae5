package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

const (
	// requestPods makes a lease request of up to 36,000 events.
	requestPods = 18_000
	maxDays     = 3650
	// replayPoll is how often a replay asks whether the cluster has caught up, for up to replayLimit.
	replayPoll  = 50 * time.Millisecond
	replayLimit = 10 * time.Minute
	// checkedAtOnce is the range of one question when the history is checked.
	checkedAtOnce = 12 * time.Hour
)

// A Replay plays days of a fleet into a new cluster as fast as that takes them.
type Replay struct {
	Pods Pods
	// Requests is how many lease requests are under way at once.
	Requests int
	// Stops are the days after which it waits for finality, measures, and checks all history.
	Stops []int
	// Rest is how long the cluster may then tidy up, before its sizes are measured.
	Rest time.Duration
	// Restart also kills the last node at each stop, and times its return.
	Restart    bool
	Local      Local
	ProfileDir string
	Log        io.Writer
}

// A Stop is what a replay found after some days. Sizes are in bytes.
type Stop struct {
	Day int `json:"day"`
	// Speed is event time over the time from sending the days since the last stop until they were final.
	Speed      float64 `json:"speed"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakRSS is the highest of any node so far. The other sizes are of node 0, which is never
	// restarted: its heap after a collection, and its snapshots, other files and log.
	PeakRSS   float64 `json:"peak_rss"`
	Heap      float64 `json:"heap"`
	Snapshots float64 `json:"snapshots"`
	Files     float64 `json:"files"`
	Log       float64 `json:"log"`
	Names     int     `json:"names"`
	Probes    int     `json:"probes"`
	// Restart runs from starting a killed node until it is ready.
	Restart time.Duration `json:"restart,omitempty"`
	// Checked is how many flows were found exactly where they belong.
	Checked int64 `json:"checked"`
}

// Stops are a replay's results.
type Stops []Stop

func (all Stops) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(w, "DAY\tSPEED\tCPU\tPEAK RSS\tHEAP\tSNAPSHOTS\tFILES\tLOG\tNAMES\tPROBES\tRESTART\tEXACT FLOWS\t")
	for _, s := range all {
		fmt.Fprintf(w, "%d\t%.0fx\t%.0f s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%.1f s\t%d\t\n", s.Day, s.Speed, s.CPUSeconds, formatBytes(s.PeakRSS),
			formatBytes(s.Heap), formatBytes(s.Snapshots), formatBytes(s.Files), formatBytes(s.Log), s.Names, s.Probes, s.Restart.Seconds(), s.Checked)
	}
	_ = w.Flush() // A Builder can't fail.
	return text.String()
}

type replayer struct {
	Replay
	site
}

// Run returns the stops that it reached. It fails if any history differs from the truth.
func (o Replay) Run(ctx context.Context) (stops Stops, err error) {
	if err := o.Pods.check(); err != nil {
		return nil, err
	}
	o.Stops = slices.Compact(slices.Sorted(slices.Values(o.Stops)))
	if len(o.Stops) == 0 || o.Stops[0] < 1 || o.Stops[len(o.Stops)-1] > maxDays || o.Requests < 1 {
		return nil, fmt.Errorf("a replay needs 1 to %d days, and at least one request at a time", maxDays)
	}
	err = withSite(ctx, o.Local, func(s site) (err error) {
		stops, err = (&replayer{o, s}).play(ctx)
		return err
	})
	return stops, err
}

func (r *replayer) play(ctx context.Context) (stops Stops, err error) {
	r.Pods.start = time.Now().UTC().Truncate(day).Add(-time.Duration(1+r.Stops[len(r.Stops)-1]) * day)
	played := 0
	for _, d := range r.Stops {
		stop, err := r.playTo(ctx, played, d)
		if err != nil {
			return stops, fmt.Errorf("day %d: %w", d, err)
		}
		fmt.Fprintf(r.Log, "day %d is exact, at %.0f times real speed\n", d, stop.Speed)
		stops, played = append(stops, stop), d
	}
	return stops, nil
}

func (r *replayer) playTo(ctx context.Context, from, to int) (Stop, error) {
	s, end := Stop{Day: to}, r.Pods.start.Add(time.Duration(to)*day)
	r.meter.read(ctx)
	before, _ := r.meter.totals()
	var profiles sync.WaitGroup
	defer profiles.Wait()
	if r.ProfileDir != "" {
		profiles.Go(func() { r.saveProfile(ctx, to, "cpu", "profile?seconds=20") })
	}
	began := time.Now()
	for d := from; d < to; d++ {
		if err := r.playDay(ctx, d); err != nil {
			return s, err
		}
	}
	err := await(ctx, "the windows to be final", func() bool {
		status, err := r.nodes[0].Status(ctx)
		return err == nil && !status.FinalBefore.Before(end)
	})
	if err != nil {
		return s, err
	}
	s.Speed = float64(time.Duration(to-from)*day) / float64(time.Since(began))
	r.meter.read(ctx)
	s.CPUSeconds, s.PeakRSS = r.meter.totals()
	s.CPUSeconds -= before
	wait.Until(ctx, time.Now().Add(r.Rest))
	if err := cmp.Or(r.measure(ctx, &s), r.restart(ctx, &s)); err != nil {
		return s, err
	}
	return s, r.check(ctx, end, &s)
}

// playDay sends each stretch's leases and flows at the same time, so many flows need correcting.
func (r *replayer) playDay(ctx context.Context, d int) error {
	p, senders := &r.Pods, make([]*client.Sender, r.Pods.Probes)
	from, end := d*24*p.perHour(), (d+1)*24*p.perHour()
	for i := range senders {
		senders[i] = r.client.NewSender(p.batch(i, from, from).Source)
		defer senders[i].Close()
	}
	for seq := uint64(1); from < end; seq++ {
		to := min(end, from+min(r.Requests*requestPods, p.perHour()))
		errs := make([]error, len(senders)+1)
		var requests sync.WaitGroup
		for i, sender := range senders {
			requests.Go(func() {
				batch := p.batch(i, from, to)
				batch.Seq = seq
				if o := sender.Send(ctx, new(wire.Encoder).AppendRequest(nil, batch)); !o.Fate.Acknowledged() {
					errs[i] = fmt.Errorf("a batch of %s is %s: %w", batch.Source, o.Fate, o.Err)
				}
			})
		}
		errs[len(senders)] = r.sendLeases(ctx, from, to)
		requests.Wait()
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		from = to
	}
	return nil
}

// sendLeases sends the events of the pods in [from, to), and then states that progress.
func (r *replayer) sendLeases(ctx context.Context, from, to int) error {
	const source = "scheduler"
	var requests errgroup.Group
	for i := range r.Requests {
		requests.Go(func() error {
			events := r.Pods.events(from+i*(to-from)/r.Requests, from+(i+1)*(to-from)/r.Requests)
			_, err := r.client.SendLeases(ctx, api.LeaseRequest{Source: source, Events: events, CompleteBefore: r.Pods.slot(from)})
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	_, err := r.client.SendLeases(ctx, api.LeaseRequest{Source: source, CompleteBefore: r.Pods.slot(to)})
	return err
}

func await(ctx context.Context, what string, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, replayLimit)
	defer cancel()
	for !done() {
		if !wait.Until(ctx, time.Now().Add(replayPoll)) {
			return fmt.Errorf("waiting for %s: %w", what, ctx.Err())
		}
	}
	return nil
}

func (r *replayer) measure(ctx context.Context, s *Stop) error {
	r.saveProfile(ctx, s.Day, "heap", "heap?gc=1")
	metrics, err := r.scraper.metrics(ctx, 0)
	if err != nil {
		return err
	}
	s.Heap, s.Names = metrics["go_memstats_heap_alloc_bytes"], int(metrics["leasemap_service_names"])
	size := func(part string) (bytes float64) {
		dirs, _ := filepath.Glob(filepath.Join(r.rig.DataDir(0), part)) // The pattern is well formed.
		for _, dir := range dirs {
			bytes += directorySize(dir)
		}
		return bytes
	}
	s.Snapshots, s.Log = size("store-*/snapshots"), size("store-*/wal")
	s.Files = size("store-*/groups") + size("index") + size("scratch")
	sources, err := r.nodes[0].Sources(ctx, api.FlowSource, "", 1)
	s.Probes = sources.Total
	return err
}

// saveProfile reads one of node 0's profiles, and keeps it if there is a place for it.
func (r *replayer) saveProfile(ctx context.Context, day int, kind, page string) {
	profile, err := r.scraper.get(ctx, 0, "/debug/pprof/"+page)
	if err == nil && r.ProfileDir != "" {
		name := filepath.Join(r.ProfileDir, fmt.Sprintf("day-%d.%s.pprof", day, kind))
		err = cmp.Or(os.MkdirAll(r.ProfileDir, 0o755), os.WriteFile(name, profile, 0o644))
	}
	if err != nil {
		fmt.Fprintf(r.Log, "no %s profile: %v\n", kind, err)
	}
}

func (r *replayer) restart(ctx context.Context, s *Stop) error {
	if !r.Restart {
		return nil
	}
	node := r.rig.Nodes() - 1
	if err := cmp.Or(r.rig.Kill(node), r.rig.Start(node)); err != nil {
		return err
	}
	began := time.Now()
	err := await(ctx, "the restarted node", func() bool {
		_, err := r.scraper.get(ctx, node, "/readyz")
		return err == nil
	})
	s.Restart = time.Since(began)
	return cmp.Or(err, r.rig.WaitHealthy(ctx))
}

// check compares all the history that is within retention with the truth, asking the nodes in turn.
func (r *replayer) check(ctx context.Context, end time.Time, s *Stop) error {
	retention, err := api.ParseSince(cmp.Or(r.Local.Settings["retention"], "30d"))
	if err != nil {
		return err
	}
	start := end.Add(-min(retention, end.Sub(r.Pods.start))).Truncate(time.Hour)
	for turn, from := 0, start; from.Before(end); turn, from = turn+1, from.Add(checkedAtOnce) {
		q := client.Query{From: from, To: from.Add(min(checkedAtOnce, end.Sub(from))), Limit: client.All}
		var a api.EdgesAnswer
		err := await(ctx, "a node to know that the windows are final", func() bool {
			a, err = r.nodes.inTurn(turn).Edges(ctx, q)
			return err == nil && !a.FinalBefore.Before(end)
		})
		if err == nil && (!a.From.Equal(q.From) || !a.To.Equal(q.To)) {
			err = fmt.Errorf("the answer is about %v to %v", a.From, a.To)
		}
		if err = cmp.Or(err, r.Pods.compare(&a)); err != nil {
			return fmt.Errorf("from %v: %w", from, err)
		}
		s.Checked += int64(r.Pods.first(q.To) - r.Pods.first(q.From))
	}
	return nil
}
