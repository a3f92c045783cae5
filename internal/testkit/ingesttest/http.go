package ingesttest

import (
	"encoding/json"
	"io"
	"net/http"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func (c *Cluster) handler(node int) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/routing", func(w http.ResponseWriter, _ *http.Request) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.state.Routings++
		_ = json.NewEncoder(w).Encode(api.Routing{Slots: make([]uint16, wire.Slots), Leaders: []string{c.Nodes[c.leader]}, Nodes: c.Nodes, ClusterID: c.idLocked(), ClusterVersion: c.version})
	})
	mux.HandleFunc("GET "+api.ImportsPath, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(c.Imports())
	})
	mux.HandleFunc("POST "+api.ImportsPath, c.postImport)
	mux.HandleFunc("GET /v1/whois/history", func(w http.ResponseWriter, _ *http.Request) {
		answer(w, wire.Reply{Err: c.HistoryRefusal}, true, c.History)
	})
	mux.HandleFunc("GET "+wire.StreamPath, func(w http.ResponseWriter, _ *http.Request) { c.serveStream(w, node) })
	mux.HandleFunc("POST /v1/flows", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Header.Get("Content-Type") != wire.ContentType {
			var req api.FlowRequest
			must(json.Unmarshal(body, &req))
			body = new(wire.Encoder).AppendRequest(nil, &req)
		}
		reply, ok := c.take(flowAttempt(node, body))
		answer(w, reply, ok, api.FlowResponse{Status: reply.Status})
	})
	mux.HandleFunc("POST /v1/leases", func(w http.ResponseWriter, r *http.Request) {
		var req api.LeaseRequest
		must(json.NewDecoder(r.Body).Decode(&req))
		a := Attempt{Node: node, Kind: api.LeaseSource, Header: wire.Header{Source: req.Source, Run: req.Run, Last: req.Last}, Events: req.Events, EventsOnly: req.EventsOnly}
		if !req.CompleteBefore.IsZero() {
			a.CompleteBefore = req.CompleteBefore.UnixNano()
		}
		reply, ok := c.take(a)
		c.mu.Lock()
		verdicts := api.LeaseResponse{ClusterID: c.idLocked()}
		c.mu.Unlock()
		for i := 0; reply.Status == api.Late && i < len(req.Events); i++ {
			verdicts.TooLate = append(verdicts.TooLate, api.TooLate{Index: i, EffectiveFrom: req.Clock})
		}
		answer(w, reply, ok, verdicts)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		meant := r.Header.Get(api.ClusterHeader)
		if meant != "" && meant != c.id() {
			w.WriteHeader(http.StatusMisdirectedRequest)
			return
		}
		w.Header().Set(api.ClusterHeader, meant)
		mux.ServeHTTP(w, r)
	})
}

// must drops the connection of a request that was cut off or makes no sense.
func must(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

func flowAttempt(node int, data []byte) Attempt {
	batch, err := wire.Parse(data)
	must(err)
	return Attempt{Node: node, Kind: api.FlowSource, Header: batch.Header(), Flows: batch.AppendFlows(nil), Log: batch.Requests, Requests: batch.AppendRequests(nil)}
}

func answer(w http.ResponseWriter, reply wire.Reply, ok bool, body any) {
	if !ok {
		panic(http.ErrAbortHandler)
	}
	if reply.Forwarded {
		w.Header().Set("Leasemap-Forwarded", "true")
	}
	if reply.Err != nil {
		w.WriteHeader(reply.Err.Code.Status())
		body = api.ErrorResponse{Error: reply.Err}
	}
	_ = json.NewEncoder(w).Encode(body)
}

func (c *Cluster) serveStream(w http.ResponseWriter, node int) {
	id := c.id()
	conn, buffered, err := http.NewResponseController(w).Hijack()
	must(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+wire.CreditProtocol+"\r\n"+
		api.ClusterHeader+": "+w.Header().Get(api.ClusterHeader)+"\r\n\r\n")
	var notice wire.Notice // It gives all the credit that is asked for.
	for batches := uint64(0); err == nil; {
		var frame []byte
		if frame, err = wire.ReadFrame(buffered, nil, wire.MaxBatchBytes+1); err != nil || c.id() != id {
			return
		}
		m, malformed := wire.ParseMessage(frame)
		must(malformed)
		if m.IsAsk {
			notice = wire.Notice{Total: m.Ask.Total}
		} else {
			reply, ok := c.take(flowAttempt(node, m.Batch))
			if batches++; !ok {
				return
			}
			notice.Batch, notice.Reply = batches, reply
		}
		_, err = conn.Write(notice.AppendFrame(nil))
	}
}
