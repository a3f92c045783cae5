package wire

import (
	"cmp"
	"errors"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
)

// A Request is an api.Request without pointers. A batch of requests has no other records.
type Request struct {
	Time             int64
	Src, Dst         Addr
	SrcPort, DstPort uint16
	// Backend is zero if the middlebox chose none.
	Backend     Addr
	BackendPort uint16
	Status      uint16
	// Upstream is from UpstreamID.
	Upstream             uint32
	Sidecar              bool
	Interrupted, Stalled bool
	SilentSeconds        uint32
	// Duration and Precision are in nanoseconds, as Time is.
	Duration, Precision int64
}

// UnixNano returns when the request ended.
func (r Request) UnixNano() int64 { return r.Time }

// IsError reports whether a status is that of an error.
func IsError(status uint16) bool { return status == 0 || status >= 500 }

// UpstreamID returns the number that stands for an upstream's name. That of no name is 0.
func UpstreamID(name []byte) uint32 {
	if len(name) == 0 {
		return 0
	}
	if name[0]-'1' < 9 {
		if n, err := strconv.ParseUint(string(name), 10, 32); err == nil {
			return uint32(n)
		}
	}
	return max(1, uint32(xxhash.Sum64(name)))
}

// RequestFrom converts r, which must have passed its Check.
func RequestFrom(r api.Request) Request {
	converted := Request{
		Time: r.Time.UnixNano(), Src: AddrFrom(r.Src.Addr()), Dst: AddrFrom(r.Dst.Addr()), SrcPort: r.Src.Port(), DstPort: r.Dst.Port(),
		Status: r.Status, Upstream: UpstreamID([]byte(r.Upstream)), Sidecar: r.Sidecar,
		Interrupted: r.Interrupted, Stalled: r.Stalled, SilentSeconds: r.SilentSeconds,
		Duration: int64(math.Round(r.Seconds * 1e9)), Precision: int64(math.Round(r.PrecisionSeconds * 1e9)),
	}
	if r.Backend.IsValid() {
		converted.Backend, converted.BackendPort = AddrFrom(r.Backend.Addr()), r.Backend.Port()
	}
	return converted
}

// API converts r. Its upstream's name is the number.
func (r Request) API() api.Request {
	converted := api.Request{
		Time: timeFrom(r.Time), Src: netip.AddrPortFrom(r.Src.Netip(), r.SrcPort), Dst: netip.AddrPortFrom(r.Dst.Netip(), r.DstPort),
		Status: r.Status, Sidecar: r.Sidecar,
		Interrupted: r.Interrupted, Stalled: r.Stalled, SilentSeconds: r.SilentSeconds,
		Seconds: time.Duration(r.Duration).Seconds(), PrecisionSeconds: time.Duration(r.Precision).Seconds(),
	}
	if r.Backend != (Addr{}) {
		converted.Backend = netip.AddrPortFrom(r.Backend.Netip(), r.BackendPort)
	}
	if r.Upstream != 0 {
		converted.Upstream = strconv.FormatUint(uint64(r.Upstream), 10)
	}
	return converted
}

func (r Request) needsVersion4() bool {
	return r.Interrupted || r.Stalled || r.SilentSeconds != 0 || r.Src == Addr{}
}

var localhost = Addr4(127<<24 | 1)

// InVersion3 changes some requests to what release 0.6.0 would have sent, which a cluster takes before it has version 9.
func InVersion3(requests []Request) []Request {
	requests = slices.DeleteFunc(requests, func(r Request) bool { return r.Stalled })
	for i := range requests {
		r := &requests[i]
		r.Src, r.Interrupted, r.SilentSeconds = cmp.Or(r.Src, localhost), false, 0
	}
	return requests
}

// The columns that follow a flow's in a batch of requests.
const (
	backendWords = iota
	backendPort  = iota + 3
	status       // With the bits below.
	upstream
	durationLow
	durationHigh
	precisionLow
	precisionHigh
	silentSeconds
	requestColumns

	sidecarBit, interruptedBit, stalledBit = 1 << 10, 1 << 11, 1 << 12
)

// AppendLog appends a batch of requests to dst. They may be in any order, and are left so.
// With none, it still says that its source follows an access log.
func (e *Encoder) AppendLog(dst []byte, h Header, requests []Request) []byte {
	order := resize(e.order, len(requests))
	for i := range order {
		order[i] = timed{requests[i].Time, i}
	}
	slices.SortFunc(order, func(a, b timed) int { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.place, b.place)) })
	e.order, e.sorted = order, resize(e.sorted, len(requests))
	d := &e.details
	for i := range d {
		d[i] = resize(d[i], len(requests))
	}
	for i, at := range order {
		r := &requests[at.place]
		e.sorted[i] = Flow{Time: r.Time, Src: r.Src, Dst: r.Dst, SrcPort: r.SrcPort, DstPort: r.DstPort}
		d[backendWords][i], d[backendWords+1][i], d[backendWords+2][i], d[backendWords+3][i] = r.Backend[0], r.Backend[1], r.Backend[2], r.Backend[3]
		d[backendPort][i], d[upstream][i], d[silentSeconds][i] = uint32(r.BackendPort), r.Upstream, r.SilentSeconds
		d[status][i] = uint32(r.Status) | markIf(r.Sidecar, sidecarBit) |
			markIf(r.Interrupted, interruptedBit) | markIf(r.Stalled, stalledBit)
		d[durationLow][i], d[durationHigh][i] = uint32(r.Duration), uint32(r.Duration>>32)
		d[precisionLow][i], d[precisionHigh][i] = uint32(r.Precision), uint32(r.Precision>>32)
	}
	start := len(dst)
	dst = e.append(dst, h, e.sorted)
	dst[start+1] |= requestsFlag
	stored := d[:]
	if dst[start] = version; !slices.ContainsFunc(requests, Request.needsVersion4) {
		dst[start], stored = leastVersion(dst[start+1]), d[:silentSeconds]
	}
	for i := 0; i < len(stored) && len(requests) > 0; i++ {
		dst = e.writer.append(dst, stored[i])
	}
	return dst
}

