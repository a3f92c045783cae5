package kube

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"
)

const edge = "ns/edge"

func TestRouteEndsWhenAPodThatDisagreesStarted(t *testing.T) {
	p := newPlay(t)
	p.see(10, routing("443=old 80=web", podOf("edge-1", one, runs(0))))
	p.see(40)
	p.see(41, routing("443=new 80=web", podOf("edge-2", two, runs(20))))
	p.wantRoute(edge, 443, "old", 19)
	p.wantRoute(edge, 443, "", 20, 39, 50)
	p.wantRoute(edge, 80, "web", 20, 39, 50)
}

func TestRouteSkipsTheRunOfAPodThatIsFirstSeenFinished(t *testing.T) {
	p := newPlay(t)
	p.see(10, routing("443=old", podOf("edge-1", one, runs(0))))
	p.see(41, routing("443=new", succeeded(podOf("edge-2", two, ran(20, 30)))))
	p.wantRoute(edge, 443, "old", 19, 31, 50)
	p.wantRoute(edge, 443, "", 20, 30.5)
}

func TestRouteThatWasJustSetDoesNotSpanAGap(t *testing.T) {
	p := newPlay(t)
	p.lag = 3e9
	p.see(10, routing("443=old", podOf("edge-1", one, runs(0))))
	p.stop()
	p.remove("edge-1")
	p.start()
	p.see(60)
	p.wantRoute(edge, 443, "", 11, 59)
}

func TestPodCountsInTheRoutesOfTheServiceOnRecord(t *testing.T) {
	p, draining := newPlay(t), routing("443=old", podOf("edge-1", one, runs(0)))
	p.see(10, draining, routing("443=new", podOf("edge-2", two, runs(0))))
	draining.Labels, draining.OwnerReferences = nil, ownedBy("", "apps/v1", "ReplicaSet", custom("deleted")).OwnerReferences
	p.see(20, draining)
	p.want(one, "edge", 30)
	p.wantRoute(edge, 443, "", 30)
}

func TestPortThatAServiceLeadsElsewhereHasNoRoute(t *testing.T) {
	for _, target := range []intstr.IntOrString{intstr.FromInt32(9000), intstr.FromString("search")} {
		p, gateway := newPlay(t), routing("8080=checkout 9000=search 9001=search", podOf("edge", one, runs(0)))
		gateway.Spec.Containers = []corev1.Container{{Ports: []corev1.ContainerPort{{Name: "search", ContainerPort: 9000}}}}
		p.see(10, gateway, serviceOf("front", two, "edge", corev1.ServicePort{Port: 8080, TargetPort: target}, corev1.ServicePort{Port: 9001, TargetPort: target}))
		p.wantRoute(edge, 8080, "", 20)
		p.wantRoute(edge, 9000, "search", 20)
		p.wantRoute(edge, 9001, "search", 20)
	}
}
