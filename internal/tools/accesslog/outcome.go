package accesslog

import (
	"net/http"
	"net/netip"

	"github.com/leasemap/leasemap/wire"
)

// Invariant: an error belongs to whoever made it. It is a backend's if that was tried, and an upstream's only if the line shows
// that no server of it could be had. Any other is the proxy's own. What a client or a rule has ended is no error.

// A cause is what made a request end as it did.
type cause uint8

const (
	// byUpstream leaves the line's status, backend and upstream as they are.
	byUpstream cause = iota
	// upstreamFailed is an error even if the line's status is good, as when a reply broke off.
	upstreamFailed
	// byProxy makes any error the proxy's own, and proxyFailed is one whatever the status.
	byProxy
	proxyFailed
	// byClient is for a request that was malformed, or never finished.
	byClient
	// midUpload is for one whose client left before the end of its body, as it also does if the backend has hung. It stays an error unless that is seen to answer.
	midUpload
	// byRule is for one that was denied, as for a rate.
	byRule
	// noRoute is for one that the proxy does not serve.
	noRoute
)

const (
	// noReply is the status of a request whose reply never came, or broke off. HAProxy logs -1.
	noReply = 0
	// clientClosed is what nginx and Traefik log for a client that left before any reply.
	clientClosed = 499
)

// harmless has the status that stands in for an error's, for each cause that makes none.
var harmless = map[cause]int64{byClient: http.StatusBadRequest, byRule: http.StatusTooManyRequests, noRoute: http.StatusNotFound}

// endBy gives an entry the status and the ends that follow from a cause.
func (e *entry) endBy(c cause) {
	if c == upstreamFailed || c == proxyFailed {
		e.status = broken(e.status)
	}
	if !e.failed() {
		return
	}
	e.midUpload = c == midUpload
	if status, ok := harmless[c]; ok {
		e.status, e.covered = status, true
	} else if c == byProxy || c == proxyFailed {
		e.backend, e.upstream, e.own = netip.AddrPort{}, none, true
	}
}

func (e *entry) failed() bool { return wire.IsError(uint16(e.status)) }

// broken returns the status of a request that failed, though its line may have a good one. A tunnel may end in any way.
func broken(status int64) int64 {
	if status >= http.StatusOK && status < http.StatusBadRequest {
		return noReply
	}
	return status
}

// abandoned returns the status of a request whose client left. That is an error only if it was waiting for a backend.
func abandoned(waited bool) int64 {
	if waited {
		return noReply
	}
	return clientClosed
}

// isGRPCFault reports whether a gRPC status is the server's fault: Unknown, DeadlineExceeded, Unimplemented, Internal, Unavailable
// or DataLoss. The first counts only as a number, since some releases of Envoy log its name for every reply that is not gRPC.
func isGRPCFault(status string) bool {
	switch status {
	case "2", "4", "12", "13", "14", "15", "DeadlineExceeded", "Unimplemented", "Internal", "Unavailable", "DataLoss":
		return true
	}
	return false
}
