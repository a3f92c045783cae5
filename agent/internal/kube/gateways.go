package kube

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file gives the pods that serve an Ingress or a Gateway their role and routes. See journal/ingress.md.
//
// Invariant: a route is sure only if a call's port alone decides where it goes. A flow shows no host or path,
// and a controller may have rules that are in none of these objects.

// A frontend is a port of a controller's Service.
type frontend struct {
	*service
	port servicePort
}

// A forwarding is what routers say of a frontend.
type forwarding struct {
	backends []backendRef
	// unsure says that some calls may go elsewhere, or nowhere.
	unsure bool
	// edited is a time by which it last changed.
	edited hop.Time
}

// gateways are those of one snapshot.
type gateways struct {
	forwardings map[frontend]*forwarding
	// pods has those behind each controller's Service that have their role from it.
	pods map[*service][]*pod
	// vouched has the Services that some router has named since they had their addresses.
	vouched map[*service]bool
}

// findGateways returns them with no pods yet. A router that is past only dates the frontends that it had.
func findGateways(services []*service, routers view[*router], now hop.Time) gateways {
	g, all := gateways{map[frontend]*forwarding{}, map[*service][]*pod{}, map[*service]bool{}}, slices.Concat(routers.objects, routers.past())
	if len(all) == 0 {
		return g
	}
	published, attached := map[string][]*service{}, map[qualifiedName][]int{}
	for _, s := range services {
		for _, name := range s.publishedAs() {
			published[name] = append(published[name], s)
		}
	}
	for i, r := range all {
		for _, parent := range r.parents {
			attached[parent.gateway] = append(attached[parent.gateway], i)
		}
	}
	for i, r := range all {
		for at, l := range r.frontends(published) {
			if g.forwardings[at] == nil {
				g.forwardings[at] = &forwarding{}
			}
			to := g.forwardings[at]
			g.vouched[at.service] = g.vouched[at.service] || r.published == 0 || r.published >= at.addressed
			if to.edited = max(to.edited, r.seen); i >= len(routers.objects) || routers.relisted {
				to.edited = now
			}
			if i >= len(routers.objects) {
				continue
			}
			had := len(to.backends)
			to.backends = append(to.backends, r.backends...)
			for _, j := range attached[r.qualifiedName] {
				to.attach(all[j], r, l, j >= len(routers.objects), now)
			}
			to.unsure = to.unsure || !l.byPort() || len(to.backends) == had // Its routes may be of a kind that is not read.
		}
	}
	return g
}

// attach adds a route, if it is for a Gateway's listener.
func (to *forwarding) attach(route, gateway *router, l gatewayListener, past bool, now hop.Time) {
	for _, p := range route.parents {
		selects := func(l gatewayListener) bool {
			return (p.section == "" || p.section == l.Name) && (p.port == 0 || p.port == l.Port) && slices.Contains(route.protocols, l.Protocol)
		}
		// A route is accepted as soon as one of the listeners that it selects allows it.
		allowsOthers := func(o gatewayListener) bool { return selects(o) && !bytes.Equal(o.AllowedRoutes, l.AllowedRoutes) }
		switch {
		case p.gateway != gateway.qualifiedName || !selects(l):
		case past:
			to.edited = now
		default:
			to.backends, to.edited = append(to.backends, route.backends...), max(to.edited, route.seen)
			to.unsure = to.unsure || !p.accepted || slices.ContainsFunc(gateway.listeners, allowsOthers)
		}
	}
}

// publishedAs returns the addresses and host names by which a controller may name s in a router's status.
func (s *service) publishedAs() []string {
	if len(s.selector) == 0 {
		return nil
	}
	names := append(slices.Clip(s.hostnames), s.name+"."+s.namespace+".svc")
	for _, a := range s.addresses {
		names = append(names, a.Range.Addr().String())
	}
	return names
}

// frontends yields the Services' ports at which r's listeners are served. Services may share an address,
// so it leaves out one at which those ports lead to different pods.
func (r *router) frontends(published map[string][]*service) iter.Seq2[frontend, gatewayListener] {
	return func(yield func(frontend, gatewayListener) bool) {
		for _, address := range r.addresses {
			if name, _, inCluster := strings.Cut(address, ".svc."); inCluster && published[address] == nil {
				address = name + ".svc" // The cluster's domain is not known.
			}
			var found []frontend
			var listeners []gatewayListener
			for _, s := range published[address] {
				for _, l := range r.listeners {
					if i := slices.IndexFunc(s.ports, func(p servicePort) bool { return p.port == l.Port && p.protocol == l.transport() }); i >= 0 {
						found, listeners = append(found, frontend{s, s.ports[i]}), append(listeners, l)
					}
				}
			}
			if slices.ContainsFunc(found, func(f frontend) bool {
				return f.namespace != found[0].namespace || f.virtualIP.Selector != found[0].virtualIP.Selector
			}) {
				continue
			}
			for i := range found {
				if !yield(found[i], listeners[i]) {
					return
				}
			}
		}
	}
}

// dropHeirs leaves out the Services that may only have got the address of a removed controller, which routers go on naming.
// One that was a controller's before is none, even if it has been made again.
func (s *Source) dropHeirs(g gateways) {
	heirs := map[string]bool{}
	for service, vouched := range g.vouched {
		if owner, _ := s.recorded(service.holder(nil)); vouched || owner.Role == api.RoleGateway || s.gatewayNames[service.qualifiedName] == service.virtualIP.Selector {
			s.gatewayNames[service.qualifiedName] = service.virtualIP.Selector
		} else if heirs[service.uid] = true; !s.heirs[service.uid] {
			s.log.Warn("a Service has an address that Ingresses or Gateways had before it; if it is their controller's, annotate its pods",
				"service", service.namespace+"/"+service.name, "annotation", roleAnnotation+": gateway")
		}
	}
	s.heirs = heirs
	maps.DeleteFunc(g.forwardings, func(at frontend, _ *forwarding) bool { return heirs[at.uid] })
}

