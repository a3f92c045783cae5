package kube

import (
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestCiliumNodeGivesTheNodesAddress(t *testing.T) {
	t.Parallel()
	k := rig.StartKubernetes(t)
	post := func(path, body string) {
		rig.Eventually(t, func() error { return k.RESTClient().Post().AbsPath(path).Body([]byte(body)).Do(t.Context()).Error() })
	}
	post("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", `{"metadata": {"name": "ciliumnodes.cilium.io"}, "spec": {
		"group": "cilium.io", "scope": "Cluster", "names": {"plural": "ciliumnodes", "kind": "CiliumNode"}, "versions": [{"name": "v2",
		"served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}}]}}`)
	post("/apis/cilium.io/v2/ciliumnodes", `{"apiVersion": "cilium.io/v2", "kind": "CiliumNode", "metadata": {"name": "n1"},
		"spec": {"addresses": [{"type": "CiliumInternalIP", "ip": "10.3.0.179"}, {"type": "Other", "ip": "10.3.0.180"}, 7]}}`)
	_, err := k.CoreV1().Nodes().Create(t.Context(), &corev1.Node{ObjectMeta: named("n1"), Spec: corev1.NodeSpec{PodCIDR: "10.3.0.0/24"}}, metav1.CreateOptions{})
	rig.Check(t, err)
	s := newScene(t, k, "cilium")
	s.want("10.3.0.179", time.Now(), "node:n1")
	s.want("10.3.0.180", time.Now(), nobody)
	s.want("10.3.0.1", time.Now(), nobody)
}

func TestNodeUnderCiliumHasNoBridge(t *testing.T) {
	p, node := newPlay(t), nodeOf("n1", corev1.ConditionTrue)
	node.Spec.PodCIDRs = []string{"10.3.0.0/24"}
	node.Status.Conditions = append(node.Status.Conditions, corev1.NodeCondition{Type: corev1.NodeNetworkUnavailable, Reason: "CiliumIsUp"})
	p.see(10, node)
	p.want("10.3.0.1", nobody, 15)
}
