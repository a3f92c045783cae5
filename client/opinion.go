package client

import (
	"encoding/json"
	"time"

	"github.com/leasemap/leasemap/api"
)

// An opinion is a node's stale answer. The zero value is none.
type opinion struct {
	body []byte
	// extent grows with the share of the data that it has. It is 0 if the node has read none, as when it is starting.
	extent int
}

func newOpinion(body []byte) opinion {
	var labels struct {
		AsOf    time.Time `json:"as_of"`
		Partial bool
		Regions []api.RegionCoverage
	}
	_ = json.Unmarshal(body, &labels) // Not every answer has them.
	if labels.Regions == nil {
		labels.Regions = []api.RegionCoverage{{Reached: !labels.Partial || labels.AsOf.Unix() != 0, Partial: labels.Partial}}
	}
	o := opinion{body: body}
	for _, r := range labels.Regions {
		if r.Reached && r.Partial {
			o.extent++
		} else if r.Reached {
			o.extent += 2
		}
	}
	return o
}

// opinions gather the stale answers to one request.
type opinions struct {
	// best has the most data, and of equals it is the later.
	best opinion
	// informed counts those that have any.
	informed int
}

// add reports whether there has now been a second opinion.
func (all *opinions) add(body []byte) (enough bool) {
	o := newOpinion(body)
	if o.extent >= all.best.extent {
		all.best = o
	}
	if o.extent > 0 {
		all.informed++
	}
	return all.informed == 2
}
