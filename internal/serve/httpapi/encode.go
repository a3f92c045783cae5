package httpapi

import (
	"bytes"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
)

// edgeJSONBytes is what an edge takes with names of a usual length.
const edgeJSONBytes = 250

// encodeEdges gives the bytes that encoding/json would, several times faster. It
// writes the long lists by hand, as they are most of the bytes that a node serves.
func encodeEdges(a *api.EdgesAnswer) []byte {
	rest := *a
	rest.Windows, rest.Edges, rest.PossibleCallers = []api.Window{}, []api.Edge{}, []api.PossibleCaller{}
	// A string can't hold these marks, because its quotes are escaped.
	marshaled := marshal(&rest)
	start, tail, _ := bytes.Cut(marshaled, []byte(`"windows":[`))
	head, tail, _ := bytes.Cut(tail, []byte(`"edges":[`))
	middle, tail, _ := bytes.Cut(tail, []byte(`"possible_callers":[`))

	out := make([]byte, 0, len(marshaled)+1+edgeJSONBytes*len(a.Edges)+edgeJSONBytes/2*len(a.Windows)+edgeJSONBytes/4*len(a.PossibleCallers))
	out = append(append(out, start...), `"windows":[`...)
	var times timeCache
	for i := range a.Windows {
		out = appendWindow(appendComma(out, i), &a.Windows[i], &times)
	}
	out = append(append(out, head...), `"edges":[`...)
	for i := range a.Edges {
		out = appendEdge(appendComma(out, i), &a.Edges[i], &times)
	}
	out = append(append(out, middle...), `"possible_callers":[`...)
	for i, p := range a.PossibleCallers {
		out = appendString(append(appendComma(out, i), `{"caller":`...), p.Caller)
		out = append(appendString(append(out, `,"via":`...), p.Via), '}')
	}
	return append(append(out, tail...), '\n')
}

func appendWindow(out []byte, w *api.Window, times *timeCache) []byte {
	if w.Unwatched || w.Notices == nil || len(w.Notices) > 0 {
		return append(out, marshal(w)...)
	}
	out = times.append(append(out, `{"start":"`...), w.Start)
	out = times.append(append(out, `","end":"`...), w.End)
	out = appendString(append(out, `","state":`...), string(w.State))
	return append(out, `,"notices":[]}`...)
}

func appendEdge(out []byte, e *api.Edge, times *timeCache) []byte {
	out = appendString(append(out, `{"caller":`...), e.Caller)
	out = appendString(append(out, `,"callee":`...), e.Callee)
	out = append(out, `,"via":[`...)
	for i, name := range e.Via {
		out = appendString(appendComma(out, i), name)
	}
	out = strconv.AppendInt(append(out, `],"flows":`...), e.Flows, 10)
	out = strconv.AppendInt(append(out, `,"provisional_flows":`...), e.ProvisionalFlows, 10)
	out = strconv.AppendBool(append(out, `,"provisional":`...), e.Provisional)
	out = strconv.AppendBool(append(out, `,"confirmed":`...), e.Confirmed)
	if e.Likely != "" {
		out = appendString(append(out, `,"likely":`...), string(e.Likely))
	}
	out = strconv.AppendBool(append(out, `,"unresolved":`...), e.Unresolved)
	out = times.append(append(out, `,"first_seen":"`...), e.FirstSeen)
	out = times.append(append(out, `","last_seen":"`...), e.LastSeen)
	out = strconv.AppendInt(append(out, `","failed":`...), e.Failed, 10)
	if e.Latest != nil {
		out = append(append(out, `,"latest":`...), marshal(e.Latest)...)
	}
	return append(out, '}')
}

func appendComma(out []byte, index int) []byte {
	if index == 0 {
		return out
	}
	return append(out, ',')
}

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
	text [len(time.RFC3339Nano)]byte
}

func (c *timeCache) append(out []byte, t time.Time) []byte {
	slot := &c[uint64(t.Unix())/10%uint64(len(c))]
	if slot.size > 0 && slot.at == t { //nolint:staticcheck // The zone is part of the text.
		return append(out, slot.text[:slot.size]...)
	}
	start := len(out)
	out = t.AppendFormat(out, time.RFC3339Nano)
	slot.at, slot.size = t, copy(slot.text[:], out[start:])
	return out
}
