package rejudge

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// remembered is how long the judge keeps what it has learnt of a service that has no calls.
const remembered = 36 * 24 * time.Hour

// A Cluster answers questions. A *client.Client is one.
type Cluster interface {
	Hops(context.Context, client.Query) (api.HopsAnswer, error)
	Outages(context.Context, client.Query) (api.OutagesAnswer, error)
}

// A Comparison says how a cluster's final outages differ from a judgement.
type Comparison struct {
	// Compared counts the outages that either has, and Skipped those that the flows and leases alone don't decide.
	Compared, Skipped int
	// Differences has a line for each outage or victim that only one has.
	Differences []string
	// Unable says why none could be compared, if that is so.
	Unable string
}

// Compare judges a result as far as it is final in a cluster whose counts are the same, and compares the outages.
func Compare(ctx context.Context, cluster Cluster, m *recompute.Map, result recompute.Result, region string) (Comparison, error) {
	from, to := result.Span()
	first, err := cluster.Hops(ctx, client.Query{From: from, To: from.Add(recompute.WindowLength), Limit: 1, Region: region})
	if err != nil || !first.From.Equal(from) || first.To.Sub(from) != recompute.WindowLength {
		return Comparison{Unable: "the cluster no longer has the first of these windows by itself"}, err
	}
	earlier, err := cluster.Hops(ctx, client.Query{From: from.Add(-remembered), To: from, Limit: 1, Region: region})
	if err != nil || len(earlier.Hops) > 0 && earlier.From.Before(from) {
		return Comparison{Unable: "the cluster has judged earlier flows, which the files lack"}, err
	}
	got, err := cluster.Outages(ctx, client.Query{From: from, To: to, Limit: client.All, Region: region})
	if err != nil || got.Stale || got.Partial {
		return Comparison{Unable: "the cluster's answer about them is stale"}, err
	}
	if got.FinalBefore.Before(to) {
		to = got.FinalBefore
	}
	judged := Judge(m, result, to, region)
	judged.MayLag, judged.UpgradedAt = true, m.UpgradedAt
	return judged.Diff(got.Outages), nil
}

// Diff compares the judgement with a cluster's outages of the same time.
//
// A cluster also knows which probes were silent. That decides whether an outage is given up, and whether a relay
// has stopped. So a service's outages are compared only up to the first of those, or the first that goes on.
func (j Judgement) Diff(got []api.Outage) (c Comparison) {
	type detector struct {
		service string
		closed  bool
	}
	doubted := map[detector]time.Time{}
	for i, o := range slices.Concat(j.Outages, got) {
		goesOn := o.State != api.OutageFinal && (i < len(j.Outages) || j.MayLag)
		unattempted := slices.ContainsFunc(o.Victims, func(v api.Victim) bool { return v.Relay && (v.Failed == nil || *v.Failed == 0) })
		at := detector{o.Service, o.ClosedPort}
		if since, has := doubted[at]; (goesOn || unattempted || o.Kind == api.OutageUnrelayed || o.NotSeenToRecover || o.Coarse) && (!has || o.Since.Before(since)) {
			doubted[at] = o.Since
		}
	}
	earlier := j.earlierOutages(got)
	seen := map[string]bool{}
	lines := func(outages []api.Outage) (all []string) {
		for i := range outages {
			o := &outages[i]
			end, has := doubted[detector{o.Service, o.ClosedPort}]
			over := !o.Until.IsZero() && !o.Until.After(j.Before) && (!has || !o.Until.After(end))
			compared := !j.unsure[o.Service] && over && !earlier(o)
			if seen[o.ID] = seen[o.ID] || compared; compared {
				all = append(all, describe(o)...)
			}
		}
		slices.Sort(all)
		return all
	}
	want, has := lines(j.Outages), lines(got)
	c.Differences = append(only(want, has, "recomputed, and not found: "), only(has, want, "found, and not recomputed: ")...)
	for _, compared := range seen {
		if compared {
			c.Compared++
		}
	}
	c.Skipped = len(seen) - c.Compared
	return c
}

