package httpapi

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
)

// The bytes that an answer takes without its lists, and that a row of each takes with names of a usual length.
const (
	answerJSONBytes = 768
	windowJSONBytes = 96
	edgeJSONBytes   = 230
	callerJSONBytes = 64
)

// encodeEdges gives the bytes that encoding/json would, several times faster. It is for the answer
// that a node serves most, and leaves only its rare rows to reflection.
func encodeEdges(a *api.EdgesAnswer) []byte {
	size := answerJSONBytes + warningsBytes(a.Warnings) + edgeJSONBytes*(len(a.Edges)+len(a.LikelyReal)) +
		2*callerJSONBytes*(len(a.Relays)+len(a.QuietCallers)) + callerJSONBytes*len(a.PossibleCallers)*3/2
	for i := range a.Windows {
		size += windowJSONBytes + warningsBytes(a.Windows[i].Notices)
	}
	for i := range a.Edges { // A large answer that outgrew its buffer would be in memory twice.
		size += len(a.Edges[i].Caller) + len(a.Edges[i].Callee) + callerJSONBytes*len(a.Edges[i].Regions)
	}
	var times timeCache
	edge := func(out []byte, e *api.Edge) []byte { return appendEdge(out, e, &times) }
	out := appendCoverage(make([]byte, 0, size), &a.Coverage, &times)
	out = appendInt(out, `,"total":`, a.Total)
	out = appendInt(out, `,"flows":`, a.Flows)
	out = appendLogged(appendInt(out, `,"failed":`, a.Failed), a.Logged)
	out = appendInt(out, `,"unconfirmed":`, a.Unconfirmed)
	if a.TotalLastKnown > 0 {
		out = appendInt(out, `,"total_last_known":`, a.TotalLastKnown)
	}
	out = appendList(out, `,"likely_real":`, a.LikelyReal, edge)
	out = appendInt(out, `,"total_likely_real":`, a.TotalLikelyReal)
	out = appendInt(out, `,"total_likely_ghosts":`, a.TotalLikelyGhosts)
	out = appendInt(out, `,"unattributed_flows":`, a.UnattributedFlows)
	out = appendList(out, `,"edges":`, a.Edges, edge)
	out = appendList(out, `,"relays":`, a.Relays, appendRelay)
	out = appendList(out, `,"possible_callers":`, a.PossibleCallers, appendPossible)
	out = appendInt(out, `,"total_relays":`, a.TotalRelays)
	out = appendInt(out, `,"total_late":`, a.TotalLate)
	out = appendInt(out, `,"total_possible":`, a.TotalPossible)
	out = appendNonzero(appendNonzero(out, `,"total_logged":`, a.TotalLogged), `,"total_unlikely":`, a.TotalUnlikely)
	out = appendList(out, `,"quiet_callers":`, a.QuietCallers, func(out []byte, c *api.QuietCaller) []byte { return appendQuiet(out, c, &times) })
	out = appendInt(out, `,"total_quiet":`, a.TotalQuiet)
	out = appendList(out, `,"failing":`, a.Failing, appendMarshaled)
	out = appendInt(out, `,"total_failing":`, a.TotalFailing)
	out = appendInt(out, `,"total_ongoing":`, a.TotalOngoing)
	out = appendInt(out, `,"total_inconclusive":`, a.TotalInconclusive)
	out = appendInt(out, `,"total_failing_unconfirmed":`, a.TotalFailingUnconfirmed)
	out = strconv.AppendBool(append(out, `,"connections_only":`...), a.ConnectionsOnly)
	if len(a.Unlogged) > 0 {
		out = appendList(out, `,"unlogged":`, a.Unlogged, appendMarshaled)
	}
	out = appendNonzero(out, `,"total_unlogged":`, a.TotalUnlogged)
	if len(a.Unrelayed) > 0 {
		out = appendList(out, `,"unrelayed":`, a.Unrelayed, appendMarshaled)
	}
	if a.TotalUnrelayed != 0 {
		out = appendInt(out, `,"total_unrelayed":`, a.TotalUnrelayed)
	}
	if !a.UnreadySince.IsZero() {
		out = times.append(append(out, `,"unready_since":`...), a.UnreadySince)
	}
	if len(a.Backends) > 0 {
		out = appendList(out, `,"backends":`, a.Backends, appendName)
	}
	out = appendList(out, `,"late":`, a.Late, appendMarshaled)
	if len(a.Suggestions) > 0 {
		out = appendList(out, `,"suggestions":`, a.Suggestions, appendName)
	}
	return append(out, "}\n"...)
}

