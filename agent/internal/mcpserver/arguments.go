package mcpserver

import (
	"errors"
	"fmt"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/ask"
)

// These keep an answer short enough for a model to read. Each table says how many rows it leaves out.
const (
	usualRows = 10
	mostRows  = 200
)

// A view is a range, and how much of it to list.
type view struct {
	Since string `json:"since,omitempty" jsonschema:"the length of the range, such as 90s, 24h or 7d; 5m unless the tool says otherwise"`
	To    string `json:"to,omitempty" jsonschema:"the end of the range, in RFC 3339 or as a time ago such as 10m; now by default"`
	Limit *int   `json:"limit,omitempty" jsonschema:"the most rows in each table; 10 by default, and 0 for as many as are allowed, which is 200"`
}

func (v view) query() (q client.Query, err error) {
	switch {
	case v.Limit == nil:
		q.Limit = usualRows
	case *v.Limit < 0 || *v.Limit > mostRows:
		return q, fmt.Errorf("limit must be from 0 to %d", mostRows)
	case *v.Limit == 0:
		q.Limit = mostRows
	default:
		q.Limit = *v.Limit
	}
	if v.Since != "" {
		if q.Since, err = ask.ParseLength(v.Since); err != nil {
			return q, fmt.Errorf("since: %w", err)
		}
	}
	if v.To != "" {
		if q.To, err = ask.ParseMoment(v.To); err != nil {
			return q, fmt.Errorf("to: %w", err)
		}
	}
	return q, nil
}

// A serviceView is a view of one service, or of a pattern's.
type serviceView struct {
	view
	Service string `json:"service" jsonschema:"a service's name, in which * stands for anything"`
	Match   string `json:"match,omitempty" jsonschema:"only the rows with a name that has this text"`
}

func (v serviceView) query() (client.Query, error) {
	if v.Service == "" { // The API would read that as every service.
		return client.Query{}, errors.New("service can't be empty")
	}
	q, err := v.view.query()
	q.Match = v.Match
	return q, err
}

type callersArgs struct {
	serviceView
	Callees bool `json:"callees,omitempty" jsonschema:"list what the service calls, in place of its callers"`
}

type blastArgs struct {
	serviceView
	Depth   int      `json:"depth,omitempty" jsonschema:"the most calls in a path; 3 by default, and 8 at most"`
	Through []string `json:"through,omitempty" jsonschema:"the ranges or nodes that paths go on through"`
	Ghosts  bool     `json:"ghosts,omitempty" jsonschema:"list only the services that a likely ghost leads to"`
}

// ends narrow a view of the whole fleet.
type ends struct {
	view
	Service string `json:"service,omitempty" jsonschema:"only calls to this service, in whose name * stands for anything"`
	Caller  string `json:"caller,omitempty" jsonschema:"only calls from this service"`
}

type outagesArgs struct {
	ends
	ID string `json:"id,omitempty" jsonschema:"only this outage, whenever it was"`
}

type changesArgs struct {
	ends
	Match string `json:"match,omitempty" jsonschema:"only the rows with a name that has this text"`
}

type whoisArgs struct {
	Address string `json:"address" jsonschema:"an IP address; a port after it is ignored"`
	At      string `json:"at,omitempty" jsonschema:"the instant, in RFC 3339 or as a time ago such as 10m; now by default"`
	Network string `json:"network,omitempty" jsonschema:"the address's network; by default each one that has leased it"`
}

func (a whoisArgs) query() (q client.Query, err error) {
	if a.At != "" {
		if q.To, err = ask.ParseMoment(a.At); err != nil {
			return q, fmt.Errorf("at: %w", err)
		}
	}
	return q, nil
}
