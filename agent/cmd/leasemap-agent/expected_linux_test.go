package main

import (
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	appsclient "k8s.io/client-go/kubernetes/typed/apps/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func TestManifestsProbeIsAwaitedBeforeItReportsAndAgainAfterARestore(t *testing.T) {
	in, k := install(t), rig.StartKubernetes(t)
	archive := in.BackUp(t)
	daemons, err := appsclient.NewForConfigOrDie(k.Admin).DaemonSets("leasemap-probe").Get(t.Context(), "leasemap-probe", metav1.GetOptions{})
	rig.Check(t, err)
	pod := &corev1.Pod{ObjectMeta: daemons.Spec.Template.ObjectMeta, Spec: daemons.Spec.Template.Spec}
	pod.Name, pod.Spec.NodeName = "probe", "worker"
	pods := coreclient.NewForConfigOrDie(k.Admin).Pods(daemons.Namespace)
	pod, err = pods.Create(t.Context(), pod, metav1.CreateOptions{})
	rig.Check(t, err)
	pod.Status.HostIP = "10.9.0.1"
	_, err = pods.UpdateStatus(t.Context(), pod, metav1.UpdateOptions{})
	rig.Check(t, err)
	for _, v := range pod.Spec.Containers[0].Env {
		if v.ValueFrom.FieldRef.FieldPath == "status.hostIP" {
			t.Setenv(v.Name, pod.Status.HostIP)
		}
	}
	name, err := (&probeOptions{sourceFlags: sourceFlags{dir: t.TempDir()}, node: "worker"}).sourceName()
	rig.Check(t, err)
	isDeclared := func() error {
		answer, err := in.Sources(t.Context(), api.FlowSource, api.SourceDeclared, 0)
		return rig.Unless(len(answer.Sources) == 1 && answer.Sources[0].Name == name, "want %s declared: %v, %+v", name, err, answer)
	}
	worker := &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "worker", Labels: map[string]string{corev1.LabelTopologyZone: "east-b"}}}
	_, err = coreclient.NewForConfigOrDie(k.Admin).Nodes().Create(t.Context(), worker, metav1.CreateOptions{})
	rig.Check(t, err)

	in.start("kubernetes", t.TempDir(), "--kubeconfig", k.Kubeconfig(t))
	rig.Eventually(t, isDeclared)
	in.Restore(t, archive, func() {})
	rig.Eventually(t, isDeclared)
	rig.Eventually(t, func() error {
		answer, err := in.Edges(t.Context(), client.Query{})
		return rig.Unless(strings.Contains(warningOf(answer, api.WarnSourcesBehind), "(1 in zone east-b)"), "no warning has its zone: %v, %+v", err, answer.Warnings)
	})
}