func appendCoverage(out []byte, c *api.Coverage, times *timeCache) []byte {
	out = times.append(append(out, `{"from":`...), c.From)
	out = times.append(append(out, `,"to":`...), c.To)
	out = times.append(append(out, `,"settled_before":`...), c.SettledBefore)
	out = times.append(append(out, `,"final_before":`...), c.FinalBefore)
	out = times.append(append(out, `,"as_of":`...), c.AsOf)
	out = strconv.AppendBool(append(out, `,"stale":`...), c.Stale)
	out = strconv.AppendBool(append(out, `,"partial":`...), c.Partial)
	out = append(append(out, `,"watched_seconds":`...), marshal(c.WatchedSeconds)...)
	out = appendList(out, `,"warnings":`, c.Warnings, appendWarning)
	out = appendList(out, `,"awaited":`, c.Awaited, func(out []byte, a *api.Awaited) []byte { return append(out, marshal(a)...) })
	// A run of windows has the same notices, which are escaped once.
	var notices []api.Warning
	var escaped []byte
	out = appendList(out, `,"windows":`, c.Windows, func(out []byte, w *api.Window) []byte {
		out = times.append(append(out, `{"start":`...), w.Start)
		out = times.append(append(out, `,"end":`...), w.End)
		out = appendString(append(out, `,"state":`...), string(w.State))
		if w.Unwatched {
			out = append(out, `,"unwatched":true`...)
		}
		if len(notices) > 0 && slices.Equal(w.Notices, notices) {
			return append(append(out, escaped...), '}')
		}
		start := len(out)
		out = appendList(out, `,"notices":`, w.Notices, appendWarning)
		notices, escaped = w.Notices, out[start:]
		return append(out, '}')
	})
	if c.AsDialled {
		out = append(out, `,"as_dialled":true`...)
	}
	if c.Parking != nil {
		out = append(append(out, `,"parking":`...), marshal(c.Parking)...)
	}
	if len(c.Patterns) > 0 {
		out = appendList(out, `,"patterns":`, c.Patterns, appendMarshaled)
	}
	if len(c.Regions) > 0 {
		out = appendList(out, `,"regions":`, c.Regions, appendMarshaled)
	}
	if len(c.Labels) > 0 {
		out = append(append(out, `,"service_labels":`...), marshal(c.Labels)...)
	}
	if len(c.Ranges) > 0 {
		out = append(append(out, `,"ranges":`...), marshal(c.Ranges)...)
	}
	return out
}

func warningsBytes(warnings []api.Warning) (size int) {
	for _, w := range warnings {
		size += callerJSONBytes + len(w.Message)
	}
	return size
}

func appendWarning(out []byte, w *api.Warning) []byte {
	out = appendString(append(out, `{"code":`...), string(w.Code))
	return append(appendString(append(out, `,"message":`...), w.Message), '}')
}

func appendRelay(out []byte, r *api.Relay) []byte {
	out = appendString(append(out, `{"caller":`...), r.Caller)
	out = appendString(append(out, `,"callee":`...), r.Callee)
	out = appendInt(out, `,"flows":`, r.Flows)
	out = strconv.AppendBool(append(out, `,"provisional":`...), r.Provisional)
	out = strconv.AppendBool(append(out, `,"confirmed":`...), r.Confirmed)
	out = appendParked(out, r.ParkedFlows, r.ParkedRequests, r.LastKnown)
	out = appendRequestRate(appendLogged(appendInt(out, `,"failed":`, r.Failed), r.Logged), r.RequestRate)
	return append(appendRegions(out, r.Regions), '}')
}

func appendRegions(out []byte, regions []api.RegionFlows) []byte {
	if len(regions) == 0 {
		return out
	}
	return appendList(out, `,"regions":`, regions, func(out []byte, r *api.RegionFlows) []byte {
		out = appendString(append(out, `{"caller":`...), r.Caller)
		out = appendString(append(out, `,"callee":`...), r.Callee)
		if out = appendInt(out, `,"flows":`, r.Flows); r.Failed != 0 {
			out = appendInt(out, `,"failed":`, r.Failed)
		}
		if r.Requests != 0 {
			out = appendInt(out, `,"requests":`, r.Requests)
		}
		if r.Unconfirmed {
			out = append(out, `,"unconfirmed":true`...)
		}
		return append(out, '}')
	})
}

func appendParked(out []byte, flows, requests int64, lastKnown bool) []byte {
	out = appendNonzero(appendNonzero(out, `,"parked_flows":`, flows), `,"parked_requests":`, requests)
	if lastKnown {
		out = append(out, `,"last_known":true`...)
	}
	return out
}

func appendPossible(out []byte, p *api.PossibleCaller) []byte {
	out = appendString(append(out, `{"caller":`...), p.Caller)
	out = appendString(append(out, `,"via":`...), p.Via)
	out = appendString(append(out, `,"reason":`...), string(p.Reason))
	if p.Callee != "" {
		out = appendString(append(out, `,"callee":`...), p.Callee)
	}
	if !p.LastSeen.IsZero() {
		out = append(p.LastSeen.AppendFormat(append(out, `,"last_seen":"`...), time.RFC3339Nano), '"')
	}
	if p.Failed {
		out = append(out, `,"failed":true`...)
	}
	if p.Logged {
		out = append(out, `,"logged":true`...)
	}
	if p.Unlikely {
		out = append(out, `,"unlikely":true`...)
	}
	return append(out, '}')
}

