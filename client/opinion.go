package client

import (
	"encoding/json"
	"time"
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
	}
	_ = json.Unmarshal(body, &labels) // Not every answer has them.
	switch {
	case !labels.Partial:
		return opinion{body, 2}
	case labels.AsOf.Unix() != 0:
		return opinion{body, 1}
	}
	return opinion{body, 0}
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