// timed is a record's time, and its place among those that are being sorted.
type timed struct {
	time  int64
	place int
}

// AppendRequests appends the batch's requests in the order that they ended. It appends
// none if the batch is malformed, or is not one of requests.
func (b *Batch) AppendRequests(dst []Request) []Request {
	var c Columns
	if !b.Requests || c.Open(b) != nil {
		return dst
	}
	return c.AppendRequests(dst)
}

// AppendRequests appends the requests, with all their fields. The batch must be one of requests.
func (c *Columns) AppendRequests(dst []Request) []Request {
	times, srcs, dsts, srcPorts, dstPorts, d := c.Times(), c.Srcs(), c.Dsts(), c.SrcPorts(), c.DstPorts(), c.Details()
	for i, t := range times {
		dst = append(dst, Request{
			Time: t, Src: srcs[i], Dst: dsts[i], SrcPort: uint16(srcPorts[i]), DstPort: uint16(dstPorts[i]),
			Backend: d.Backends[i], BackendPort: uint16(d.BackendPorts[i]), Status: d.Status(i), Upstream: d.Upstreams[i], Sidecar: d.Sidecar(i),
			Duration: d.Duration(i), Precision: d.Precision(i),
			Interrupted: d.Interrupted(i), Stalled: d.Stalled(i), SilentSeconds: d.SilentSeconds(i),
		})
	}
	return dst
}

// Details has what each of some requests has besides the fields of a flow.
type Details struct {
	Backends                []Addr
	BackendPorts, Upstreams []uint32
	columns                 [requestColumns][]uint32
}

// Status returns that of the i'th request.
func (d *Details) Status(i int) uint16 { return uint16(d.columns[status][i] % sidecarBit) }

// Sidecar reports whether a sidecar logged the i'th request.
func (d *Details) Sidecar(i int) bool { return d.columns[status][i]&sidecarBit != 0 }

// Interrupted reports whether the i'th request is marked so.
func (d *Details) Interrupted(i int) bool { return d.columns[status][i]&interruptedBit != 0 }

// Stalled reports whether the i'th record is of a connection.
func (d *Details) Stalled(i int) bool { return d.columns[status][i]&stalledBit != 0 }

// SilentSeconds returns those of the i'th request.
func (d *Details) SilentSeconds(i int) uint32 { return d.columns[silentSeconds][i] }

// Duration returns that of the i'th request.
func (d *Details) Duration(i int) int64 {
	return int64(d.columns[durationHigh][i])<<32 | int64(d.columns[durationLow][i])
}

// Precision returns that of the i'th request.
func (d *Details) Precision(i int) int64 {
	return int64(d.columns[precisionHigh][i])<<32 | int64(d.columns[precisionLow][i])
}

// Details decodes those of a batch of requests. They last until the next Open.
func (c *Columns) Details() *Details {
	d := &c.details
	d.Backends = c.addresses(&c.backends, columnCount+backendWords)
	for i := backendPort; i < requestColumns; i++ {
		d.columns[i] = c.unpack(&c.detailWords[i], columnCount+i)
	}
	d.BackendPorts, d.Upstreams = d.columns[backendPort], d.columns[upstream]
	return d
}

// LongestSpan bounds the sum of each request's duration, precision and silence, to within 9 s. The batch must have some.
func (b *Batch) LongestSpan() time.Duration {
	var c Columns
	if c.Open(b) != nil {
		return 0
	}
	bound := func(low, high int) time.Duration { return time.Duration(c.most(high))<<32 | time.Duration(c.most(low)) }
	return bound(durationLow, durationHigh) + bound(precisionLow, precisionHigh) + time.Duration(c.most(silentSeconds))*time.Second
}

// most returns the greatest value in one of the requestColumns.
func (c *Columns) most(column int) uint32 {
	if col := &c.columns[columnCount+column]; col.constant() {
		return col.base
	}
	return slices.Max(c.decode(&c.words, columnCount+column))
}

// checkRequests keeps every span of time from overflowing, and the other bits of a status free for later releases.
func (c *Columns) checkRequests(version4 bool) error {
	if c.flows == 0 {
		return nil
	}
	const maxHigh = api.MaxRequestSeconds * 1_000_000_000 >> 32
	switch {
	case c.Marked():
		return errors.New("a request has a mark")
	case c.most(status) >= 2*stalledBit, !version4 && c.most(status) >= interruptedBit:
		return errors.New("a request's status has unknown bits")
	case max(c.most(durationHigh), c.most(precisionHigh)) > maxHigh:
		return errors.New("a request's duration or precision is negative, or decades long")
	}
	return nil
}
