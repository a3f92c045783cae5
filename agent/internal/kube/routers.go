package kube

import (
	"cmp"
	"context"
	"encoding/json"
	"reflect"
	"slices"

	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file reads Ingresses, and the Gateways and routes of the Gateway API.

const gatewayGroup = "gateway.networking.k8s.io"

// gatewayVersions are tried in order. Each kind has had these fields in all of them.
var gatewayVersions = []string{"v1", "v1beta1", "v1alpha2"}

// gatewayResources has the protocols of the listeners to which each one attaches.
var gatewayResources = map[string][]string{
	"gateways": nil, "httproutes": {"HTTP", "HTTPS"}, "grpcroutes": {"HTTP", "HTTPS"}, "tlsroutes": {"TLS"}, "tcproutes": {"TCP", "TLS"}, "udproutes": {"UDP"},
}

// A router is what matters here of a Gateway, a route, or an Ingress, which is both.
type router struct {
	routerSpec
	// seen is when it was last found to have changed.
	seen hop.Time
	// published is when its status was last written, or 0 if that is not on record.
	published hop.Time
}

type routerSpec struct {
	qualifiedName
	// addresses are the IPs and host names at which its controller has said that it serves the listeners.
	addresses []string
	listeners []gatewayListener
	// parents and protocols select the listeners that lead to backends. An Ingress has neither, and its own do.
	parents   []parentRef
	protocols []string
	// backends has the zero value for one that is no Service.
	backends []backendRef
}

type gatewayListener struct {
	Name, Protocol string
	Port           uint16
	AllowedRoutes  json.RawMessage
}

// transport returns "" for a protocol that routes don't describe, such as a mesh's own.
func (l gatewayListener) transport() corev1.Protocol {
	switch l.Protocol {
	case "HTTP", "HTTPS", "TLS", "TCP":
		return corev1.ProtocolTCP
	case "UDP":
		return corev1.ProtocolUDP
	}
	return ""
}

// byPort reports whether a call's port is all that the listener goes by.
func (l gatewayListener) byPort() bool { return l.Protocol == string(l.transport()) }

type parentRef struct {
	gateway qualifiedName
	section string
	port    uint16
	// accepted is true if the controller has taken this generation of the route, and all its backends.
	accepted bool
}

type backendRef struct {
	qualifiedName
	port     uint16
	portName string
}

func (r *router) succeed(earlier *router, watched bool) {
	if watched && !r.differs(earlier) {
		r.seen = earlier.seen
	}
}

func (r *router) differs(o *router) bool { return !reflect.DeepEqual(r.routerSpec, o.routerSpec) }

func (s *Source) reduceIngress(o runtime.Object) *router {
	object := o.(*networkingv1.Ingress)
	r := &router{seen: hop.At(s.now()), published: lastWrite(object, "status")}
	r.listeners = []gatewayListener{{Protocol: "HTTP", Port: 80}, {Protocol: "HTTPS", Port: 443}}
	for _, at := range object.Status.LoadBalancer.Ingress {
		r.addresses = append(r.addresses, cmp.Or(at.IP, at.Hostname))
	}
	add := func(b *networkingv1.IngressBackend) {
		if b != nil && b.Service != nil {
			r.backends = append(r.backends, backendRef{qualifiedName{object.Namespace, b.Service.Name}, uint16(b.Service.Port.Number), b.Service.Port.Name})
		}
	}
	add(object.Spec.DefaultBackend)
	for _, rule := range object.Spec.Rules {
		for i := 0; rule.HTTP != nil && i < len(rule.HTTP.Paths); i++ {
			add(&rule.HTTP.Paths[i].Backend)
		}
	}
	return r
}

// An objectRef is a ParentReference or a BackendRef of the Gateway API.
type objectRef struct {
	Group                              *string
	Kind, Namespace, Name, SectionName string
	Port                               uint16
	Weight                             *int
}

// in returns the object that the reference names from a namespace, if that is of the default group and kind.
func (ref objectRef) in(namespace, group, kind string) (name qualifiedName, ok bool) {
	if *cmp.Or(ref.Group, &group) != group || cmp.Or(ref.Kind, kind) != kind {
		return name, false
	}
	return qualifiedName{cmp.Or(ref.Namespace, namespace), ref.Name}, true
}

type gatewayObject struct {
	Spec struct {
		Listeners  []gatewayListener
		ParentRefs []objectRef
		Rules      []struct{ BackendRefs []objectRef }
	}
	Status struct {
		Addresses []struct{ Value string }
		Parents   []struct {
			ParentRef  objectRef
			Conditions []metav1.Condition
		}
	}
}

// reduceGatewayObject logs an object that does not fit the Gateway API's schema, and takes it to be empty.
func (s *Source) reduceGatewayObject(resource string, o runtime.Object) *router {
	object, fields := o.(*unstructured.Unstructured), gatewayObject{}
	r := &router{seen: hop.At(s.now()), published: lastWrite(object, "status")}
	r.qualifiedName, r.protocols = qualifiedName{object.GetNamespace(), object.GetName()}, gatewayResources[resource]
	if err := decodeFields(object, &fields); err != nil {
		s.log.Warn("ignoring an object", "resource", resource, "name", r.namespace+"/"+r.name, "reason", err)
		return r
	}
	r.listeners = fields.Spec.Listeners
	for _, at := range fields.Status.Addresses {
		r.addresses = append(r.addresses, at.Value)
	}
	for _, ref := range fields.Spec.ParentRefs {
		if parent, ok := fields.parent(ref, object); ok {
			r.parents = append(r.parents, parent)
		}
	}
	for _, rule := range fields.Spec.Rules {
		for _, ref := range rule.BackendRefs {
			if name, _ := ref.in(r.namespace, "", "Service"); ref.Weight == nil || *ref.Weight > 0 {
				r.backends = append(r.backends, backendRef{qualifiedName: name, port: ref.Port})
			}
		}
	}
	return r
}

func decodeFields(object *unstructured.Unstructured, fields *gatewayObject) error {
	text, err := object.MarshalJSON()
	if err != nil {
		return err
	}
	return json.Unmarshal(text, fields)
}

// parent returns false for one that is no Gateway, or whose controller has refused this generation of the route.
// A former controller may have left its verdict too, so one counts only if all agree.
func (fields *gatewayObject) parent(ref objectRef, route metav1.Object) (parentRef, bool) {
	read := func(ref objectRef) (parentRef, bool) {
		gateway, ok := ref.in(route.GetNamespace(), gatewayGroup, "Gateway")
		return parentRef{gateway: gateway, section: ref.SectionName, port: ref.Port}, ok
	}
	parent, ok := read(ref)
	judged, accepted, refused := false, true, true
	for _, status := range fields.Status.Parents {
		if other, _ := read(status.ParentRef); other == parent {
			current := slices.DeleteFunc(slices.Clone(status.Conditions), func(c metav1.Condition) bool { return c.ObservedGeneration != route.GetGeneration() })
			accepted = accepted && meta.IsStatusConditionTrue(current, "Accepted") && !meta.IsStatusConditionFalse(current, "ResolvedRefs")
			judged, refused = true, refused && meta.IsStatusConditionFalse(current, "Accepted")
		}
	}
	parent.accepted = judged && accepted
	return parent, ok && (!judged || !refused)
}

// anyVersion is the client of a resource of the Gateway API, in whichever version the cluster serves it.
type anyVersion struct {
	client   dynamic.Interface
	resource string
	// served is an index into gatewayVersions.
	served int
}

func (a *anyVersion) current() dynamic.ResourceInterface {
	return a.client.Resource(schema.GroupVersionResource{Group: gatewayGroup, Version: gatewayVersions[a.served], Resource: a.resource})
}

func (a *anyVersion) List(ctx context.Context, o metav1.ListOptions) (list *unstructured.UnstructuredList, err error) {
	for range gatewayVersions {
		if list, err = a.current().List(ctx, o); !apierrors.IsNotFound(err) {
			break
		}
		a.served = (a.served + 1) % len(gatewayVersions)
	}
	return list, err
}

func (a *anyVersion) Watch(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
	return a.current().Watch(ctx, o)
}
