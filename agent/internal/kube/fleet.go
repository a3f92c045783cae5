package kube

import (
	"maps"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/ledger"
)

// maxOwners bounds a chain of controllers, which the API allows to be a loop.
const maxOwners = 8

// A fleet is a snapshot in the making.
type fleet struct {
	ledger.Snapshot
	serviceLabel     string
	controllers      map[types.UID]*metav1.OwnerReference
	controllersKnown time.Time
	// live holds the pods that have an address and have not finished.
	live []namedPod
}

type namedPod struct {
	*pod
	ledger.Owner
	unsure bool
}

func (f *fleet) addPods(pods view[*pod]) {
	for _, p := range pods.objects {
		f.addPod(p, false)
	}
	for _, p := range pods.deleted {
		if p.finished {
			f.addPod(p, true)
		}
	}
}

func (f *fleet) addPod(p *pod, deleted bool) {
	if p.finished && p.until.IsZero() {
		return // Its lease ends when it was last known to run.
	}
	name, sure := f.serviceOf(p)
	h := ledger.Holder{
		Workload: string(p.uid), Owner: ledger.Owner{Service: p.namespace + "/" + name, Role: p.role}, Unsure: !sure,
		Addresses: p.addresses, From: p.from, Until: p.until,
	}
	// A controller is made before its pods, so one that is missing is either deleted,
	// or on its way through another watch.
	h.Wait = !sure && (deleted || f.controllersKnown.Before(p.seen))
	if !p.finished && len(p.addresses) > 0 {
		f.live = append(f.live, namedPod{p, h.Owner, h.Unsure})
	}
	if !p.hostNetwork {
		f.Holders = append(f.Holders, h)
	}
}

// serviceOf returns the pod's label or the name of its top controller. It is not
// sure if a controller on the way is missing.
func (f *fleet) serviceOf(p *pod) (name string, sure bool) {
	if name := p.labels[f.serviceLabel]; name != "" {
		return name, true
	}
	name = p.name
	for owner, steps := p.controller, 0; owner != nil && steps < maxOwners; steps++ {
		kind := schema.FromAPIVersionAndKind(owner.APIVersion, owner.Kind).GroupKind()
		if kind == (schema.GroupKind{Kind: "Node"}) {
			break // The mirror of a static pod.
		}
		next, found := f.controllers[owner.UID]
		if !found {
			return owner.Name, controllerKinds[kind] == ""
		}
		name, owner = owner.Name, next
	}
	return name, true
}

type label struct{ namespace, key, value string }

// addServices gives each Service's cluster addresses to the service behind it.
func (f *fleet) addServices(services map[types.UID]*service) {
	labelled := map[label][]*namedPod{}
	for _, s := range services {
		for key, value := range s.selector {
			labelled[label{s.namespace, key, value}] = nil
		}
	}
	for i, p := range f.live {
		for key, value := range p.labels {
			if pods, used := labelled[label{p.namespace, key, value}]; used {
				labelled[label{p.namespace, key, value}] = append(pods, &f.live[i])
			}
		}
	}
	for _, s := range services {
		// The suffix keeps a Service apart from a controller of the same name.
		h := ledger.Holder{Workload: string(s.uid), Owner: ledger.Owner{Service: s.namespace + "/" + s.name + ".svc"}, Addresses: s.addresses}
		switch owners := s.owners(labelled); len(owners) {
		case 0:
			// When a service's pods have all died, its callers matter most.
			h.Unsure = len(s.selector) > 0
		case 1:
			for owner := range owners {
				h.Owner = owner
			}
		}
		f.Holders = append(f.Holders, h)
	}
}

// owners returns the services of the pods that s selects.
func (s *service) owners(labelled map[label][]*namedPod) map[ledger.Owner]bool {
	var candidates []*namedPod
	first := true
	for key, value := range s.selector {
		if pods := labelled[label{s.namespace, key, value}]; first || len(pods) < len(candidates) {
			candidates, first = pods, false
		}
	}
	owners := map[ledger.Owner]bool{}
	for _, p := range candidates {
		if !p.unsure && s.selects(p.pod) {
			owners[p.Owner] = true
		}
	}
	return owners
}

func (s *service) selects(p *pod) bool {
	for key, value := range s.selector {
		if has, ok := p.labels[key]; !ok || has != value {
			return false
		}
	}
	return true
}

// addRoutes adds the routes on which all the live pods of a middlebox agree.
func (f *fleet) addRoutes() {
	agreed := map[string]map[uint16]ledger.Backend{}
	for _, p := range f.live {
		if routes, ok := agreed[p.Service]; ok {
			maps.DeleteFunc(routes, func(port uint16, to ledger.Backend) bool { return p.routes[port] != to })
		} else if !p.unsure {
			agreed[p.Service] = maps.Clone(p.routes)
		}
	}
	f.Routes = map[ledger.Listener]ledger.Backend{}
	for service, routes := range agreed {
		for port, to := range routes {
			f.Routes[ledger.Listener{Service: service, Port: port}] = to
		}
	}
}
