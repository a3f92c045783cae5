package bench

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// rightMostly is the share of each region's answers that must be right in an incident.
const rightMostly = 0.999

// RegionsObserved is what the readers of a fleet saw.
type RegionsObserved struct {
	// Incident has the answers from its beginning to the end of the load, and ByRegion splits those by
	// their readers' own regions. Calm has the others after the warm-up.
	Calm     Score                     `json:"calm"`
	Incident Score                     `json:"incident"`
	ByRegion [len(fleet.Regions)]Score `json:"by_region"`
	// NewEdge is that of Waits for the time of Incident.
	NewEdge fleet.Histogram `json:"new_edge"`
	// FinalAfter is from the incident's end until all its windows were final, or 0 if the load ended first.
	FinalAfter time.Duration `json:"final_after,omitempty"`
	// LinkBytes is all that local regions' links carried in the steady span, with headers.
	LinkBytes float64 `json:"link_bytes,omitempty"`
}

// Crossed counts the bytes of a node's requests to other regions, and of their replies, without headers.
type Crossed struct {
	Heartbeats float64 `json:"heartbeats"`
	Leases     float64 `json:"leases"`
	Questions  float64 `json:"questions"`
}

// A crossing is what a node has sent and fetched so far.
type crossing struct{ heartbeats, leases, questions odometer }

func (c *crossing) set(process float64, metrics map[string]float64) {
	c.heartbeats.set(process, metrics["leasemap_region_heartbeat_bytes_total"])
	c.leases.set(process, metrics["leasemap_region_lease_bytes_total"])
	c.questions.set(process, metrics["leasemap_region_question_bytes_total"])
}

func (c *crossing) since(first crossing) Crossed {
	return Crossed{c.heartbeats.total - first.heartbeats.total, c.leases.total - first.leases.total, c.questions.total - first.questions.total}
}

// judge lists the goals that were missed. A false caller or a hidden loss is never allowed.
func (o *RegionsObserved) judge() (missed []string) {
	for _, flaw := range []Flaw{FalseCaller, Unwarned} {
		if n := o.Calm.Flaws[flaw] + o.Incident.Flaws[flaw]; n > 0 {
			missed = append(missed, fmt.Sprintf("%d answers %s", n, flaw))
		}
	}
	var regions []string
	for region, s := range o.ByRegion {
		if s.Answers > 0 && s.RightShare() < rightMostly {
			regions = append(regions, fleet.Regions[region].Name)
		}
	}
	if regions != nil {
		missed = append(missed, "99.9% right in "+strings.Join(regions, ", "))
	}
	if o.NewEdge.Quantile(0.99) > newEdgeMostly {
		missed = append(missed, fmt.Sprintf("new edges in %v at p99", newEdgeMostly))
	}
	return missed
}

func (r *Report) printRegions(line linePrinter) {
	seen, i := r.Result.Observed.Regions, r.Result.Plan.Shape.Incident
	if seen == nil {
		return
	}
	if i.Kind != "" {
		var shares []string
		for region, s := range seen.ByRegion {
			shares = append(shares, fleet.Regions[region].Name+" "+percent(s.RightShare()))
		}
		final, edges := "not final while the load ran", percentiles(seen.NewEdge)
		if seen.FinalAfter > 0 {
			final = "final " + formatSeconds(seen.FinalAfter.Seconds()) + " later"
		}
		line("incident", "%s from %v to %v; %s; new edge p99 %s, max %s", i.Kind, i.At, i.Until, final, formatSeconds(edges.P99), formatSeconds(edges.Max))
		line("  answers", "%v", seen.Incident)
		line("  by region", "%s", strings.Join(shares, ", "))
	}
	if seen.Calm.Answers > 0 {
		line("calm answers", "%v", seen.Calm)
	}
	var sum Crossed
	for _, node := range r.Result.Observed.Nodes {
		sum = Crossed{sum.Heartbeats + node.Crossed.Heartbeats, sum.Leases + node.Crossed.Leases, sum.Questions + node.Crossed.Questions}
	}
	flows, links := float64(r.Result.Tally.Steady), "unknown"
	if seen.LinkBytes > 0 {
		links = fmt.Sprintf("%.3f", ratio(seen.LinkBytes, flows))
	}
	line("between regions", "bytes a flow: leases %.3f, heartbeats %.3f, questions %.3f; all with headers %s",
		ratio(sum.Leases, flows), ratio(sum.Heartbeats, flows), ratio(sum.Questions, flows), links)
	if len(r.Missed) > 0 {
		line("missed", "%s", strings.Join(r.Missed, "; "))
	}
}