// earlierOutages returns a test of whether an earlier release's judge may have had an outage. That is so if it began before
// the upgrade, or shares time with one of its service that did, since the two judges date an outage differently.
func (j Judgement) earlierOutages(got []api.Outage) func(*api.Outage) bool {
	before := map[string]time.Time{}
	earlier := func(o *api.Outage) bool { return o.Since.Before(j.UpgradedAt) || o.Since.Before(before[o.Service]) }
	for _, o := range slices.SortedFunc(slices.Values(slices.Concat(j.Outages, got)), func(a, b api.Outage) int { return a.Since.Compare(b.Since) }) {
		if until := cmp.Or(o.Until, j.Before); earlier(&o) && until.After(before[o.Service]) {
			before[o.Service] = until
		}
	}
	return earlier
}

// only returns the lines that a sorted list lacks.
func only(lines, others []string, prefix string) (lacking []string) {
	for _, line := range lines {
		if _, found := slices.BinarySearch(others, line); !found {
			lacking = append(lacking, prefix+line)
		}
	}
	return lacking
}

// describe has a line for an outage and one for each victim, with all that is fixed once it is final.
func describe(o *api.Outage) []string {
	lines := []string{headline(o)}
	for _, v := range o.Victims {
		lines = append(lines, fmt.Sprintf("in the outage of %s since %s, %s", o.Service, o.Since.Format(time.RFC3339), victimLine(o, &v)))
	}
	return lines
}

func interval(since, until time.Time) string {
	if until.IsZero() {
		return "since " + since.Format(time.RFC3339)
	}
	return "from " + since.Format(time.RFC3339) + " to " + until.Format(time.RFC3339)
}

func headline(o *api.Outage) string {
	line := fmt.Sprintf("%s %s %s, %d of %d %s", o.Service, o.Kind, interval(o.Since, o.Until), o.Failed, o.Calls, outcome(o))
	if o.ClosedPort {
		line += ", at closed ports"
	}
	if o.State != api.OutageFinal {
		line += " (provisional)"
	}
	return line
}

func outcome(o *api.Outage) string {
	if o.ByRequests {
		return "requests failed"
	}
	return "flows failed"
}

func victimLine(o *api.Outage, v *api.Victim) string {
	line := v.Caller
	if v.Region != "" {
		line += " in " + v.Region
	}
	if len(v.Via) > 0 {
		line += " via " + strings.Join(v.Via, ",")
	}
	if line += " " + interval(v.Since, v.Until); v.Failed == nil {
		return fmt.Sprintf("%s, %d flows", line, v.Calls)
	}
	return fmt.Sprintf("%s, %d of %d %s", line, *v.Failed, v.Calls, outcome(o))
}

// WriteText lists the outages, if there are any.
func (j Judgement) WriteText(w io.Writer) {
	if len(j.Outages) > 0 {
		fmt.Fprint(w, "\nOutages\n")
	}
	for i := range j.Outages {
		fmt.Fprintf(w, "  %s\n", headline(&j.Outages[i]))
		if cause := j.Outages[i].Words(); cause != "" {
			fmt.Fprintf(w, "    %s\n", cause)
		}
		for _, v := range j.Outages[i].Victims {
			fmt.Fprintf(w, "      %s\n", victimLine(&j.Outages[i], &v))
		}
	}
}

// Print says what was compared, and lists the first differences.
func (c Comparison) Print(w io.Writer) {
	for _, line := range c.Differences[:min(len(c.Differences), recompute.MaxPrinted)] {
		fmt.Fprintln(w, line)
	}
	if c.Unable != "" {
		fmt.Fprintf(w, "Outages were not compared, since %s.\n", c.Unable)
	} else if c.Compared+c.Skipped > 0 {
		fmt.Fprintf(w, "Final outages compared: %d. Lines that differ: %d. Outages that the files alone don't decide: %d.\n", c.Compared, len(c.Differences), c.Skipped)
	}
}

// Err returns nil if nothing differs.
func (c Comparison) Err() error {
	if len(c.Differences) > 0 {
		return fmt.Errorf("the cluster's outages differ from the recomputation in %d lines", len(c.Differences))
	}
	return nil
}
