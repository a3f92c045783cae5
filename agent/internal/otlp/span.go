package otlp

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A field is a fact about a call that several releases of the semantic conventions have named differently.
type field uint8

const (
	localAddress field = iota
	peerAddress
	peerPort
	serverAddress
	serverPort
	fullURL
	httpStatus
	errorType
	rpcSystem
	rpcStatus
	dbSystem
	dbStatus
	fields
)

// fieldOf returns the one that an attribute gives. No name of a service or a pod is among them: only leases give owners.
func fieldOf(key string) field {
	switch key {
	case "network.local.address", "net.sock.host.addr", "net.host.ip", "client.address":
		return localAddress
	case "network.peer.address", "net.sock.peer.addr", "server.socket.address", "net.peer.ip":
		return peerAddress
	case "network.peer.port", "net.sock.peer.port", "server.socket.port":
		return peerPort
	case "server.address", "net.peer.name":
		return serverAddress
	case "server.port", "net.peer.port":
		return serverPort
	case "url.full", "http.url":
		return fullURL
	case "http.response.status_code", "http.status_code":
		return httpStatus
	case "error.type":
		return errorType
	case "rpc.system.name", "rpc.system":
		return rpcSystem
	case "rpc.status_code", "rpc.response.status_code", "rpc.grpc.status_code", "rpc.connect_rpc.error_code":
		return rpcStatus
	case "db.system.name", "db.system":
		return dbSystem
	case "db.response.status_code":
		return dbStatus
	}
	return fields
}

// attributes has a span's fields as text, since instrumentations differ in the types that they give to numbers.
type attributes [fields]string

func parseAddress(text string) netip.Addr {
	a, err := netip.ParseAddr(strings.Trim(text, "[]/")) // Java prints "/10.0.0.1".
	if a = a.Unmap().WithZone(""); err != nil || a.IsUnspecified() {
		return netip.Addr{}
	}
	return a
}

func parsePort(text string) uint16 {
	if port, err := strconv.ParseUint(text, 10, 16); err == nil {
		return uint16(port)
	}
	return 0
}

// peer returns the address that was called. A name is never looked up, since it may lead elsewhere by now.
func (a *attributes) peer() (netip.Addr, uint16) {
	port := a[peerPort]
	if port == "" {
		port = a[serverPort]
	}
	for _, text := range [...]string{a[peerAddress], a[serverAddress]} {
		if text != "" {
			address := parseAddress(text)
			if port == "" {
				_, port = splitURL(a[fullURL])
			}
			return address, parsePort(port)
		}
	}
	host, port := splitURL(a[fullURL])
	return parseAddress(host), parsePort(port)
}

func splitURL(text string) (host, port string) {
	u, err := url.Parse(text)
	if err != nil {
		return "", ""
	}
	if port = u.Port(); port == "" {
		port = map[string]string{"http": "80", "https": "443"}[u.Scheme]
	}
	return u.Hostname(), port
}

// A call is a client span as a request. Its id is the same in every export that has the span.
type call struct {
	id uint64
	wire.Request
}

// A converter turns the spans of one export into calls.
type converter struct {
	now time.Time
	// exporter is the client of the spans that name none, if it is valid.
	exporter netip.Addr
	calls    []call
	tally    tally
}

// convert takes an export in protobuf. Its error is a refusal.
func (c *converter) convert(export string) error {
	spans := 0
	ok := readExport(export, func(resource *attributes, s *span) bool {
		if why := c.add(resource, s); why != counted {
			c.tally[why]++
		}
		spans++
		return spans <= maxSpans
	})
	switch {
	case !ok:
		return invalid("the export is not OTLP traces in protobuf")
	case spans > maxSpans:
		return tooLarge(fmt.Sprintf("an export may have %d spans", maxSpans))
	}
	return nil
}

// add appends a span's call, or returns why it has none.
func (c *converter) add(resource *attributes, s *span) outcome {
	if !s.client {
		return notClient
	}
	client := c.exporter
	if text := cmp.Or(s.attributes[localAddress], resource[localAddress]); text != "" {
		client = parseAddress(text)
	}
	peer, port := s.peer()
	start, end := int64(s.start), int64(min(s.end, math.MaxInt64))
	switch {
	case !peer.IsValid():
		return noPeer
	case peer.IsLoopback():
		return loopback
	case !client.IsValid() || client.IsLoopback():
		return noClient
	case strings.Trim(s.id, "\x00") == "":
		return noID
	case start <= 0 || end < start || end-start > api.MaxRequestSeconds*int64(time.Second):
		return badTimes
	case end > c.now.Add(maxAhead).UnixNano():
		return tooNew
	case end < c.now.Add(-maxAge).UnixNano():
		return tooOld
	}
	var name [32]byte
	copy(name[:16], s.traceID)
	copy(name[16:24], s.id)
	binary.LittleEndian.PutUint64(name[24:], uint64(end))
	callee := wire.AddrFrom(peer)
	c.calls = append(c.calls, call{xxhash.Sum64(name[:]), wire.Request{
		Time: end, Duration: end - start, Src: wire.AddrFrom(client), Dst: callee, DstPort: port, Backend: callee, BackendPort: port,
		Status: s.status(), Sampled: true,
	}})
	return counted
}
