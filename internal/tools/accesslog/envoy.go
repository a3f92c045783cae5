package accesslog

import (
	"cmp"
	"net/netip"
	"strings"
	"time"
)

const envoyRemedy = `End the access log's text format (in Istio, meshConfig.accessLogFormat) with a space and this, before its \n:
leasemap="%START_TIME% %DURATION% %PROTOCOL% %RESPONSE_CODE% %DOWNSTREAM_DIRECT_REMOTE_ADDRESS% %DOWNSTREAM_LOCAL_ADDRESS% %UPSTREAM_LOCAL_ADDRESS% %UPSTREAM_HOST% %UPSTREAM_CLUSTER% | %RESPONSE_FLAGS% %RESP(grpc-status)% %TRAILER(grpc-status)% %REQUEST_DURATION%"`

// The fields of the remedy, and then those that only other formats have. X-Forwarded-For may have replaced envoyClient.
const (
	envoyStart = iota
	envoyTook
	envoyProtocol
	envoyStatus
	envoyPeer
	envoyCalled
	envoyOwn
	envoyBackend
	envoyCluster
	envoyFlags
	envoyGRPC
	envoyGRPCTrailer
	envoyReceived
	envoyClient
	envoyForwarded
	envoyAuthority
	envoyServerName
	envoyDetails
	envoySent
	envoyWaited
	envoyMethod
	envoyRoute
	envoyFields
)

// envoyNames are those of Istio's and Envoy Gateway's JSON.
var envoyNames = map[string]int{
	"start_time": envoyStart, "duration": envoyTook, "protocol": envoyProtocol, "response_code": envoyStatus,
	"downstream_direct_remote_address": envoyPeer, "downstream_local_address": envoyCalled, "upstream_local_address": envoyOwn,
	"upstream_host": envoyBackend, "upstream_cluster": envoyCluster, "downstream_remote_address": envoyClient,
	"response_flags": envoyFlags, "grpc_status": envoyGRPC, "x_forwarded_for": envoyForwarded, "authority": envoyAuthority, "requested_server_name": envoyServerName,
	"response_code_details": envoyDetails, "bytes_sent": envoySent, "upstream_service_time": envoyWaited, "x-envoy-upstream-service-time": envoyWaited,
	"request_duration": envoyReceived, "method": envoyMethod, "route_name": envoyRoute,
}

type envoyLine [envoyFields]string

func (p *Parser) envoyText(line string) (entry, error) {
	var f envoyLine
	if err := f.readMarked(line); err != nil {
		return entry{}, err
	}
	return p.envoy(&f, false)
}

func (p *Parser) envoyObject(line string) (entry, error) { return p.meshObject(line, false) }
func (p *Parser) istioObject(line string) (entry, error) { return p.meshObject(line, true) }

// readMarked takes the marked field only at the line's end, since Envoy copies a client's headers unescaped.
func (f *envoyLine) readMarked(line string) error {
	if _, rest := cutLast(line, marker); strings.IndexByte(rest, '"') != len(rest)-1 {
		return errOther
	}
	if err := marked(line, f[:envoyFlags]); err != nil {
		return err
	}
	var rest string
	if f[envoyCluster], rest, _ = strings.Cut(f[envoyCluster], " | "); rest != "" {
		cutWords(rest, f[envoyFlags:envoyClient])
	} else if _, rest, _ = strings.Cut(line, `] "`); strings.HasPrefix(line, "[") { // The default formats have the flags after the status.
		var first [5]string
		if cutWords(rest, first[:]); first[3] == f[envoyStatus] {
			f[envoyFlags] = first[4]
		}
	}
	return nil
}

// cutWords sets words to the first ones of some text, and returns the rest.
func cutWords(text string, words []string) (rest string) {
	for i := range words {
		words[i], text, _ = strings.Cut(text, " ")
	}
	return text
}

func (p *Parser) meshObject(line string, istio bool) (entry, error) {
	var f envoyLine
	if err := members(line, envoyNames, f[:]); err != nil {
		return entry{}, err
	}
	if f[envoyStatus]+f[envoyBackend] == "" {
		return entry{}, errOther
	}
	// Under omit_empty_values a member is missing where it would be null.
	if p.hasHosts = p.hasHosts || f[envoyBackend] != ""; f[envoyBackend] == "" && (p.hasHosts || f.has("UH")) {
		f[envoyBackend], f[envoyOwn], f[envoyCluster] = none, cmp.Or(f[envoyOwn], none), cmp.Or(f[envoyCluster], none)
	}
	if f[envoyProtocol]+f[envoyMethod] == "" && f[envoyStatus] == "0" && f[envoyFlags] != "" && !f.has("DC", "DR", "DPE", "SI") {
		f[envoyProtocol] = none
	}
	if f[envoyStart] == "" || f[envoyTook] == "" || f[envoyStatus] == "" || f[envoyBackend] == "" || f[envoyPeer]+f[envoyClient] == "" || istio && f[envoyCluster] == "" {
		return entry{}, p.lacks("start_time, duration, response_code, upstream_host, upstream_cluster or downstream_direct_remote_address")
	}
	return p.envoy(&f, istio)
}

