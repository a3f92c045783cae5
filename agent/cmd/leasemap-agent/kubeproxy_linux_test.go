package main

import (
	"net/netip"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

const (
	dnsService     = "10.96.0.10:53"
	metricsService = "10.96.0.13:8125"
)

// startServices returns an API server that has the fleet's nodes and Services.
func startServices(t *testing.T) *rig.Kubernetes {
	k := rig.StartKubernetes(t)
	for name, address := range map[string]string{"a": "192.168.0.1", "b": "192.168.0.2"} {
		_, err := k.CoreV1().Nodes().Create(t.Context(), &corev1.Node{
			ObjectMeta: metav1.ObjectMeta{Name: name}, Status: corev1.NodeStatus{Addresses: []corev1.NodeAddress{{Type: corev1.NodeInternalIP, Address: address}}},
		}, metav1.CreateOptions{})
		rig.Check(t, err)
	}
	addService(t, k, "checkout", checkoutService, "10.244.2.9:8080", 0)
	addService(t, k, "search", "10.96.0.14:80", "10.244.2.6:8080", 30080)
	addService(t, k, "dns", dnsService, "10.244.2.3:53", 0)
	addService(t, k, "metrics", metricsService, "10.244.2.4:8125", 0)
	addService(t, k, "empty", emptyService, "", 0)
	return k
}

// addService adds one for both TCP and UDP, with one endpoint or none.
func addService(t *testing.T, k *rig.Kubernetes, name, address, endpoint string, nodePort int32) {
	virtualIP := netip.MustParseAddrPort(address)
	service := &corev1.Service{ObjectMeta: metav1.ObjectMeta{Name: name}, Spec: corev1.ServiceSpec{ClusterIP: virtualIP.Addr().String()}}
	if nodePort != 0 {
		service.Spec.Type = corev1.ServiceTypeNodePort
	}
	slice := &discoveryv1.EndpointSlice{
		ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{discoveryv1.LabelServiceName: name}}, AddressType: discoveryv1.AddressTypeIPv4,
	}
	back, err := netip.ParseAddrPort(endpoint)
	for _, protocol := range []corev1.Protocol{corev1.ProtocolTCP, corev1.ProtocolUDP} {
		port := strings.ToLower(string(protocol))
		service.Spec.Ports = append(service.Spec.Ports, corev1.ServicePort{Name: port, Protocol: protocol, Port: int32(virtualIP.Port()), NodePort: nodePort})
		slice.Ports = append(slice.Ports, discoveryv1.EndpointPort{Name: &port, Protocol: &protocol, Port: new(int32(back.Port()))})
	}
	if err == nil {
		slice.Endpoints = []discoveryv1.Endpoint{{Addresses: []string{back.Addr().String()}}}
		_, err = k.DiscoveryV1().EndpointSlices(metav1.NamespaceDefault).Create(t.Context(), slice, metav1.CreateOptions{})
		rig.Check(t, err)
	}
	_, err = k.CoreV1().Services(metav1.NamespaceDefault).Create(t.Context(), service, metav1.CreateOptions{})
	rig.Check(t, err)
}

// startKubeProxy returns once each host has its rules.
func startKubeProxy(t *testing.T, k *rig.Kubernetes, mode string, hosts ...*host) {
	rig.Need(t, "kube-proxy", "iptables-nft")
	for _, h := range hosts {
		h.Relay(strings.TrimPrefix(k.Admin.Host, "https://"))
		h.Start("kube-proxy", "--kubeconfig", k.AdminKubeconfig(t), "--proxy-mode", mode, "--hostname-override", h.name, "--cluster-cidr", "10.244.0.0/16",
			// The size of conntrack's table is the whole kernel's, and not the namespace's. Zero leaves each of these alone.
			"--conntrack-max-per-core=0", "--conntrack-tcp-timeout-established=0", "--conntrack-tcp-timeout-close-wait=0", "--oom-score-adj=0")
	}
	for _, h := range hosts {
		rig.Eventually(t, func() error {
			rules := h.Nft("list ruleset")
			return rig.Unless(strings.Contains(rules, "10.96.0.12") && strings.Contains(rules, "10.96.0.13"), "kube-proxy has yet to write its rules:\n%s", rules)
		})
	}
}
