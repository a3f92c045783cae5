package kube

import (
	"iter"
	"slices"
	"unique"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"
)

// A containerPort is the head of a list of the ports that a pod declares. Pods share one copy.
type containerPort struct {
	name     string
	protocol corev1.Protocol
	number   uint16
	next     unique.Handle[containerPort]
}

func portsOf(p *corev1.Pod) (list unique.Handle[containerPort]) {
	sidecars := slices.DeleteFunc(slices.Clone(p.Spec.InitContainers), func(c corev1.Container) bool {
		return c.RestartPolicy == nil || *c.RestartPolicy != corev1.ContainerRestartPolicyAlways
	})
	// Kubernetes takes the first port of a name, and looks at sidecars last.
	for _, c := range slices.Backward(slices.Concat(p.Spec.Containers, sidecars)) {
		for _, port := range slices.Backward(c.Ports) {
			list = unique.Make(containerPort{port.Name, port.Protocol, uint16(port.ContainerPort), list})
		}
	}
	return list
}

func (p *pod) declaredPorts() iter.Seq[containerPort] {
	return func(yield func(containerPort) bool) {
		var end unique.Handle[containerPort]
		for at := p.ports; at != end && yield(at.Value()); {
			at = at.Value().next
		}
	}
}

// A servicePort is one port of a Service. Its nodePort is 0 if it has none.
type servicePort struct {
	name           string
	port, nodePort uint16
	protocol       corev1.Protocol
	target         intstr.IntOrString
}

// targetIn returns the port of p that gets the calls. A pod that lacks a named port gets none.
func (s servicePort) targetIn(p *pod) (port uint16, ok bool) {
	if s.target.Type == intstr.Int {
		return uint16(s.target.IntVal), true
	}
	for declared := range p.declaredPorts() {
		if declared.name == s.target.StrVal && declared.protocol == s.protocol {
			return declared.number, true
		}
	}
	return 0, false
}

func (s servicePort) reaches(p *pod) bool {
	_, ok := s.targetIn(p)
	return ok
}
