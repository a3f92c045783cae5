package accesslog

import (
	"errors"
	"net/netip"
	"strings"
)

// placeInMesh works out which of Istio's proxies wrote a line, and what its addresses then mean. Own is the one that it called on from.
// A waypoint's line reads as a sidecar's does: it has the real client, and the Service's address that it called.
func (p *Parser) placeInMesh(e *entry, f *envoyLine, own netip.Addr) error {
	cluster, called, client := f[envoyCluster], e.middlebox.Addr(), e.client.Addr()
	waypoint := strings.HasPrefix(cluster, "inbound-vip|") || cluster == "encap"
	if !waypoint && (strings.HasPrefix(cluster, "inbound") || strings.HasPrefix(cluster, "Inbound")) {
		if !p.Pod.IsValid() {
			p.Pod = called
		}
		return f.inbound()
	}
	if own.IsLoopback() {
		own = netip.Addr{}
	}
	if waypoint {
		p.Pod, p.Gateway = netip.Addr{}, false
	} else {
		p.learnProxy(e, f, own)
	}
	if e.sidecar = !p.Gateway; p.Gateway {
		if own.IsValid() { // The PROXY protocol has the called address be a balancer's.
			e.middlebox = netip.AddrPortFrom(own, e.middlebox.Port())
		}
		return nil
	}
	if client == p.Nested && client.IsValid() && p.Pod.IsValid() {
		client, e.client = p.Pod, netip.AddrPortFrom(p.Pod, e.client.Port())
	}
	switch {
	case cluster != none, client == p.Pod && called != p.Pod:
	case called == p.Pod:
		return f.inbound()
	case !f.has("NC", "NR"): // A sidecar always has a route and a cluster for its own pod.
		return undirected
	}
	if isForwarded(e.client) {
		if !p.Pod.IsValid() {
			return errors.New("the line has X-Forwarded-For in place of its client, and no earlier line has shown the pod's address")
		}
		e.client = netip.AddrPortFrom(p.Pod, 0)
	}
	if e.own && cluster != none && !waypoint { // A sidecar is part of its client, and a waypoint of the service that was called.
		e.middlebox = netip.AddrPortFrom(e.client.Addr(), 0)
	}
	// A sidecar may still list a dead pod's address, which has a new tenant. So a backend that took no request is no evidence.
	unreached := f.has("UF", "UC") || f[envoyOwn] == none
	if unreached && e.failed() && f.keptToItsService() {
		e.backend = netip.AddrPort{}
	}
	return nil
}

// learnProxy notes what a line shows of the proxy that wrote it. A gateway calls on from an address that is not its client's, and so does
// the sidecar of a client that is nested in its pod. Only a gateway is called at its own address, or adds its client to X-Forwarded-For.
func (p *Parser) learnProxy(e *entry, f *envoyLine, own netip.Addr) {
	called, client := e.middlebox.Addr(), e.client.Addr()
	_, last := cutLast(f[envoyForwarded], ",")
	added, _ := parseAddress(strings.TrimSpace(last))
	elsewhere := client.IsValid() && own != client && !isForwarded(e.client)
	likeGateway := elsewhere && (added.Addr() == client || called == p.Middlebox && called != client)
	if own.IsValid() {
		alike := elsewhere && own.BitLen() == client.BitLen()
		p.Pod, p.Gateway = own, likeGateway || own != client && own == called || alike && (own == p.Middlebox || f[envoyForwarded] == "")
		if alike && !p.Gateway {
			p.Nested = client
		}
	} else if likeGateway {
		if p.Gateway = true; called == p.Middlebox {
			p.Pod = called
		}
	}
}

// inbound returns the remark for a line of the callee's sidecar. Istio's own TLS has a server name that starts like its clusters'.
func (f *envoyLine) inbound() remark {
	if strings.HasPrefix(f[envoyServerName], "outbound_") || f[envoyServerName] == "" {
		return inboundTwin
	}
	return inboundAlone
}

// keptToItsService reports whether a request's cluster is that of the Service that its client called, and no route led it to another.
func (f *envoyLine) keptToItsService() bool {
	_, host := cutLast(f[envoyCluster], "|")
	service, _, _ := strings.Cut(host, ".")
	named, _, _ := strings.Cut(f[envoyAuthority], ":")
	named, _, _ = strings.Cut(named, ".")
	return strings.Contains(host, ".svc.") && (named == service || named == "" || isDigits(named))
}
