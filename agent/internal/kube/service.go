package kube

import (
	"fmt"
	"hash/fnv"
	"slices"
	"unique"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// endpointsAnnotation, set to "ignore" on a Service, leaves its outside endpoints for
// another source to name.
const endpointsAnnotation = "leasemap/endpoints"

// A label is a key and value in one namespace. Objects share one copy.
type label = unique.Handle[[3]string]

func labelsOf(namespace string, labels map[string]string) []label {
	list := make([]label, 0, len(labels))
	for key, value := range labels {
		list = append(list, unique.Make([3]string{namespace, key, value}))
	}
	return list
}

// A service is what matters here of a Service.
type service struct {
	uid string
	qualifiedName
	selector  []label
	addresses addresses
	ports     []servicePort
	virtualIP ledger.VirtualIP
	// created and edited are as a Holder's.
	created, edited hop.Time
	// leadsOutside is true if its endpoints are its own to name.
	leadsOutside bool
	// takesUnready is true if its pods get calls whether they are ready or not.
	takesUnready bool
}

func reduceService(o runtime.Object) *service {
	object := o.(*corev1.Service)
	s := &service{
		uid: string(object.UID), qualifiedName: qualifiedName{object.Namespace, object.Name}, selector: labelsOf(object.Namespace, object.Spec.Selector),
		leadsOutside: len(object.Spec.Selector) == 0 && object.Annotations[endpointsAnnotation] != "ignore",
		created:      created(object),
		takesUnready: object.Spec.PublishNotReadyAddresses,
		virtualIP:    ledger.VirtualIP{Version: digest(object.ResourceVersion), Selector: digest(object.Spec.Selector)},
	}
	for _, p := range object.Spec.Ports {
		s.ports = append(s.ports, servicePort{p.Name, uint16(p.Port), uint16(p.NodePort), p.Protocol, p.TargetPort})
	}
	s.addresses.add(ledger.Assigned, object.Spec.ClusterIPs...)
	s.addresses.add(ledger.Heard, object.Spec.ExternalIPs...)
	for _, ingress := range object.Status.LoadBalancer.Ingress {
		s.addresses.add(ledger.Heard, ingress.IP)
	}
	return s
}

// digest returns a hash of v that is the same in every run.
func digest(v any) uint64 {
	h := fnv.New64a()
	_, _ = fmt.Fprintf(h, "%q", v)
	return h.Sum64()
}

// A crossing is a Service's port that leads to a container's port of another number.
type crossing struct {
	ledger.Listener
	target uint16
}

// crossings returns those of s, whose addresses are owner's, into the pods that have routes.
func (s *service) crossings(owner string, pods []*pod) (list []crossing) {
	for _, p := range pods {
		if len(p.Routes) == 0 || p.Service != owner || len(s.addresses) == 0 {
			continue
		}
		for _, port := range s.ports {
			target, reached := port.targetIn(p)
			c := crossing{ledger.Listener{Service: owner, Port: port.port}, target}
			if reached && target != port.port && !slices.Contains(list, c) {
				list = append(list, c)
			}
		}
	}
	return list
}

// selected returns the pods that s selects and may send calls to. labelled lists them by label.
func (s *service) selected(labelled map[label][]*pod) []*pod {
	if len(s.selector) == 0 {
		return nil
	}
	rarest := slices.MinFunc(s.selector, func(a, b label) int { return len(labelled[a]) - len(labelled[b]) })
	return slices.DeleteFunc(slices.Clone(labelled[rarest]), func(p *pod) bool {
		return slices.ContainsFunc(s.selector, func(l label) bool { return !slices.Contains(p.labels, l) }) || !s.reaches(p)
	})
}

func (s *service) reaches(p *pod) bool {
	return len(s.ports) == 0 || slices.ContainsFunc(s.ports, func(port servicePort) bool { return port.reaches(p) })
}

func (s *service) ownName() string { return kubename.Service(s.namespace + "/" + s.name) }

// addVirtualIPs says where the calls to each port of s go: those to a node port, those to the hosts that own its outside
// addresses, and those to its own addresses if it is over several services. Without pods, the routes stay as they were.
// It returns the listeners that are its own.
func (s *service) addVirtualIPs(to leads, pods []*pod, hosts []string) (listeners []ledger.Listener) {
	pods = slices.DeleteFunc(slices.Clone(pods), func(p *pod) bool { return p.Unsure })
	ownName := len(pods) == 0 || slices.ContainsFunc(pods, func(p *pod) bool { return p.Owner != pods[0].Owner })
	for _, port := range s.ports {
		var behind []string
		for _, p := range pods {
			if port.reaches(p) {
				behind = append(behind, p.Service)
			}
		}
		add := func(l ledger.Listener) {
			to.add(l, behind...)
			listeners = append(listeners, l)
		}
		if port.nodePort != 0 {
			add(ledger.Listener{Service: everyNode, Port: port.nodePort})
		}
		for _, host := range hosts {
			add(ledger.Listener{Service: host, Port: port.port})
		}
		if ownName {
			add(ledger.Listener{Service: s.ownName(), Port: port.port})
		}
	}
	return listeners
}

// holder returns s as a part of the one service that its pods belong to, or else as a
// service of its own.
func (s *service) holder(pods []*pod) *ledger.Holder {
	h := &ledger.Holder{
		Workload: s.uid, Name: s.name, Owner: ledger.Owner{Service: s.ownName(), Role: api.RoleFront},
		Addresses: slices.Clip(s.addresses), Front: new(s.virtualIP), Created: s.created, Edited: s.edited,
	}
	if len(s.selector) == 0 {
		return h
	}
	h.Readiness = ledger.Unready
	if slices.ContainsFunc(pods, func(p *pod) bool { return p.ready || s.takesUnready && p.attached && !p.finished }) {
		h.Readiness = ledger.Ready
	}
	pods = slices.DeleteFunc(slices.Clone(pods), func(p *pod) bool { return p.Unsure })
	if len(pods) == 0 {
		h.Unsure = true // When a service's pods have all died, its callers matter most.
	} else if !slices.ContainsFunc(pods, func(p *pod) bool { return p.Owner != pods[0].Owner }) {
		h.Owner = pods[0].Owner
		dateByPods(h, pods)
	}
	return h
}
