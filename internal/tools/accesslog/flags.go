package accesslog

import (
	"net/http"
	"slices"
	"strings"
)

// responseFlags has the cause that each of Envoy's stands for. It answers a failed gRPC call with 200, and a reply may break off after its status.
var responseFlags = map[string]cause{
	// No server was healthy, had room or could be looked up, or the one that was tried failed.
	"UH": upstreamFailed, "UO": upstreamFailed, "DF": upstreamFailed, "NC": upstreamFailed, "DO": upstreamFailed, "UDO": upstreamFailed,
	"UF": upstreamFailed, "UC": upstreamFailed, "UR": upstreamFailed, "UT": upstreamFailed, "LR": upstreamFailed, "URX": upstreamFailed,
	"UPE": upstreamFailed, "UMSDR": upstreamFailed,
	// The client left, or the stream was idle. An old release has NR for NC.
	"DC": byUpstream, "DR": byUpstream, "SI": byUpstream, "NR": byUpstream,
	// Envoy is overloaded, lacks a filter, was told to fail, or could not ask its rate limiter.
	"OM": proxyFailed, "NFCF": proxyFailed, "FI": proxyFailed, "RLSE": proxyFailed,
	// It could not ask its auth service or was denied by it, is draining, ended an old connection, or replied from its cache.
	"UAEX": byProxy, "LH": byProxy, "DT": byProxy, "RFCF": byProxy,
	"DPE": byClient, "IH": byClient,
	"RL": byRule,
}

// has reports whether the line has any of some response flags.
func (f *envoyLine) has(flags ...string) bool {
	for flag := range strings.SplitSeq(f[envoyFlags], ",") {
		if slices.Contains(flags, flag) {
			return true
		}
	}
	return false
}

func (f *envoyLine) isDirect() bool { return f[envoyDetails] == "direct_response" }

// upstream returns the cluster. For a service with no endpoints Envoy Gateway answers directly, by a route that is named after that.
func (f *envoyLine) upstream() string {
	if rule, _, named := strings.Cut(f[envoyRoute], "/match/"); named && f.isDirect() {
		return rule
	}
	return f[envoyCluster]
}

// failedUnflagged reports whether a call failed that has a good status and no flag for that. A stream that has had replies may time out by design.
func (f *envoyLine) failedUnflagged() bool {
	timedOut := f[envoyDetails] == "max_duration_timeout" || f[envoyDetails] == "stream_idle_timeout" && !isDigits(f[envoyWaited])
	return timedOut && f[envoySent] == "0" || f.isDirect() && strings.HasPrefix(f[envoyRoute], "grpcroute/") ||
		isGRPCFault(f[envoyGRPC]) || isGRPCFault(f[envoyGRPCTrailer])
}

// madeByFilter reports whether a line's status is from a filter that sets no flag. DI only says that there was a delay.
func (f *envoyLine) madeByFilter() bool {
	if details := f[envoyDetails]; strings.HasPrefix(details, "ext_proc_") || strings.HasPrefix(details, "wasm_") {
		return true
	}
	return (f[envoyFlags] == none || f[envoyFlags] == "DI") && f[envoyBackend] == none && !f.isDirect() && f[envoyStatus] != "0" && f[envoyDetails] != "max_duration_timeout"
}

// wasUploading reports whether a request's end never came, though a backend was there to take it. A stream of HTTP/2 may stay open while it waits.
func (f *envoyLine) wasUploading() bool {
	return f[envoyReceived] == none && strings.HasPrefix(f[envoyProtocol], "HTTP/1") && f[envoyOwn] != none
}

// takeFlags goes by the flag whose cause is the last in their order.
func (e *entry) takeFlags(f *envoyLine) {
	c := byUpstream
	for flag := range strings.SplitSeq(f[envoyFlags], ",") {
		c = max(c, responseFlags[flag])
	}
	switch {
	case c == byClient && e.status != noReply && f[envoyBackend] != none: // The status may be the backend's.
		c = byUpstream
	case c == byRule:
		e.status = http.StatusTooManyRequests
	case c == byUpstream && e.status == noReply && f.has("DC", "DR") && f.wasUploading():
		c = midUpload
	case c == byUpstream && e.status == noReply && f.has("DC", "DR"):
		e.status = abandoned(f[envoyBackend] != none || f[envoyCluster] != none)
	case c == byUpstream && f.madeByFilter():
		c = byProxy
	}
	if f.failedUnflagged() {
		e.status = broken(e.status)
	}
	e.endBy(c)
}
