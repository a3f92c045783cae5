package client

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
)

// An opinion is a node's stale answer. The zero value is none.
type opinion struct {
	body []byte
	// extent grows with the share of the data that it has. It is 0 if the node has read none, as when it is starting.
	extent int
	// whole means that it is only late, and lacks no shard or region.
	whole bool
}

func newOpinion(body []byte) opinion {
	var labels struct {
		AsOf    time.Time `json:"as_of"`
		Partial bool
		Regions []api.RegionCoverage
	}
	_ = decodeLabels(body, &labels) // Not every answer has them.
	if labels.Regions == nil {
		labels.Regions = []api.RegionCoverage{{Reached: !labels.Partial || labels.AsOf.Unix() != 0, Partial: labels.Partial}}
	}
	o := opinion{body: body, whole: !labels.Partial && labels.AsOf.Unix() > 0}
	for _, r := range labels.Regions {
		if r.Reached && r.Partial {
			o.extent++
		} else if r.Reached {
			o.extent += 2
		}
	}
	return o
}

// decodeLabels spares an answer about edges its lists, which follow the labels and may be megabytes.
func decodeLabels(body []byte, labels any) error {
	if head, _, cut := bytes.Cut(body, []byte(`,"likely_real":`)); cut && json.Unmarshal(append(slices.Clip(head), '}'), labels) == nil {
		return nil
	}
	return json.Unmarshal(body, labels)
}

// opinions gather the stale answers to one request.
type opinions struct {
	// best has the most data, and of equals it is the later.
	best opinion
	// informed counts those that have any.
	informed int
	shared   *staleness
}

// stalenessLasts is how long two whole answers that were both stale show that the cluster is behind, and not one node.
// A second opinion would then only double its load.
const stalenessLasts = 2 * time.Second

// staleness has when a client last had such answers.
type staleness = atomic.Pointer[time.Time]

// add reports whether there has now been a second opinion, or none is needed.
func (all *opinions) add(body []byte) (enough bool) {
	o := newOpinion(body)
	if at := all.shared.Load(); o.whole && all.best.whole {
		all.shared.Store(new(time.Now()))
	} else if o.whole && at != nil && time.Since(*at) < stalenessLasts {
		all.best = o
		return true
	}
	if o.extent >= all.best.extent {
		all.best = o
	}
	if o.extent > 0 {
		all.informed++
	}
	return all.informed == 2
}
