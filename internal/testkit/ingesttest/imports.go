package ingesttest

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/imports"
	"github.com/leasemap/leasemap/wire"
)

func (c *Cluster) postImport(w http.ResponseWriter, r *http.Request) {
	var req api.ImportRequest
	must(json.NewDecoder(r.Body).Decode(&req))
	if c.OnImport != nil {
		c.OnImport(req)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	refusal := req.Check()
	if refusal == nil {
		refusal = c.imports.Apply(imports.NewRequest(&req), hop.Time(max(0, c.FinalBefore.Unix())*1e9), 0)
	}
	answer(w, wire.Reply{Err: refusal}, true, api.Done{})
}

// Expire moves the start of history, and forgets the imports that were over by then.
func (c *Cluster) Expire(before time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ExpiredBefore, c.FinalBefore = before, slices.MaxFunc([]time.Time{c.FinalBefore, before}, time.Time.Compare)
	c.imports.Forget(0, hop.At(before))
}

// Restore leaves what a backup has, if the windows before a time were final.
func (c *Cluster) Restore(final time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := slices.DeleteFunc(c.state.Flows, func(f wire.Flow) bool { return f.Time >= final.UnixNano() })
	c.FinalBefore, c.batches, c.state = final, map[batchName][]wire.Flow{}, State{Flows: kept, Sources: map[string]Source{}}
	c.imports.Forget(hop.At(final), hop.Forever)
}

// Imports returns what the cluster tells an import.
func (c *Cluster) Imports() api.ImportsAnswer {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := api.ImportsAnswer{Imports: c.imports.List(), Held: c.imports.ListHeld(), Sources: c.imports.Sources(0), ExpiredBefore: c.ExpiredBefore, FinalBefore: c.FinalBefore}
	times := map[string]*api.FlowTimes{}
	for _, taken := range c.state.Taken {
		if !strings.HasPrefix(taken.Source, api.ImportPrefix) {
			continue
		}
		if source := c.state.Sources[taken.Source]; times[taken.Source] == nil {
			times[taken.Source] = &api.FlowTimes{From: time.Unix(0, taken.WatchingSince)}
			s := api.Source{Name: taken.Source, Kind: taken.Kind, State: api.SourceActive, Progress: time.Unix(0, source.Progress), Stored: times[taken.Source]}
			if source.Ended {
				s.State = api.SourceEnded
			}
			a.Sources = append(a.Sources, s)
		}
		for _, f := range taken.Flows {
			if at := time.Unix(0, f.Time); at.After(times[taken.Source].Newest) {
				times[taken.Source].Newest = at
			}
		}
	}
	return a
}
