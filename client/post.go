package client

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	flowsPath = "/v1/flows"
	// forwardedHeader is set on an answer by a node that does not lead the source's log.
	forwardedHeader = "Leasemap-Forwarded"
)

// An httpLink posts each batch, over connections that no other link uses.
type httpLink struct {
	client *Client
	http   *http.Client
	// While narrow is set, only the holder of turn sends a large body. A node refuses bodies that share too little.
	narrow atomic.Bool
	turn   chan struct{}
}

// A node's head start for a body covers less than largeBodyBytes on any link. As JSON, a batch of largeBatchBytes may take that.
const largeBodyBytes, largeBatchBytes = 64 << 10, 2 << 10

func newHTTPLink(c *Client) *httpLink {
	transport := c.newHTTPTransport(wire.MaxInFlight)
	transport.MaxIdleConns = wire.MaxInFlight
	return &httpLink{client: c, http: c.newHTTPClient(transport), turn: make(chan struct{}, 1)}
}

func (l *httpLink) exchange(ctx context.Context, t try) (wire.Reply, error) {
	if t.Bytes > largeBatchBytes && l.narrow.Load() {
		select {
		case l.turn <- struct{}{}:
			defer func() { <-l.turn }()
		case <-ctx.Done():
			return wire.Reply{}, unsent{context.Cause(ctx)}
		}
	}
	batch := t.batch()
	if batch == nil {
		return wire.Reply{}, errNoBatch
	}
	r, err := l.request(batch)
	if err != nil {
		return wire.Reply{}, api.Errorf(api.CodeInvalid, "%v", err)
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, t.timeoutFor(batch))
	defer cancel()
	body, header, err := l.client.roundTrip(ctx, l.http, t.node, r)
	if slow := time.Since(began) >= minPatience; len(r.body) > largeBodyBytes && slow == (err != nil) {
		l.narrow.Store(slow) // By a slow failure, and until a quick success.
	}
	var answer api.FlowResponse
	if err == nil {
		err = decodeAnswer(body, &answer)
	}
	reply := wire.Reply{Status: answer.Status, Forwarded: header.Get(forwardedHeader) != ""}
	if !answer.ClosedBefore.IsZero() {
		reply.ClosedBefore = answer.ClosedBefore.UnixNano()
	}
	return reply, err
}

func (l *httpLink) request(batch []byte) (request, error) {
	if l.client.transport == HTTP {
		// net/http may read the body after a timeout, while the batch is being restamped.
		return request{http.MethodPost, flowsPath, wire.ContentType, slices.Clone(batch)}, nil
	}
	parsed, err := wire.Parse(batch)
	if err != nil {
		return request{}, err
	}
	if refusal := new(wire.Columns).Check(&parsed); refusal != nil {
		return request{}, refusal
	}
	h := parsed.Header()
	scope, _ := h.Scope.API() // It has passed the check.
	req := api.FlowRequest{
		Source: h.Source, Run: h.Run, Seq: h.Seq, Last: h.Last, ClockSlow: h.ClockSlow, Lost: h.Lost,
		WatchingSince: optionalTime(h.WatchingSince), Blind: h.Blind, Scope: scope,
		CompleteBefore: optionalTime(h.CompleteBefore), Clock: optionalTime(h.Clock), Flows: apiFlows(batch), Requests: apiRequests(batch),
	}
	return jsonRequest(flowsPath, req)
}

func (l *httpLink) standbyNode() string { return "" }
func (l *httpLink) justLost() string    { return "" }

func (l *httpLink) prepare(string) bool { return true }

func (l *httpLink) close() { l.http.CloseIdleConnections() }

// apiFlows returns the flows of a batch, or none if it is malformed.
func apiFlows(batch []byte) []api.Flow {
	flows := []api.Flow{}
	if parsed, err := wire.Parse(batch); err == nil {
		for _, f := range parsed.AppendFlows(nil) {
			flows = append(flows, f.API())
		}
	}
	return flows
}

// apiRequests is apiFlows for a batch of requests.
func apiRequests(batch []byte) (requests []api.Request) {
	if parsed, err := wire.Parse(batch); err == nil && parsed.Requests {
		requests = make([]api.Request, 0, parsed.Flows)
		for _, r := range parsed.AppendRequests(nil) {
			requests = append(requests, r.API())
		}
	}
	return requests
}

func optionalTime(nanos int64) time.Time {
	if nanos == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanos).UTC()
}