// istioText reads Istio's default format, the marked field, or the one before the other.
func (p *Parser) istioText(line string) (entry, error) {
	var f, marked envoyLine
	if marked.readMarked(line) != nil {
		if !f.readDefault(line) {
			return entry{}, errOther
		}
		return p.envoy(&f, true)
	}
	if head, _ := cutLast(line, " "+marker); f.readDefault(head) {
		copy(marked[envoyForwarded:], f[envoyForwarded:])
	}
	return p.envoy(&marked, true)
}

// readDefault reports whether a line has Istio's default format. Its middle has changed between releases, and its ends have not. A route's name may have spaces:
//
//	[START] "METHOD PATH PROTOCOL" STATUS FLAGS … BYTES BYTES DURATION TIME "FORWARDED" … "AUTHORITY" "BACKEND" CLUSTER OWN CALLED CLIENT SERVER ROUTE
func (f *envoyLine) readDefault(line string) bool {
	head, tail := cutLast(line, `" `)
	var last [5]string
	cutWords(tail, last[:])
	f[envoyCluster], f[envoyOwn], f[envoyCalled], f[envoyClient], f[envoyServerName] = last[0], last[1], last[2], last[3], last[4]
	quoted, backend := cutLast(head, `"`)
	_, f[envoyAuthority] = cutLast(strings.TrimSuffix(quoted, `" `), `"`)
	start, rest, _ := strings.Cut(head, `] "`)
	var first [5]string
	rest = cutWords(rest, first[:])
	f[envoyStart], f[envoyProtocol], f[envoyBackend] = strings.TrimPrefix(start, "["), strings.TrimSuffix(first[2], `"`), backend
	f[envoyStatus], f[envoyFlags] = first[3], first[4]
	f[envoyDetails], _, _ = strings.Cut(rest, " ")
	for before := [4]string{}; rest != "" && f[envoyTook] == ""; {
		if rest[0] == '"' && isDigits(before[0]) && isDigits(before[1]) && isDigits(before[2]) {
			f[envoySent], f[envoyTook], f[envoyWaited] = before[1], before[2], before[3]
			f[envoyForwarded], _, _ = strings.Cut(rest[1:], `"`)
		}
		copy(before[:], before[1:])
		rest = cutWords(rest, before[3:])
	}
	return strings.HasPrefix(line, "[") && f[envoyTook] != "" && last[4] != ""
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// envoyAddress is optional for a field that may name a listener inside Envoy. Ambient mode's tunnels have the real address after that name.
func (r *reader) envoyAddress(text string) netip.AddrPort {
	inside, ok := strings.CutPrefix(text, "envoy://")
	if !ok {
		return r.optional(text)
	}
	_, inside, _ = strings.Cut(inside, "/")
	if a, ok := parseAddress(inside); ok {
		return a
	}
	return netip.AddrPort{}
}

func (p *Parser) envoy(f *envoyLine, istio bool) (entry, error) {
	if f[envoyProtocol] == none || f[envoyCluster] == "main_internal" { // A waypoint ends its tunnels in that cluster.
		return entry{}, connection
	}
	var r reader
	e := entry{
		took: r.milliseconds(f[envoyTook]), precision: 2 * time.Millisecond, status: r.number(f[envoyStatus]), upstream: f.upstream(),
		client: r.envoyAddress(cmp.Or(f[envoyPeer], f[envoyClient])), middlebox: r.envoyAddress(f[envoyCalled]), backend: r.envoyAddress(f[envoyBackend]),
	}
	e.end, e.unanswered = r.time(time.RFC3339Nano, f[envoyStart]).Add(e.took), f.has("UF", "UC", "UR", "UO")
	own := r.envoyAddress(f[envoyOwn]).Addr()
	if r.err != nil {
		return e, r.err
	}
	if e.takeFlags(f); istio {
		if err := p.placeInMesh(&e, f, own); err != nil {
			return e, err
		}
	} else if p.Pod = cmp.Or(own, p.Pod); p.Pod == p.Middlebox { // The log bears the given address out.
		e.middlebox = p.given(e.middlebox)
	}
	if !e.sidecar && isForwarded(e.client) {
		return e, p.lacks("the client's own address, in whose place it has X-Forwarded-For")
	}
	if f[envoyFlags] == "" && f[envoyProtocol] == "HTTP/2" {
		p.lines[noFlags]++
	}
	return fromNetwork(e, nil)
}

// isForwarded reports whether Envoy took a client from X-Forwarded-For, and so gave it port 0.
func isForwarded(client netip.AddrPort) bool { return client.IsValid() && client.Port() == 0 }
