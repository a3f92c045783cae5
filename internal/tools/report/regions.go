package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Regions lists a fleet's regions.
func (p *Page) Regions(a *api.RegionsAnswer) {
	if a.Region == "" {
		p.line(plain, `This cluster is no region. "leasemap regions set" makes it one.`)
		return
	}
	t := tabulate(a.Regions, []string{"REGION", "STATE", ">ROUND TRIP", ">LEASE LAG", "FINAL BEFORE", "RANGES", "AT", ">VERSION"}, func(r api.RegionStatus) []string {
		state, roundTrip, lag, final := "reached", "", "", ""
		switch {
		case r.Name == a.Region:
			state = "this one"
		case !r.RetiredAt.IsZero():
			state = "retired"
		case !r.Reached:
			state = "not reached"
		default:
			roundTrip = fmt.Sprintf("%.0f ms", 1000*r.RoundTripSeconds)
		}
		if r.LagSeconds != nil {
			lag = time.Duration(*r.LagSeconds * float64(time.Second)).Round(time.Second).String()
		}
		if !r.FinalBefore.IsZero() {
			final = exact(r.FinalBefore)
		}
		return []string{r.Name, state, roundTrip, lag, final, strings.Trim(fmt.Sprint(r.Ranges), "[]"), strings.Join(r.At, ","), version(r.ClusterVersion)}
	})
	p.section(t, "Regions, as %s sees them", a.Region)
	for _, r := range a.Regions {
		if !r.Reached {
			p.line(notice, "Region %s %s.", r.Name, r.Problem)
		} else if r.CopyProblem != "" {
			p.line(notice, "The copy of region %s's leases is stuck: %s.", r.Name, r.CopyProblem)
		}
	}
}

// namedRegions is how many pairs of regions a row names. The filters, --json and exports have the rest.
const namedRegions = 4

// regions says between which regions a row's flows went, busiest first. Its shares are of requests if all have some.
// It is empty outside a region, so that the table loses the column.
func regions(list []api.RegionFlows) string {
	calls := func(r api.RegionFlows) int64 { return r.Requests }
	if slices.ContainsFunc(list, func(r api.RegionFlows) bool { return r.Requests == 0 }) {
		calls = func(r api.RegionFlows) int64 { return r.Flows }
	}
	var total int64
	for _, r := range list {
		total += calls(r)
	}
	hasShares := len(list) > 1 && !slices.ContainsFunc(list, func(r api.RegionFlows) bool { return calls(r) == 0 && r.Requests > 0 })
	parts := make([]string, min(len(list), namedRegions))
	for i, r := range list[:len(parts)] {
		if parts[i] = r.Caller; r.Callee != r.Caller {
			parts[i] += ">" + r.Callee
		}
		if r.Unconfirmed && slices.ContainsFunc(list, func(other api.RegionFlows) bool { return !other.Unconfirmed }) {
			parts[i] += "?"
		}
		if hasShares {
			parts[i] += " " + percent(calls(r), total)
		}
	}
	if more := len(list) - len(parts); more > 0 {
		parts = append(parts, fmt.Sprintf("%d more", more))
	}
	return strings.Join(parts, ", ")
}

// regionCounts is regions for a program to read.
func regionCounts(list []api.RegionFlows) string {
	parts := make([]string, len(list))
	for i, r := range list {
		parts[i] = fmt.Sprintf("%s>%s=%d", r.Caller, r.Callee, r.Flows)
	}
	return strings.Join(parts, " ")
}
