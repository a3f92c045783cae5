package accesslog

import (
	"cmp"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

const traefikRemedy = `Start Traefik with these options, and drop none of its fields:
--accesslog=true --accesslog.format=json --accesslog.fields.defaultmode=keep --accesslog.fields.headers.names.Content-Length=keep`

const (
	traefikStart = iota
	traefikTook
	traefikClient
	traefikStatus
	traefikService
	traefikBackend
	traefikRouter
	traefikBytes
	traefikOrigin
	traefikOriginTook
	traefikReceived
	traefikLength
	traefikFields
)

var traefikNames = map[string]int{
	"StartUTC": traefikStart, "StartLocal": traefikStart, "Duration": traefikTook, "ClientAddr": traefikClient,
	"DownstreamStatus": traefikStatus, "ServiceName": traefikService, "ServiceAddr": traefikBackend,
	"RouterName": traefikRouter, "DownstreamContentSize": traefikBytes, "OriginStatus": traefikOrigin,
	"OriginDuration": traefikOriginTook, "RequestContentSize": traefikReceived, "request_Content-Length": traefikLength,
}

func (p *Parser) traefikObject(line string) (entry, error) {
	var f [traefikFields]string
	if err := members(line, traefikNames, f[:]); err != nil {
		return entry{}, err
	}
	switch {
	case f[traefikStart]+f[traefikClient]+f[traefikStatus] == "":
		if strings.Contains(line, `"level":`) {
			return entry{}, noRequest
		}
		return entry{}, errOther
	case f[traefikStart] == "" || f[traefikTook] == "" || f[traefikClient] == "" || f[traefikStatus] == "":
		return entry{}, p.lacks("StartUTC, Duration, ClientAddr or DownstreamStatus")
	case f[traefikBackend] == "" && f[traefikService] != "" && !strings.HasSuffix(f[traefikService], "@internal") && f[traefikStatus][0] == '2':
		return entry{}, p.lacks("ServiceAddr")
	}
	var r reader
	took, err := strconv.ParseInt(f[traefikTook], 10, 64)
	if err != nil {
		r.fail("a number", f[traefikTook])
	}
	backend, isAddress := parseAddress(f[traefikBackend])
	e := entry{
		end: r.time(time.RFC3339Nano, f[traefikStart]).Add(time.Duration(took)), took: time.Duration(took),
		client: r.optional(f[traefikClient]), status: r.number(f[traefikStatus]), backend: backend,
		upstream: cmp.Or(f[traefikRouter], f[traefikService]), // A router with no server to choose names no service.
	}
	if r.err != nil || !e.client.IsValid() {
		return fromNetwork(e, r.err)
	}
	if e.status == 0 { // Traefik writes a status for every failure, and none once it has handed a connection over.
		e.status = http.StatusSwitchingProtocols
	}
	switch {
	case !isAddress && f[traefikBackend] != "" && f[traefikBackend] != none:
		e.backend, e.upstream = netip.AddrPort{}, none
		p.lines[namedServer]++
	case !isAddress:
		if e.backend = (netip.AddrPort{}); !hadNoServer(&f, e.status) {
			e.endBy(byProxy)
		}
	case p.mayBeErrorPage(&f, e.status, e.end):
		e.backend = netip.AddrPort{}
		p.lines[maybeErrorPage]++
	case f[traefikOrigin] == "0" && (broken(e.status) != e.status || e.status == http.StatusSwitchingProtocols && f[traefikOriginTook] == "0"): // A buffered reply then has no status.
		e.interrupted = true
		p.lines[brokenOff]++
	}
	if e.status == clientClosed {
		e.status = abandoned(f[traefikBackend] != "")
	}
	if (e.status == noReply || e.status == http.StatusGatewayTimeout) && wasUploading(&f) { // The wait for a reply begins after the body.
		e.endBy(midUpload)
	}
	return e, nil
}

// hadNoServer reports whether a line with no server is a balancer's or a circuit breaker's. A middleware, such as forwardAuth, made any other.
// For the Gateway API a service with no endpoints gives an empty 500.
func hadNoServer(f *[traefikFields]string, status int64) bool {
	size, err := strconv.Atoi(f[traefikBytes])
	isBalancers := status == http.StatusServiceUnavailable && (err != nil || size == len("no available server\n"))
	isBreakers := size > 0 && size == len(http.StatusText(int(status)))
	return f[traefikService] != "" || isBalancers || isBreakers || size == 0 && strings.HasSuffix(f[traefikRouter], "@kubernetesgateway")
}

// wasUploading reports whether a part of the request's body had been passed on, and not all.
func wasUploading(f *[traefikFields]string) bool {
	received, _ := strconv.Atoi(f[traefikReceived])
	length, _ := strconv.Atoi(f[traefikLength])
	return received > 0 && received < length
}

// mayBeErrorPage reports whether a line's service may have only made the page for another's error, whose place it then takes.
// It has not if it is named like its router or has served that well before, or if the reply has no page but Traefik's own words.
// In Kubernetes the name says what it was made for: a middleware, or an Ingress or a route of the Gateway API.
func (p *Parser) mayBeErrorPage(f *[traefikFields]string, status int64, at time.Time) bool {
	name, provider := cutLast(f[traefikService], "@")
	if strings.HasSuffix(name, "-errorpage-service") {
		return true
	}
	if f[traefikRouter] == "" || f[traefikRouter] == f[traefikService] || status == clientClosed || provider == "kubernetes" || provider == "kubernetesgateway" {
		return false
	}
	route := xxhash.Sum64String(f[traefikRouter]) ^ 3*xxhash.Sum64String(f[traefikService])
	if status < http.StatusBadRequest {
		p.Answers.note(route, at.Unix())
	}
	_, served := p.Answers.last[route]
	return !served && f[traefikBytes] != "0" && (!isGateways(status) || f[traefikBytes] != strconv.Itoa(len(http.StatusText(int(status)))))
}
