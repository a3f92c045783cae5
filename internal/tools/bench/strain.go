package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/wire"
)

const (
	// While the questions are asked, liveProbes each send liveBatch flows every liveEvery.
	liveProbes = 100
	liveBatch  = 250
	liveEvery  = 100 * time.Millisecond
	// connecting is how long they send before the questions and the figures begin.
	connecting = 2 * time.Second
	// askPause is how long each person waits between an answer and the next question.
	askPause = 100 * time.Millisecond
	// acknowledged is what the probes' waits are listed as.
	acknowledged = "acknowledgement"
)

// A Strain loads a new cluster with data that is hard to ask about, and then times and
// checks questions while probes send.
type Strain struct {
	// Case is "names", "scan" or "series".
	Case string
	// Percent scales the data, from 1 to 100.
	Percent int
	Seed    uint64
	// Duration is how long the questions of each stage go on.
	Duration   time.Duration
	Local      Local
	ProfileDir string
	Log        io.Writer
}

// A StrainReport has the waits by kind of question, and the most memory that a node has
// held: once the data was in, and at the end.
type StrainReport struct {
	Waits              map[string]*fleet.Histogram
	LoadedRSS, PeakRSS float64
}

func (r *StrainReport) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "waits\tp50\tp99\tmax\tcount")
	for _, kind := range slices.Sorted(maps.Keys(r.Waits)) {
		h := r.Waits[kind]
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\n", kind,
			formatSeconds(h.Quantile(0.5).Seconds()), formatSeconds(h.Quantile(0.99).Seconds()), formatSeconds(h.Max.Seconds()), h.Count)
	}
	_ = w.Flush() // A Builder can't fail.
	fmt.Fprintf(&text, "peak RSS %s once loaded, %s at the end; every answer was right\n", formatBytes(r.LoadedRSS), formatBytes(r.PeakRSS))
	return text.String()
}

// A question asks a node, and fails unless the answer is right.
type question struct {
	kind string
	ask  func(context.Context, *client.Client) error
}

type strainer struct {
	Strain
	site
	random *rand.Rand

	mu     sync.Mutex
	report StrainReport
	stages int
}

// Run fails if any answer is wrong.
func (o Strain) Run(ctx context.Context) (report *StrainReport, err error) {
	play := map[string]func(*strainer, context.Context) error{"names": (*strainer).names, "scan": (*strainer).scan, "series": (*strainer).series}[o.Case]
	if play == nil || o.Percent < 1 || o.Percent > 100 {
		return nil, errors.New("the case must be names, scan or series, and the percentage from 1 to 100")
	}
	err = withSite(ctx, o.Local, func(at site) error {
		s := &strainer{Strain: o, site: at, random: rand.New(rand.NewPCG(o.Seed, 0)), report: StrainReport{Waits: map[string]*fleet.Histogram{}}}
		if err := play(s, ctx); err != nil {
			return err
		}
		s.report.PeakRSS, report = s.peak(ctx), &s.report
		return nil
	})
	return report, err
}

func (s *strainer) peak(ctx context.Context) float64 {
	s.meter.read(ctx)
	_, peak := s.meter.totals()
	return peak
}

func (s *strainer) record(kind string, since time.Time) {
	took := time.Since(since)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.report.Waits[kind] == nil {
		s.report.Waits[kind] = new(fleet.Histogram)
	}
	s.report.Waits[kind].Record(took)
}

// stage has some people go round the questions and the nodes, each at least once round.
func (s *strainer) stage(ctx context.Context, people int, questions []question) error {
	if s.stages++; s.stages == 1 {
		s.report.LoadedRSS = s.peak(ctx)
	}
	fmt.Fprintf(s.Log, "asking for %v\n", s.Duration)
	tasks, ctx := errgroup.WithContext(ctx)
	sending, stop := context.WithCancel(ctx)
	defer stop()
	start := time.Now().Add(connecting)
	for i := range liveProbes {
		tasks.Go(func() error { return s.sendLive(sending, i, start) })
	}
	wait.Until(ctx, start)
	if s.ProfileDir != "" {
		tasks.Go(func() error {
			page := fmt.Sprintf("profile?seconds=%.0f", s.Duration.Seconds())
			return s.scraper.saveProfile(ctx, 0, page, s.ProfileDir, fmt.Sprintf("%s-%d.cpu.pprof", s.Case, s.stages))
		})
	}
	var asking errgroup.Group
	end := start.Add(s.Duration)
	for person := range people {
		asking.Go(func() error {
			for n := person; (n < len(questions) || time.Now().Before(end)) && wait.For(ctx, askPause); n += people {
				q, began := questions[n%len(questions)], time.Now()
				if err := q.ask(ctx, s.nodes.inTurn(n+n/len(questions)*(len(questions)+1))); err != nil {
					return fmt.Errorf("%s: %w", q.kind, err)
				}
				s.record(q.kind, began)
			}
			return nil
		})
	}
	err := asking.Wait()
	stop()
	return cmp.Or(tasks.Wait(), err)
}

