package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const resultVersion = 2

// A Result is all that one machine knows about a run. It takes a few kilobytes,
// whatever the rate.
type Result struct {
	Version int         `json:"version"`
	Plan    *fleet.Plan `json:"plan"`
	Part    fleet.Part  `json:"part"`
	Tally   fleet.Tally `json:"tally"`
	// Observed comes with part 0.
	Observed *Observed `json:"observed,omitempty"`
}

// Observed is what was measured of the cluster while the load ran.
type Observed struct {
	Transport     client.Transport `json:"transport"`
	QueryRate     int              `json:"query_rate"`
	LeaseEvents   int              `json:"lease_events"`
	TooLateEvents int              `json:"too_late_events"`
	Nodes         []Usage          `json:"nodes"`
	Waits         Waits            `json:"waits"`
	Readings      Readings         `json:"readings,omitempty"`
	Fault         *Fault           `json:"fault,omitempty"`
	Hints         *Hints           `json:"hints,omitempty"`
	Regions       *RegionsObserved `json:"regions,omitempty"`
	Stages        stageSeconds     `json:"stage_seconds,omitempty"`
}

// ReadResults reads results that were written as JSON, one after another.
func ReadResults(in io.Reader) ([]*Result, error) {
	var results []*Result
	for decoder := json.NewDecoder(in); ; {
		r := new(Result)
		switch err := decoder.Decode(r); {
		case errors.Is(err, io.EOF):
			return results, nil
		case err != nil:
			return nil, fmt.Errorf("not the result of a benchmark's part: %w", err)
		case r.Version != resultVersion:
			return nil, fmt.Errorf("a result has version %d, and this program reads version %d", r.Version, resultVersion)
		case r.Plan == nil || r.Part.Index < 0 || r.Part.Index >= r.Part.Of || (r.Observed != nil) != (r.Part.Index == 0):
			return nil, errors.New("a result is incomplete")
		}
		results = append(results, r)
	}
}

// combine adds up the results of every part of one run.
func combine(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("there are no results")
	}
	first := results[0]
	whole := &Result{Version: resultVersion, Plan: first.Plan, Part: fleet.Whole}
	seen := map[int]bool{}
	for _, r := range results {
		if !reflect.DeepEqual(r.Plan, first.Plan) || r.Part.Of != first.Part.Of {
			return nil, fmt.Errorf("parts %v and %v were run with different flags", first.Part, r.Part)
		}
		if seen[r.Part.Index] {
			return nil, fmt.Errorf("part %v is given twice", r.Part)
		}
		seen[r.Part.Index] = true
		whole.Tally.Add(r.Tally)
		if r.Part.Index == 0 {
			whole.Observed = r.Observed
		}
	}
	for index := range first.Part.Of {
		if !seen[index] {
			return nil, fmt.Errorf("part %d/%d is missing", index, first.Part.Of)
		}
	}
	return whole, whole.Plan.Check()
}
