package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// Failing answers GET /v1/failing.
func (e *Engine) Failing(f Filter, done func(*api.FailingAnswer, *api.Error)) {
	p, refusal := e.plan(shard.Edges, f)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	e.readIncidents(p, func(r *reading, all []*incident) {
		var going, ended []api.FailingService
		for _, in := range r.pickIncidents(all, f.Listed) {
			if in.has(func(o *outage.Ranked) bool { return o.Since < r.question.To && r.goesOnAtEnd(o.Until, o.Ending) }) {
				going = append(going, r.describeService(in, f.Limit))
			} else {
				ended = append(ended, r.describeService(in, f.Limit))
			}
		}
		slices.SortStableFunc(going, func(a, b api.FailingService) int {
			return cmp.Or(collapse.CompareFlags(b.Root, a.Root), collapse.CompareFlags(a.Severity != api.Critical, b.Severity != api.Critical),
				cmp.Compare(b.Callers, a.Callers), a.Since.Compare(b.Since))
		})
		slices.SortStableFunc(ended, func(a, b api.FailingService) int { return b.Until.Compare(a.Until) })
		finish := func() {
			done(&api.FailingAnswer{
				Coverage: e.coverage(r), Services: head(going, f.Limit), Total: len(going), Ended: head(ended, f.Limit), TotalEnded: len(ended),
				ConnectionsOnly: !r.hasLoggedPart(),
			}, nil)
		}
		if len(going) > 0 {
			finish()
		} else {
			e.readUnjudged(r, finish)
		}
	})
}

func (r *reading) describeService(in *incident, limit int) api.FailingService {
	o := r.describeOutage(in, 0)
	s := api.FailingService{
		Service: o.Service, Outage: o.ID, Kind: o.Kind, Severity: o.Severity, Root: o.Root, Regions: o.Regions, Failed: o.Failed, Cause: o.Cause,
		Since: o.Since, Until: o.Until, OrEarlier: r.mayBeEarlier(in.since, o.Coarse), OrRoot: o.OrRoot, MayBeRoot: o.MayBeRoot,
	}
	carries := map[string]bool{}
	for _, v := range o.Victims {
		for _, middlebox := range v.Via {
			carries[middlebox] = true
		}
	}
	for _, v := range o.Victims {
		if !v.Relay || !carries[v.Caller] {
			s.Victims = append(s.Victims, v.Caller)
		}
		if v.RejectedAt != "" && v.RejectedAt != o.Service {
			s.RejectedAt = append(s.RejectedAt, v.RejectedAt)
		}
	}
	for _, record := range in.records {
		s.Needs = append(s.Needs, record.CausedBy...)
		for _, v := range record.Victims {
			if record.Kind == outage.Unrelayed && !v.Behind {
				s.UnrelayedBy = append(s.UnrelayedBy, v.Caller)
			}
		}
	}
	s.Victims = distinct(s.Victims)
	s.Callers, s.Victims = len(s.Victims), head(s.Victims, limit)
	s.Needs, s.RejectedAt, s.UnrelayedBy = union([][]string{s.Needs}), union([][]string{s.RejectedAt}), union([][]string{s.UnrelayedBy})
	return s
}