// sendLive plays a probe of the present, which no question is about, until ctx ends. Its
// waits run from when each batch was due.
func (s *strainer) sendLive(ctx context.Context, probe int, timedFrom time.Time) error {
	h := wire.Header{Source: fmt.Sprint("live-", probe), Run: fmt.Sprint(s.stages)}
	sender, flows := s.client.NewSender(h.Source), make([]wire.Flow, liveBatch)
	defer sender.Close()
	var encoder wire.Encoder
	for due := time.Now().Add(liveEvery * time.Duration(probe) / liveProbes); wait.Until(ctx, due); due = due.Add(liveEvery) {
		for i := range flows {
			flows[i] = wire.Flow{Time: due.UnixNano(), Src: wire.Addr4(192<<24 | uint32(probe)), Dst: wire.Addr4(193<<24 | uint32(i)), SrcPort: 1, DstPort: 1}
		}
		h.Seq, h.CompleteBefore = h.Seq+1, due.UnixNano()
		if err := store(ctx, sender, encoder.Append(nil, h, flows)); err != nil && ctx.Err() == nil {
			return err
		}
		if due.After(timedFrom) {
			s.record(acknowledged, due)
		}
	}
	return nil
}

func store(ctx context.Context, sender *client.Sender, batch []byte) error {
	if o := sender.Send(ctx, batch); !o.Fate.Acknowledged() {
		return fmt.Errorf("a batch is %s: %w", o.Fate, o.Err)
	}
	return nil
}

// addressOf numbers the addresses of the loaded fleet.
func addressOf(n int) wire.Addr { return wire.Addr4(10<<24 | uint32(n)) }

func acquire(at time.Time, addr netip.Addr, service string, role api.Role) api.Event {
	return api.Event{Kind: api.Acquire, Time: at, Address: addr, Workload: service, Service: service, Role: role}
}

// lease sends events, which must be in order, and says that the leases are complete before a time.
func (s *strainer) lease(ctx context.Context, events []api.Event, complete time.Time) error {
	for {
		request := api.LeaseRequest{Source: "scheduler", Events: events[:min(len(events), 2*requestPods)], CompleteBefore: complete}
		if events = events[len(request.Events):]; len(events) > 0 && events[0].Time.Before(complete) {
			request.CompleteBefore = events[0].Time
		}
		if _, err := s.client.SendLeases(ctx, request); err != nil || len(events) == 0 {
			return err
		}
	}
}

// load sends a batch from each of some probes for each of so many rounds, and calls after
// once each round is acknowledged. A round's flows are all before its end.
func (s *strainer) load(ctx context.Context, probes, rounds int, end func(round int) time.Time,
	flows func(probe, round int) []wire.Flow, after func(round int) error,
) error {
	senders := make([]*client.Sender, probes)
	for i := range senders {
		senders[i] = s.client.NewSender(fmt.Sprint("loader-", i))
		defer senders[i].Close()
	}
	for round := range rounds {
		var sending errgroup.Group
		for i, sender := range senders {
			h := wire.Header{Source: fmt.Sprint("loader-", i), Run: "1", Seq: uint64(round + 1), CompleteBefore: end(round).UnixNano(), Last: round == rounds-1}
			sending.Go(func() error { return store(ctx, sender, new(wire.Encoder).Append(nil, h, flows(i, round))) })
		}
		if err := sending.Wait(); err != nil {
			return err
		}
		if err := after(round); err != nil {
			return err
		}
	}
	return nil
}

// awaitAll waits until every node's status is as wanted.
func (s *strainer) awaitAll(ctx context.Context, what string, reached func(*client.Client) bool) error {
	return await(ctx, what, func() bool { return !slices.ContainsFunc(s.nodes, func(c *client.Client) bool { return !reached(c) }) })
}

// expect fails if a question did, if its answer is not whole, or if what was got of it is not what is wanted.
func expect(err error, coverage *api.Coverage, got, want any) error {
	switch g, w := fmt.Sprint(got), fmt.Sprint(want); {
	case err != nil:
		return err
	case coverage != nil && coverage.Partial:
		return fmt.Errorf("the answer is partial: %v", coverage.Warnings)
	case g != w:
		return fmt.Errorf("got %.300s, want %.300s", g, w)
	}
	return nil
}
