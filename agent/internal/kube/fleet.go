package kube

import (
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// A fleet is a snapshot in the making.
type fleet struct {
	ledger.Snapshot
	namer
	controllersKnown time.Time
	// unreachable holds the names of the nodes that have stopped reporting.
	unreachable map[string]bool
	// zones has each node's.
	zones map[string]string
	// live holds the pods that have an address and have not finished.
	live []*pod
	// coming holds those that have no address yet.
	coming []*pod
	// former holds those that may have left a Service.
	former []*pod
	// recorded returns the owner that a holder has on record.
	recorded func(*ledger.Holder) (ledger.Owner, bool)
	// crossings holds the ports at which a middlebox's Service leads to another of its ports.
	crossings []crossing
	leads     leads
}

// addNodes adds the nodes. One that was unreachable and has been deleted stays so while it has pods.
func (f *fleet) addNodes(nodes view[[]*ledger.Holder], wasUnreachable map[string]bool, pods ...[]*pod) {
	f.unreachable, f.zones, f.Skipped = map[string]bool{}, map[string]string{}, slices.Concat(nodes.past()...)
	for _, holders := range nodes.deleted {
		f.unreachable[holders[0].Node] = holders[0].Unreachable
	}
	for _, list := range pods {
		for _, p := range list {
			if wasUnreachable[p.Node] {
				f.unreachable[p.Node] = true
			}
		}
	}
	for _, holders := range nodes.objects {
		f.Holders, f.zones[holders[0].Node] = append(f.Holders, holders...), holders[0].Tags.Value().Zone
		if holders[0].Unreachable {
			f.unreachable[holders[0].Node] = true
		} else {
			delete(f.unreachable, holders[0].Node)
		}
	}
}

// addPods names the pods and adds them. It returns the deleted ones that it can't name yet.
func (f *fleet) addPods(pods, deleted []*pod) (unnamed []*pod) {
	for _, p := range deleted {
		p.Deleted = !p.finished
	}
	for _, p := range slices.Concat(pods, deleted) {
		f.addPod(p)
	}
	return slices.DeleteFunc(deleted, func(p *pod) bool { return !p.Wait })
}

func (f *fleet) namePod(p *pod) {
	top, sure, orphan := f.programOf(p)
	p.Service, p.Kept = f.name(top), false
	if !sure || orphan {
		if owner, ok := f.recorded(&p.Holder); ok && owner.Service != p.Service {
			p.Service, p.Kept, sure = owner.Service, true, true
		}
	}
	p.Unsure, p.Unreachable, p.Tags = !sure, f.unreachable[p.Node], p.Tags.In(f.zones[p.Node])
	// A controller is made before its pods, so one that is missing is either deleted,
	// or on its way through another watch.
	p.Wait = !sure && f.controllersKnown.UnixNano() < int64(p.seen)
}

func (f *fleet) addPod(p *pod) {
	switch f.namePod(p); {
	case p.finished || p.Deleted:
	case p.attached:
		f.live = append(f.live, p)
	default:
		f.coming = append(f.coming, p)
	}
	if p.leftAt() != 0 {
		f.former = append(f.former, p)
	}
	f.Holders = append(f.Holders, &p.Holder)
}

// byLabel lists pods by those of some of their labels that Services select.
func byLabel(services []*service, pods []*pod, labels func(*pod) []label) map[label][]*pod {
	labelled := map[label][]*pod{}
	for _, s := range services {
		for _, l := range s.selector {
			labelled[l] = nil
		}
	}
	for _, p := range pods {
		for _, l := range labels(p) {
			if pods, used := labelled[l]; used {
				labelled[l] = append(pods, p)
			}
		}
	}
	return labelled
}

// addServices gives each Service's addresses to the service behind it, and starts the routes.
func (f *fleet) addServices(services []*service, outside view[*endpoints]) {
	rerouted := f.reroutings(outside)
	has := func(p *pod) []label { return p.labels }
	live, coming := byLabel(services, f.live, has), byLabel(services, f.coming, has)
	former := byLabel(services, f.former, func(p *pod) []label { return slices.AppendSeq(slices.Clip(p.labels), maps.Keys(p.dropped)) })
	holders := make(map[*service]*ledger.Holder, len(services))
	selected, served := make([][]*pod, len(services)), map[qualifiedName]bool{}
	for _, e := range outside.objects {
		served[e.service] = served[e.service] || e.serving
	}
	for i, s := range services {
		if selected[i] = s.selected(live); len(selected[i]) == 0 {
			selected[i] = s.selected(coming)
		}
		if holders[s] = s.holder(selected[i]); len(s.selector) > 0 && served[s.qualifiedName] { // Proxies use other controllers' slices too.
			holders[s].Readiness = ledger.Ready
		}
	}
	hosts := f.shareOutsideAddresses(services, holders)
	f.leads = leads{}
	for i, s := range services {
		h, pods := holders[s], selected[i]
		switch {
		case h.Role != api.RoleFront: // Its own name is true whatever it has selected.
			s.dateByFormerPods(h, former)
		case len(s.selector) > 0:
			h.Front.Left = s.formerOwners(former)
		default:
			h.Front.Rerouted = rerouted[s.qualifiedName]
		}
		for _, p := range slices.Concat(pods, s.selected(former)) {
			h.Front.Edited = max(h.Front.Edited, p.Edited)
		}
		h.Front.Missed = f.Relisted || len(s.selector) == 0 && outside.relisted
		if len(s.selector) > 0 && len(pods) == 0 && served[s.qualifiedName] {
			f.leads.addShared(s.ownName(), api.Wildcard)
		}
		h.Front.Listeners = s.addVirtualIPs(f.leads, pods, hosts[s])
		f.Holders, f.crossings = append(f.Holders, h), append(f.crossings, s.crossings(h.Service, pods)...)
	}
	for _, h := range f.Holders {
		if h.Machine { // The route to itself keeps other clusters' node ports from it.
			f.leads.addShared(h.Service, h.Service)
		}
	}
	f.addEndpoints(services, holders, outside.objects)
	for _, p := range f.live {
		if p.hostNetwork && !p.Wait {
			f.leads.addShared(p.Service, kubename.Node(p.Node))
		}
	}
	f.Routes = f.leads.routes()
}

// addRoutes adds the routes on which all the live pods of a middlebox agree.
func (f *fleet) addRoutes() {
	agreed := map[string]map[uint16]ledger.Backend{}
	for _, p := range f.live {
		if routes, ok := agreed[p.Service]; ok {
			maps.DeleteFunc(routes, func(port uint16, to ledger.Backend) bool { return p.Routes[port] != to })
		} else if !p.Unsure {
			agreed[p.Service] = maps.Clone(p.Routes)
		}
	}
	for service, routes := range agreed {
		for port, to := range routes {
			f.Routes[ledger.Listener{Service: service, Port: port}] = to
		}
	}
	// A flow's port may be the Service's or the container's, so it has a route only if both lead the same way.
	for _, c := range f.crossings {
		if routes := agreed[c.Service]; routes[c.Port] != routes[c.target] {
			delete(f.Routes, c.Listener)
		}
	}
}

// ownerOf returns the owner of a Service, which is the one on record while it has no pods.
func (f *fleet) ownerOf(h *ledger.Holder) ledger.Owner {
	if !h.Unsure {
		return h.Owner
	}
	recorded, _ := f.recorded(h)
	return recorded
}
