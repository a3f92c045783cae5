package wire

import (
	"cmp"
	"slices"
)

// A Request is a line of an access log: the client Src called a backend through the
// middlebox Dst, and the call ended at Time. A batch of requests has no other records.
//
// The format has a place for requests, but nodes refuse them, since nothing counts them yet.
type Request struct {
	Time             int64
	Src, Dst         Addr
	SrcPort, DstPort uint16
	// Backend is that of the last attempt. It is zero if the middlebox chose none.
	Backend     Addr
	BackendPort uint16
	// Status is the HTTP status, or 0 if there was no reply.
	Status uint16
	// Upstream is equal for the lines that name the same group of backends, and 0 if the log names none.
	Upstream uint32
	// The request began Duration before Time. Both times may be off by up to Precision. All are in nanoseconds.
	Duration, Precision int64
}

// The columns that follow a flow's in a batch of requests.
const (
	backendWords = iota
	backendPort  = iota + 3
	status
	upstream
	durationLow
	durationHigh
	precisionLow
	precisionHigh
	requestColumns
)

func (r *Request) details() [requestColumns]uint32 {
	return [...]uint32{
		r.Backend[0], r.Backend[1], r.Backend[2], r.Backend[3], uint32(r.BackendPort), uint32(r.Status), r.Upstream,
		uint32(r.Duration), uint32(r.Duration >> 32), uint32(r.Precision), uint32(r.Precision >> 32),
	}
}

// AppendLog appends a batch of requests to dst. They may be in any order, and are left so.
func (e *Encoder) AppendLog(dst []byte, h Header, requests []Request) []byte {
	requests = slices.SortedStableFunc(slices.Values(requests), func(a, b Request) int { return cmp.Compare(a.Time, b.Time) })
	var flows []Flow
	var details [requestColumns][]uint32
	for _, r := range requests {
		flows = append(flows, Flow{Time: r.Time, Src: r.Src, Dst: r.Dst, SrcPort: r.SrcPort, DstPort: r.DstPort})
		for i, value := range r.details() {
			details[i] = append(details[i], value)
		}
	}
	start := len(dst)
	if dst = e.append(dst, h, flows); len(flows) > 0 {
		dst[start+1] |= requestsFlag
		for _, values := range details {
			dst = e.writer.append(dst, values)
		}
	}
	dst[start] = leastVersion(dst[start+1])
	return dst
}

// AppendRequests appends the batch's requests in the order that they ended. It appends
// none if the batch is malformed, or is not one of requests.
func (b *Batch) AppendRequests(dst []Request) []Request {
	var c Columns
	if !b.Requests || c.Open(b) != nil {
		return dst
	}
	var d [requestColumns][]uint32
	for i := range d {
		c.unpack(&d[i], columnCount+i)
	}
	for i, f := range c.AppendFlows(nil) {
		dst = append(dst, Request{
			Time: f.Time, Src: f.Src, Dst: f.Dst, SrcPort: f.SrcPort, DstPort: f.DstPort,
			Backend:     Addr{d[backendWords][i], d[backendWords+1][i], d[backendWords+2][i], d[backendWords+3][i]},
			BackendPort: uint16(d[backendPort][i]), Status: uint16(d[status][i]), Upstream: d[upstream][i],
			Duration:  int64(d[durationHigh][i])<<32 | int64(d[durationLow][i]),
			Precision: int64(d[precisionHigh][i])<<32 | int64(d[precisionLow][i]),
		})
	}
	return dst
}
