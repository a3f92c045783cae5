package records

import (
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// A hubbleLoss is a node's report of events that it dropped. Only newer releases give First and Last.
type hubbleLoss struct {
	Source string         `json:"source"`
	Count  jsontext.Value `json:"num_events_lost"`
	First  jsontext.Value `json:"first"`
	Last   jsontext.Value `json:"last"`
}

// A hubbleStatus is Relay's report on its connections to some nodes.
type hubbleStatus struct {
	State string   `json:"state_change"`
	Nodes []string `json:"node_names"`
}

func (p *parser) addLoss(loss *hubbleLoss, node string) {
	events, _ := strconv.ParseUint(unquote(string(loss.Count)), 10, 32)
	events = max(events, 1)
	p.hubble.lost += events
	switch first, last := p.optionalTime(loss.First), p.optionalTime(loss.Last); {
	case loss.Source == "HUBBLE_RING_BUFFER":
		p.hubble.coverage.node(node).overwritten += events
	case first > 0 && first <= last:
		p.hubble.coverage.lose([2]int64{first / reportEvery, last / reportEvery}, events)
	default:
		p.hubble.coverage.undated += events
	}
}

func (p *parser) addStatus(status *hubbleStatus, at jsontext.Value) {
	if status.State == "NODE_CONNECTED" {
		p.hubble.skipped[notTraffic]++
		return
	}
	for _, node := range status.Nodes {
		p.hubble.coverage.node(node).down[p.optionalTime(at)] = true
	}
}

// optionalTime returns Unix nanoseconds, or 0 for what is no time.
func (p *parser) optionalTime(value jsontext.Value) int64 {
	at, err := p.recordTime(cell(unquote(string(value))))
	if err != nil {
		return 0
	}
	return at.UnixNano()
}