// promote replaces each pod of a controller by a copy that is a gateway, unless an annotation gives its role. Known has the selectors of
// the Services that were controllers'. Those still are, since a router's status lags its Service's. It returns the same for the next snapshot.
func (g gateways) promote(services []*service, known map[string]uint64, lists ...[]*pod) map[string]uint64 {
	next := map[string]uint64{}
	for at := range g.forwardings {
		next[at.uid] = at.virtualIP.Selector
	}
	if len(next)+len(known) == 0 {
		return nil
	}
	controllers := slices.DeleteFunc(slices.Clone(services), func(s *service) bool { return next[s.uid] == 0 && known[s.uid] != s.virtualIP.Selector })
	labelled, copies := byLabel(controllers, slices.Concat(lists...), func(p *pod) []label { return p.labels }), map[*pod]*pod{}
	for _, s := range controllers {
		next[s.uid] = s.virtualIP.Selector
		for _, p := range s.selected(labelled) {
			if p.annotated || p.hostNetwork {
				continue
			}
			if copies[p] == nil {
				copies[p] = new(*p)
				copies[p].Role, copies[p].Routes = api.RoleGateway, map[uint16]ledger.Backend{}
			}
			g.pods[s] = append(g.pods[s], copies[p])
		}
	}
	for _, pods := range lists {
		for i, p := range pods {
			pods[i] = cmp.Or(copies[p], p)
		}
	}
	return next
}

// A destination is a Service as a route's backend.
type destination struct {
	*service
	// owner is the service under which calls to it are counted, and edited a time by which that last changed.
	owner  ledger.Owner
	edited hop.Time
	pods   []*pod
}

// backend returns where the calls to one of its ports end, or false if it has no such port.
func (d destination) backend(ref backendRef) (ledger.Backend, bool) {
	i := slices.IndexFunc(d.ports, func(p servicePort) bool { return p.port == ref.port || ref.port == 0 && p.name == ref.portName })
	switch {
	case i < 0:
		return ledger.Backend{}, false
	case d.owner.Role == api.RoleFront:
		return ledger.Backend{Service: d.owner.Service, Port: d.ports[i].port}, true
	}
	targets := map[uint16]bool{}
	for _, p := range d.pods {
		if target, ok := d.ports[i].targetIn(p); ok {
			targets[target] = true
		}
	}
	to := ledger.Backend{Service: d.owner.Service, Port: uint16(d.ports[i].target.IntVal)}
	if len(targets) == 1 {
		to.Port = slices.Collect(maps.Keys(targets))[0]
	}
	return to, true
}

// routeGateways gives the promoted pods their routes. Selected has the pods of each Service.
func (f *fleet) routeGateways(services []*service, holders map[*service]*ledger.Holder, selected [][]*pod) {
	type portOfPod struct {
		*pod
		port uint16
	}
	g, destinations, targets := f.gateways, map[qualifiedName]destination{}, map[portOfPod]bool{}
	for i := 0; i < len(services) && len(g.forwardings) > 0; i++ {
		s, h := services[i], holders[services[i]]
		d := destination{s, f.ownerOf(h), max(h.Edited, h.Front.Edited, h.Created), selected[i]}
		if h.Front.Missed {
			d.edited = f.now
		}
		destinations[s.qualifiedName] = d
		for _, p := range selected[i] {
			for j := 0; j < len(s.ports) && p.Role == api.RoleGateway; j++ {
				if target, reached := s.ports[j].targetIn(p); reached {
					targets[portOfPod{p, target}] = true
				}
			}
		}
	}
	behind := map[portOfPod][]*forwarding{}
	for at, to := range g.forwardings {
		for _, p := range g.pods[at.service] {
			target, reached := at.port.targetIn(p)
			if !reached {
				continue
			}
			behind[portOfPod{p, target}] = append(behind[portOfPod{p, target}], to)
			// A call that is seen before NAT has the Service's port, which is no evidence if the pod has that one too.
			if before := (portOfPod{p, at.port.port}); target != before.port && !p.declares(before.port) && !targets[before] {
				behind[before] = append(behind[before], to)
			}
			p.RoutesEdited = max(p.RoutesEdited, at.edited)
		}
	}
	for at, all := range behind {
		to, edited := backendOf(all, destinations)
		if at.RoutesEdited = max(at.RoutesEdited, edited); to.Service != "" {
			at.Routes[at.port] = to
		}
	}
}

// backendOf returns that of a port with some forwardings, and a time by which it last changed. It is zero past maxBackends.
func backendOf(all []*forwarding, destinations map[qualifiedName]destination) (_ ledger.Backend, edited hop.Time) {
	backends, services, unsure := map[ledger.Backend]bool{}, map[string]bool{}, false
	for _, to := range all {
		edited, unsure = max(edited, to.edited), unsure || to.unsure
		for _, ref := range to.backends {
			d, ok := destinations[ref.qualifiedName]
			var backend ledger.Backend
			if ok {
				backend, ok = d.backend(ref)
			}
			if edited, unsure = max(edited, d.edited), unsure || !ok; ok {
				backends[backend], services[backend.Service] = true, true
			}
			if len(services) > maxBackends {
				return ledger.Backend{}, edited
			}
		}
	}
	if len(backends) == 1 && !unsure {
		return slices.Collect(maps.Keys(backends))[0], edited
	}
	return ledger.Backend{Service: strings.Join(slices.Sorted(maps.Keys(services)), ","), Possible: true}, 0
}
