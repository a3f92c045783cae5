package accesslog

import (
	"cmp"
	"net/netip"
	"strings"
	"time"
)

const envoyRemedy = `End the access log's text format (in Istio, meshConfig.accessLogFormat) with a space and this, before its \n:
leasemap="%START_TIME% %DURATION% %PROTOCOL% %RESPONSE_CODE% %DOWNSTREAM_DIRECT_REMOTE_ADDRESS% %DOWNSTREAM_LOCAL_ADDRESS% %UPSTREAM_LOCAL_ADDRESS% %UPSTREAM_HOST% %UPSTREAM_CLUSTER%"`

// The fields of the remedy, and then the client that X-Forwarded-For may have replaced.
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
	envoyClient
	envoyFields
)

// envoyNames are those of Istio's and Envoy Gateway's JSON.
var envoyNames = map[string]int{
	"start_time": envoyStart, "duration": envoyTook, "protocol": envoyProtocol, "response_code": envoyStatus,
	"downstream_direct_remote_address": envoyPeer, "downstream_local_address": envoyCalled, "upstream_local_address": envoyOwn,
	"upstream_host": envoyBackend, "upstream_cluster": envoyCluster, "downstream_remote_address": envoyClient,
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
	return marked(line, f[:envoyClient])
}

func (p *Parser) meshObject(line string, istio bool) (entry, error) {
	var f envoyLine
	if err := members(line, envoyNames, f[:]); err != nil {
		return entry{}, err
	}
	switch {
	case f[envoyStatus]+f[envoyBackend] == "":
		return entry{}, errOther
	case f[envoyStart] == "" || f[envoyTook] == "" || f[envoyStatus] == "" || f[envoyBackend] == "" || f[envoyPeer]+f[envoyClient] == "" || istio && f[envoyCluster] == "":
		return entry{}, p.lacks("start_time, duration, response_code, upstream_host, upstream_cluster or downstream_direct_remote_address")
	}
	return p.envoy(&f, istio)
}

// istioText reads Istio's default format. Its middle has changed between releases, and its ends have not:
//
//	[START] "METHOD PATH PROTOCOL" STATUS … BYTES BYTES DURATION TIME "FORWARDED" … "BACKEND" CLUSTER OWN CALLED CLIENT SERVER ROUTE
func (p *Parser) istioText(line string) (entry, error) {
	var f envoyLine
	if f.readMarked(line) == nil {
		return p.envoy(&f, true)
	}
	head, tail := cutLast(line, `" `)
	var last [6]string
	for i := range last {
		last[i], tail, _ = strings.Cut(tail, " ")
	}
	_, f[envoyBackend] = cutLast(head, `"`)
	f[envoyCluster], f[envoyOwn], f[envoyCalled], f[envoyClient] = last[0], last[1], last[2], last[3]
	start, rest, _ := strings.Cut(head, `] "`)
	var first [4]string
	for i := range first {
		first[i], rest, _ = strings.Cut(rest, " ")
	}
	f[envoyStart], f[envoyProtocol], f[envoyStatus] = strings.TrimPrefix(start, "["), strings.TrimSuffix(first[2], `"`), first[3]
	var before [4]string
	for word := range strings.SplitSeq(rest, " ") {
		if strings.HasPrefix(word, `"`) && isDigits(before[0]) && isDigits(before[1]) && isDigits(before[2]) {
			f[envoyTook] = before[2]
			break
		}
		before = [...]string{before[1], before[2], before[3], word}
	}
	if !strings.HasPrefix(line, "[") || f[envoyTook] == "" || last[4] == "" || tail != "" {
		return entry{}, errOther
	}
	return p.envoy(&f, true)
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func (p *Parser) envoy(f *envoyLine, istio bool) (entry, error) {
	// A line with no protocol is a TCP connection's. Of two sidecars, the caller's counts.
	cluster := f[envoyCluster]
	if f[envoyProtocol] == none || istio && (strings.HasPrefix(cluster, "inbound") || strings.HasPrefix(cluster, "Inbound")) {
		return entry{}, errUncounted
	}
	var r reader
	e := entry{
		took: r.milliseconds(f[envoyTook]), precision: 2 * time.Millisecond, status: r.number(f[envoyStatus]), upstream: cluster,
		client: r.optional(cmp.Or(f[envoyPeer], f[envoyClient])), middlebox: r.optional(f[envoyCalled]), backend: r.optional(f[envoyBackend]),
	}
	e.end = r.time(time.RFC3339Nano, f[envoyStart]).Add(e.took)
	// Envoy gives port 0 to a client that it took from X-Forwarded-For.
	forwarded := e.client.IsValid() && e.client.Port() == 0
	if istio {
		p.placeInMesh(&e, r.optional(f[envoyOwn]).Addr())
		if forwarded && e.sidecar && p.Pod.IsValid() {
			e.client, forwarded = netip.AddrPortFrom(p.Pod, 0), false
		}
	}
	switch {
	case r.err == nil && e.sidecar && cluster == none:
		return e, errUncounted // It was refused before any route, and may be inbound.
	case r.err == nil && forwarded:
		return e, p.lacks("the client's own address, in whose place it has X-Forwarded-For")
	}
	return fromNetwork(e, r.err)
}

// placeInMesh tells a sidecar from a gateway, which calls on from the address at which it was called.
func (p *Parser) placeInMesh(e *entry, own netip.Addr) {
	if own.IsValid() {
		p.Pod, p.Gateway = own, own == e.middlebox.Addr() && own != e.client.Addr()
	}
	e.sidecar = !p.Gateway
}
