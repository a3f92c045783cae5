package httpapi

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// forwardedHeader tells the Go client that its routing is out of date.
const forwardedHeader = "Leasemap-Forwarded"

var verdicts = map[api.Verdict]reply{
	api.Saved:     answer(api.FlowResponse{Status: api.Saved}),
	api.Duplicate: answer(api.FlowResponse{Status: api.Duplicate}),
}

var transcoders = sync.Pool{New: func() any { return new(flowTranscoder) }}

func (s *server) postFlows(w http.ResponseWriter, r *http.Request, b *body) reply {
	batch, isJSON := b.data, !strings.HasPrefix(r.Header.Get("Content-Type"), wire.ContentType)
	if isJSON {
		var refusal *api.Error
		t := transcoders.Get().(*flowTranscoder)
		batch, refusal = t.appendBatch(b.data[:0], b.data)
		transcoders.Put(t)
		if refusal != nil {
			return refuse(refusal)
		}
	}
	h, err := wire.Parse(batch)
	if err == nil && h.Clock > 0 {
		h.Clock = max(h.Clock, b.arrived(time.Unix(0, h.Clock)).UnixNano())
		wire.Restamp(batch, h.CompleteBefore, h.Clock)
	}
	var former []byte
	if err == nil && isJSON && h.Uncounted > 0 && !h.Requests {
		former = wire.AsRelease051(h.Header(), h.AppendFlows(nil))
	}
	fate, refusal := await(r.Context(), func(done func(wire.Reply, *api.Error)) {
		s.Node.Ingest(batch, func(fate wire.Reply) { done(fate, fate.Err) })
		b.release() // The node has its own copy, under its own bounds.
	})
	if former != nil && refusal != nil && refusal.Code == api.CodeConflict { // Its name is taken, so this can only show that it is a repeat.
		fate, refusal = await(r.Context(), func(done func(wire.Reply, *api.Error)) {
			s.Node.Ingest(former, func(fate wire.Reply) { done(fate, fate.Err) })
		})
	}
	if fate.Forwarded {
		w.Header().Set(forwardedHeader, "true")
	}
	if refusal != nil {
		return refuse(refusal)
	}
	if fate.Status == api.Late {
		late := api.FlowResponse{Status: api.Late, ClosedBefore: time.Unix(0, fate.ClosedBefore).UTC()}
		return reply{status: http.StatusAccepted, body: encode(late)}
	}
	return verdicts[fate.Status]
}

func (s *server) postLeases(_ http.ResponseWriter, r *http.Request, b *body) reply {
	request, refusal := decodeLeases(b.data)
	if refusal == control.ErrOutdated && request.Check() == nil {
		s.Node.RefuseOutdated(request)
	}
	if refusal != nil {
		return refuse(refusal)
	}
	if !request.Clock.IsZero() {
		request.Clock = b.arrived(request.Clock)
	}
	response, refusal := await(r.Context(), func(done func(api.LeaseResponse, *api.Error)) { s.Node.SubmitLeases(*request, done) })
	if response.TooLate == nil {
		response.TooLate = []api.TooLate{}
	}
	return outcome(response, refusal)
}
