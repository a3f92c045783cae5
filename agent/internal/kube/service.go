package kube

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"unique"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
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
	selector         []label
	addresses        addresses
	ports, nodePorts []uint16
	// targets has the container's port for each of ports.
	targets []intstr.IntOrString
	front   ledger.Front
	// leadsOutside is true if its endpoints are its own to name.
	leadsOutside bool
}

func reduceService(o runtime.Object) *service {
	object := o.(*corev1.Service)
	s := &service{
		uid: string(object.UID), qualifiedName: qualifiedName{object.Namespace, object.Name}, selector: labelsOf(object.Namespace, object.Spec.Selector),
		leadsOutside: len(object.Spec.Selector) == 0 && object.Annotations[endpointsAnnotation] != "ignore",
		front:        ledger.Front{Version: digest(object.ResourceVersion), Selector: digest(object.Spec.Selector)},
	}
	for _, p := range object.Spec.Ports {
		s.targets = append(s.targets, p.TargetPort)
		if s.ports = append(s.ports, uint16(p.Port)); p.NodePort != 0 {
			s.nodePorts = append(s.nodePorts, uint16(p.NodePort))
		}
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
		for i, port := range s.ports {
			c := crossing{ledger.Listener{Service: owner, Port: port}, uint16(s.targets[i].IntVal)}
			if s.targets[i].Type == intstr.String {
				c.target = p.portNames[s.targets[i].StrVal]
			}
			if c.target != port && !slices.Contains(list, c) {
				list = append(list, c)
			}
		}
	}
	return list
}

// selected returns the pods that s selects. labelled lists them by label.
func (s *service) selected(labelled map[label][]*pod) []*pod {
	if len(s.selector) == 0 {
		return nil
	}
	rarest := slices.MinFunc(s.selector, func(a, b label) int { return len(labelled[a]) - len(labelled[b]) })
	return slices.DeleteFunc(slices.Clone(labelled[rarest]), func(p *pod) bool {
		return slices.ContainsFunc(s.selector, func(l label) bool { return !slices.Contains(p.labels, l) })
	})
}

// ownName has a suffix that keeps a Service apart from a controller of the same name.
func (s *service) ownName() string { return s.namespace + "/" + s.name + ".svc" }

// everyNode stands for them all in the route of a node port.
const everyNode = "node:" + api.Wildcard

// addFronts says whose calls are rejected under another name while s has no ready pods: at its node
// ports, and at its own if it is over several services. Without pods, the routes stay as they were.
// It returns the listeners.
func (s *service) addFronts(routes map[ledger.Listener]ledger.Backend, pods []*pod) (listeners []ledger.Listener) {
	var behind []string
	for _, p := range pods {
		if !p.Unsure && !slices.Contains(behind, p.Service) {
			behind = append(behind, p.Service)
		}
	}
	slices.Sort(behind)
	to := ledger.Backend{Service: strings.Join(behind, ",")}
	for _, port := range s.nodePorts {
		listeners = append(listeners, ledger.Listener{Service: everyNode, Port: port})
	}
	for i := 0; i < len(s.ports) && len(behind) != 1; i++ {
		listeners = append(listeners, ledger.Listener{Service: s.ownName(), Port: s.ports[i]})
	}
	for _, l := range listeners {
		routes[l] = to
	}
	return listeners
}

// holder returns s as a part of the one service that its pods belong to, or else as a
// service of its own.
func (s *service) holder(pods []*pod, outside []*endpoints) *ledger.Holder {
	h := &ledger.Holder{Workload: s.uid, Name: s.name, Owner: ledger.Owner{Service: s.ownName()}, Addresses: s.addresses, Front: new(s.front)}
	if s.leadsOutside {
		all := slices.Clone(s.addresses)
		for _, e := range outside {
			all = append(all, e.addresses...)
		}
		h.Addresses = all.distinct()
	}
	if len(s.selector) == 0 {
		return h
	}
	h.Readiness = ledger.Unready
	if slices.ContainsFunc(pods, func(p *pod) bool { return p.ready }) {
		h.Readiness = ledger.Ready
	}
	pods = slices.DeleteFunc(slices.Clone(pods), func(p *pod) bool { return p.Unsure })
	if len(pods) == 0 {
		h.Unsure = true // When a service's pods have all died, its callers matter most.
	} else if !slices.ContainsFunc(pods, func(p *pod) bool { return p.Owner != pods[0].Owner }) {
		h.Owner = pods[0].Owner
	}
	return h
}

// endpoints are the addresses in an EndpointSlice that are not Kubernetes objects'.
type endpoints struct {
	service   qualifiedName
	addresses addresses
}

func reduceEndpoints(o runtime.Object) *endpoints {
	slice := o.(*discoveryv1.EndpointSlice)
	e := &endpoints{service: qualifiedName{slice.Namespace, slice.Labels[discoveryv1.LabelServiceName]}}
	for key := range slice.Labels {
		if strings.HasPrefix(key, "multicluster.kubernetes.io/") {
			return e // They are another cluster's pods, which its own source names.
		}
	}
	for _, endpoint := range slice.Endpoints {
		if endpoint.TargetRef == nil {
			e.addresses.add(ledger.Heard, endpoint.Addresses...)
		}
	}
	return e
}
