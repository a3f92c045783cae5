package kube

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	discoveryv1 "k8s.io/api/discovery/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// maxSharedNames bounds the Services that a shared host is named after, so that its name fits.
const maxSharedNames = 2

// endpoints is what matters here of an EndpointSlice that was not made from a selector.
type endpoints struct {
	uid     string
	service qualifiedName
	// addresses holds them all, and outside those that are not said to be Kubernetes objects'.
	addresses, outside addresses
	// serving is true if any of them is ready.
	serving bool
	// ports holds the names of the Service's ports that lead to them.
	ports []string
	// targets holds the UIDs of the objects that it names.
	targets []string
	// created is when it was made. This version is from edited or later, and each address that a watch brought from its added or later.
	created, edited hop.Time
	added           map[netip.Prefix]hop.Time
	// shrunk is when this version arrived, if it lacks some addresses of the one before, and still has others.
	shrunk hop.Time
	// lost is when the last version arrived that lacked an address of the one before.
	lost hop.Time
}

func reduceEndpoints(o runtime.Object) *endpoints {
	slice := o.(*discoveryv1.EndpointSlice)
	e := &endpoints{uid: string(slice.UID), service: qualifiedName{slice.Namespace, slice.Labels[discoveryv1.LabelServiceName]}, created: created(slice)}
	for _, endpoint := range slice.Endpoints {
		e.serving = e.serving || *cmp.Or(endpoint.Conditions.Ready, new(true))
		if e.addresses.add(ledger.Heard, endpoint.Addresses...); endpoint.TargetRef == nil {
			e.outside.add(ledger.Heard, endpoint.Addresses...)
		} else {
			e.targets = append(e.targets, string(endpoint.TargetRef.UID))
		}
	}
	for _, port := range slice.Ports {
		e.ports = append(e.ports, *cmp.Or(port.Name, new("")))
	}
	e.addresses.dateAsMade(slice)
	e.edited = lastWrite(slice, "")
	for key := range slice.Labels {
		if strings.HasPrefix(key, "multicluster.kubernetes.io/") {
			e.outside = nil // They are another cluster's pods, which its own source names.
		}
	}
	return e
}

// rostersOf dates each slice's addresses from below. A list can't, so the ledger keeps those times, and knows what a slice lacked.
func rostersOf(all []*endpoints, recorded func(string, ledger.Address) ledger.Entry) map[string]ledger.Roster {
	rosters := make(map[string]ledger.Roster, len(all))
	for _, e := range all {
		rosters[e.uid] = make(ledger.Roster, len(e.addresses))
		for _, a := range e.addresses {
			entry := recorded(e.uid, a)
			entry.After = max(entry.After, e.created, e.added[a.Range])
			rosters[e.uid][a.Range] = entry
		}
	}
	return rosters
}

// An endpoint is one address that Services with no selector list.
type endpoint struct {
	ledger.Address
	// listedBy has all those Services, and claimedBy the ones that may name the address.
	listedBy  []lister
	claimedBy []*service
	// owner is the service under which calls to it are counted, if that is known.
	owner string
	// shared says that the owner has other calls too.
	shared bool
	// pod is the one that holds it, if any.
	pod *ledger.Holder
}

// A lister is a Service, one of its slices, the roster of that, and a time by which it had the address.
type lister struct {
	service *service
	*endpoints
	roster    ledger.Roster
	writtenBy hop.Time
}

// means reports whether the slice can be meant for e's pod. One that is older, or of the same second, may list a former tenant.
func (l lister) means(e *endpoint) bool {
	return e.pod == nil || e.pod.Created < l.roster[e.Range].After || slices.Contains(l.targets, e.pod.Workload)
}

// addEndpoints gives each endpoint one owner: whoever in the fleet holds its address, or the one Service
// that claims it, or else a service of its own. Every other Service that lists it gets a route there.
func (f *fleet) addEndpoints(services []*service, holders map[*service]*ledger.Holder, all []*endpoints) {
	list, byAddress := listEndpoints(services, all, f.Rosters)
	for _, h := range f.Holders {
		for _, a := range h.Addresses {
			if e := byAddress[a.Range]; e != nil && h.Finished == 0 && !h.Deleted && !h.Unreachable {
				if e.owner, e.shared = h.Service, h.Machine; h.Member { // Pods come after nodes, whose addresses they may take.
					e.pod = h
				}
			}
		}
	}
	// The calls that a host refuses itself must not look like those that its Service rejects on the way to another.
	routed := map[*service]bool{}
	for _, e := range list {
		for _, l := range e.listedBy {
			routed[l.service] = routed[l.service] || len(l.ports) > 0 && !e.shared && (e.owner != "" || len(e.claimedBy) > 1)
		}
	}
	for _, e := range list {
		switch {
		case e.pod != nil && len(e.claimedBy) > 0:
			f.Holders = append(f.Holders, e.standby())
		case e.owner != "":
		case len(e.claimedBy) == 0:
			e.owner, e.shared = api.Wildcard, true
		case len(e.claimedBy) == 1 && !routed[e.claimedBy[0]]:
			h := holders[e.claimedBy[0]]
			e.owner, h.Addresses = h.Service, append(h.Addresses, e.Address)
		default:
			e.owner = e.sharedName()
			f.Holders = append(f.Holders, &ledger.Holder{
				Workload: e.owner, Owner: ledger.Owner{Service: e.owner}, Addresses: addresses{e.Address}, Front: &ledger.VirtualIP{},
			})
		}
		e.addRoutes(f.leads)
	}
	endWildcards(list, f.leads)
	for _, e := range list {
		e.dropFormerRoutes(f.leads, holders)
	}
}