func appendQuiet(out []byte, c *api.QuietCaller, times *timeCache) []byte {
	out = appendString(append(out, `{"caller":`...), c.Caller)
	if c.Callee != "" {
		out = appendString(append(out, `,"callee":`...), c.Callee)
	}
	out = appendList(out, `,"via":`, c.Via, appendName)
	return append(times.append(append(out, `,"last_seen":`...), c.LastSeen), '}')
}

func appendEdge(out []byte, e *api.Edge, times *timeCache) []byte {
	out = appendString(append(out, `{"caller":`...), e.Caller)
	out = appendString(append(out, `,"callee":`...), e.Callee)
	out = appendList(out, `,"via":`, e.Via, appendName)
	out = appendInt(out, `,"flows":`, e.Flows)
	out = appendInt(out, `,"provisional_flows":`, e.ProvisionalFlows)
	out = strconv.AppendBool(append(out, `,"provisional":`...), e.Provisional)
	out = strconv.AppendBool(append(out, `,"confirmed":`...), e.Confirmed)
	out = appendParked(out, e.ParkedFlows, e.ParkedRequests, e.LastKnown)
	if e.Likely != "" {
		out = appendString(append(out, `,"likely":`...), string(e.Likely))
	}
	out = strconv.AppendBool(append(out, `,"unresolved":`...), e.Unresolved)
	out = times.append(append(out, `,"first_seen":`...), e.FirstSeen)
	out = times.append(append(out, `,"last_seen":`...), e.LastSeen)
	out = appendLogged(appendInt(out, `,"failed":`, e.Failed), e.Logged)
	out = appendRequestRate(appendNonzero(out, `,"no_backend":`, e.NoBackend), e.RequestRate)
	if !e.UnrelayedSince.IsZero() {
		out = times.append(append(out, `,"unrelayed_since":`...), e.UnrelayedSince)
	}
	if e.UnrelayedBy != "" {
		out = appendString(append(out, `,"unrelayed_by":`...), e.UnrelayedBy)
	}
	if e.Latest != nil {
		out = append(append(out, `,"latest":`...), marshal(e.Latest)...)
	}
	if e.LatestRequests != nil {
		out = append(append(out, `,"latest_requests":`...), marshal(e.LatestRequests)...)
	}
	return append(appendRegions(out, e.Regions), '}')
}

func appendList[Row any](out []byte, key string, rows []Row, appendRow func([]byte, *Row) []byte) []byte {
	if out = append(out, key...); rows == nil {
		return append(out, "null"...)
	}
	out = append(out, '[')
	for i := range rows {
		if i > 0 {
			out = append(out, ',')
		}
		out = appendRow(out, &rows[i])
	}
	return append(out, ']')
}

func appendMarshaled[Row any](out []byte, row *Row) []byte { return append(out, marshal(row)...) }

func appendInt[N int | int64](out []byte, key string, n N) []byte {
	return strconv.AppendInt(append(out, key...), int64(n), 10)
}

func appendNonzero[N int | int64](out []byte, key string, n N) []byte {
	if n == 0 {
		return out
	}
	return appendInt(out, key, n)
}

func appendLogged(out []byte, l api.Logged) []byte {
	return appendNonzero(appendNonzero(out, `,"requests":`, l.Requests), `,"errors":`, l.Errors)
}

func appendRequestRate(out []byte, rate float64) []byte {
	if rate == 0 {
		return out
	}
	return append(append(out, `,"request_rate":`...), marshal(rate)...)
}

func appendName(out []byte, name *string) []byte { return appendString(out, *name) }

func appendString(out []byte, s string) []byte {
	for i := range len(s) {
		if !plainBytes[s[i]] {
			return append(out, marshal(s)...)
		}
	}
	return append(append(append(out, '"'), s...), '"')
}

// plainBytes are those that encoding/json never escapes.
var plainBytes = func() (plain [256]bool) {
	for c := byte(' '); c <= '~'; c++ {
		plain[c] = bytes.IndexByte([]byte(`"\<>&`), c) < 0
	}
	return plain
}()

// A timeCache formats each of an answer's few window boundaries once.
type timeCache [64]struct {
	at   time.Time
	size int
	text [len(time.RFC3339Nano) + 2]byte
}

func (c *timeCache) append(out []byte, t time.Time) []byte {
	slot := &c[uint64(t.Unix())/10%uint64(len(c))]
	if slot.size > 0 && slot.at == t { //nolint:staticcheck // The zone is part of the text.
		return append(out, slot.text[:slot.size]...)
	}
	start := len(out)
	out = append(t.AppendFormat(append(out, '"'), time.RFC3339Nano), '"')
	slot.at, slot.size = t, copy(slot.text[:], out[start:])
	return out
}
