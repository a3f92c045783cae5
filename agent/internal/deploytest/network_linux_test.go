package deploytest

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// mapAddress stands for the cluster IP of the Service map.
const mapAddress = "10.96.255.1"

var founders = []string{"leasemap-0", "leasemap-1", "leasemap-2"}

// A podNetwork stands in for the network plugin, DNS and kube-proxy. It has no way out.
type podNetwork struct {
	namespace string
	router    *rig.Machine
	// machines has a network namespace for each name of a pod, also of one that asks for its host's.
	machines map[string]podMachine
	rule     string
}

type podMachine struct {
	*rig.Machine
	address string
}

func (n *podNetwork) machine(pod string) podMachine {
	if _, ok := n.machines[pod]; !ok {
		address := fmt.Sprint("10.0.0.", 1+len(n.machines))
		n.machines[pod] = podMachine{n.router.Guest(address), address}
	}
	return n.machines[pod]
}

// hostOf returns the name that the headless Service gives a node.
func (n *podNetwork) hostOf(node string) string { return node + ".leasemap." + n.namespace + ".svc" }

// hosts returns a pod's /etc/hosts, which has room for a fourth node.
func (n *podNetwork) hosts() []byte {
	text := fmt.Appendf(nil, "%s map.%s.svc\n", mapAddress, n.namespace)
	for _, node := range append([]string{"leasemap-3"}, founders...) {
		text = fmt.Appendln(text, n.machine(node).address, n.hostOf(node))
	}
	return text
}

// route leads the Service map to the nodes that are ready, in turn.
func (n *podNetwork) route(pods []corev1.Pod) {
	var backends []string
	for _, p := range pods {
		if p.Labels[nameLabel] == "leasemap" && containerIsReady(p) && p.DeletionTimestamp == nil {
			backends = append(backends, fmt.Sprint(len(backends), " : ", n.machine(p.Name).address))
		}
	}
	rule := "dnat to 10.0.0.254" // The router refuses.
	if len(backends) > 0 {
		rule = fmt.Sprintf("dnat to numgen inc mod %d map { %s }", len(backends), strings.Join(backends, ", "))
	}
	if rule != n.rule {
		n.router.Nft(fmt.Sprintf("add table ip services; flush table ip services; table ip services { chain before { type nat hook prerouting priority -100; ip daddr %s %s; }; }", mapAddress, rule))
		n.rule = rule
	}
}

// clientOn returns a client that connects from a machine.
func clientOn(m *rig.Machine, config *tls.Config) *http.Client {
	return &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{
		TLSClientConfig: config, DisableKeepAlives: true,
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) { return m.Dial(address) },
	}}
}