// endWildcards finds the endpoints that can no longer account for a port's record, since that has had another backend beside them.
func endWildcards(list []*endpoint, to leads) {
	backed := map[ledger.Listener]bool{}
	for _, e := range list {
		for _, l := range e.listedBy {
			for _, from := range l.listeners() {
				backed[from] = backed[from] || e.pod != nil || len(to[from]) > 0
			}
		}
	}
	for _, e := range list {
		for _, l := range e.listedBy {
			entry := l.roster[e.Range]
			if entry.Led == api.Wildcard && e.pod == nil && slices.ContainsFunc(l.listeners(), func(from ledger.Listener) bool { return backed[from] }) {
				l.roster[e.Range] = ledger.Entry{After: entry.After}
			}
		}
	}
}

// standby returns a holder that may have e whenever its pod has not. The pod may have gone already, and be reported late.
func (e *endpoint) standby() *ledger.Holder {
	name, possible := e.sharedName(), e.Address
	possible.Written = hop.Forever
	return &ledger.Holder{Workload: name + "/listed", Owner: ledger.Owner{Service: name}, Addresses: addresses{possible}, Created: e.Written}
}

// addRoutes leads to e those ports of each Service that its slice names. A dead pod's address looks
// like an outside host's, so while it stays listed it also leads to the service that it last led to.
func (e *endpoint) addRoutes(to leads) {
	for _, l := range e.listedBy {
		name, entry, ports := l.service.ownName(), l.roster[e.Range], l.listeners()
		direct := name != e.owner && !e.shared && l.means(e) && len(ports) > 0
		if direct && e.pod != nil {
			entry.Led = e.owner
		} else if e.pod != nil && e.owner != entry.Led && e.pod.Created < l.writtenBy {
			entry.Led = "" // It may have been listed anew, for this pod.
		}
		if l.roster[e.Range] = entry; !direct && name != e.owner {
			to.addShared(name, e.owner)
		}
		for _, from := range ports {
			if direct {
				to.add(from, e.owner)
			}
			if entry.Led != "" && entry.Led != api.Wildcard {
				to.add(from, entry.Led)
			}
		}
	}
}

// dropFormerRoutes has the ports that lead to e keep no route that is only on record. Only a port with no endpoints does.
func (e *endpoint) dropFormerRoutes(to leads, holders map[*service]*ledger.Holder) {
	for _, l := range e.listedBy {
		for _, from := range holders[l.service].Front.Listeners {
			listens := func(p servicePort) bool {
				return from.Port == p.port || from.Service == everyNode && from.Port == p.nodePort
			}
			if len(to[from]) == 0 && l.roster[e.Range].Led != api.Wildcard && slices.ContainsFunc(l.namedPorts(), listens) {
				delete(to, from)
			}
		}
	}
}

func (l lister) namedPorts() []servicePort {
	return slices.DeleteFunc(slices.Clone(l.service.ports), func(p servicePort) bool { return !slices.Contains(l.ports, p.name) })
}

// listeners returns the ports at the Service's own addresses that its slice names.
func (l lister) listeners() (all []ledger.Listener) {
	for _, port := range l.namedPorts() {
		all = append(all, ledger.Listener{Service: l.service.ownName(), Port: port.port})
	}
	return all
}

// listEndpoints returns the endpoints of the Services that have no selector.
func listEndpoints(services []*service, all []*endpoints, rosters map[string]ledger.Roster) (list []*endpoint, byAddress map[netip.Prefix]*endpoint) {
	behind := map[qualifiedName][]*endpoints{}
	for _, slice := range all {
		behind[slice.service] = append(behind[slice.service], slice)
	}
	byAddress = map[netip.Prefix]*endpoint{}
	for _, s := range services {
		if len(s.selector) > 0 {
			continue
		}
		for _, slice := range behind[s.qualifiedName] {
			for _, a := range slice.addresses {
				e := byAddress[a.Range]
				if e == nil {
					e = &endpoint{Address: a}
					list, byAddress[a.Range] = append(list, e), e
				}
				e.Written = min(e.Written, a.Written)
				e.listedBy = append(e.listedBy, lister{s, slice, rosters[slice.uid], a.Written})
			}
			for i := 0; i < len(slice.outside) && s.leadsOutside; i++ {
				e := byAddress[slice.outside[i].Range]
				e.claimedBy = slices.Compact(append(e.claimedBy, s))
			}
		}
	}
	return list, byAddress
}

// sharedName has no namespace, so it stays as more namespaces get such a Service. It has the
// address, since Services of one name may lead to different hosts.
func (e *endpoint) sharedName() string {
	var names []string
	for _, s := range e.claimedBy {
		names = append(names, kubename.Service(s.name))
	}
	slices.Sort(names)
	names = slices.Compact(names)
	at := "@" + e.Range.Addr().String()
	if name := strings.Join(names, "+") + at; len(names) <= maxSharedNames && fitsName(name) {
		return name
	}
	return "svc" + at
}
