package deploytest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/client"
)

// zoneFlagOn runs the pod's first container as a machine's kubelet would, and returns the --zone of its second.
func zoneFlagOn(t *testing.T, k *rig.Kubernetes, agent, machine string) string {
	pod, shared := podOf(t, k, "StatefulSet/leasemap").Spec, t.TempDir()
	argsOf := func(c corev1.Container) []string {
		line := strings.Join(c.Args, "\n")
		for _, v := range c.Env {
			if v.ValueFrom.FieldRef.FieldPath == "spec.nodeName" {
				line = strings.ReplaceAll(line, "$("+v.Name+")", machine)
			}
		}
		for _, m := range c.VolumeMounts {
			if slices.ContainsFunc(pod.Volumes, func(v corev1.Volume) bool { return v.Name == m.Name && v.EmptyDir != nil }) {
				line = strings.ReplaceAll(line, m.MountPath, shared)
			}
		}
		return strings.Split(line, "\n")
	}
	for _, c := range pod.InitContainers {
		rig.Run(t, agent, append(argsOf(c), "--kubeconfig", k.KubeconfigOf(t, pod.ServiceAccountName))...)
	}
	for _, arg := range argsOf(pod.Containers[0]) {
		if strings.HasPrefix(arg, "--zone=") {
			return arg
		}
	}
	t.Fatal("a node gets no --zone")
	return ""
}

func TestNodesHaveTheZonesOfTheirMachines(t *testing.T) {
	t.Parallel()
	k, program, agent := rig.StartKubernetes(t), rig.Build(t, ".", "leasemap"), rig.Build(t, "agent", "leasemap-agent")
	zones := []string{"east-1", "east-2", ""}
	var flags, peers, addresses []string
	for i, zone := range zones {
		machine := &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprint("machine-", i)}}
		if zone != "" {
			machine.Labels = map[string]string{corev1.LabelTopologyZone: zone}
		}
		_, err := k.CoreV1().Nodes().Create(t.Context(), machine, metav1.CreateOptions{})
		rig.Check(t, err)
		flags = append(flags, zoneFlagOn(t, k, agent, machine.Name))
	}
	for range zones {
		peers, addresses = append(peers, rig.FreeAddress(t)), append(addresses, rig.FreeAddress(t))
	}
	for i, flag := range flags {
		rig.Start(t, program, "serve", flag, "--data", t.TempDir(), "--name", fmt.Sprint("node-", i),
			"--listen", addresses[i], "--peer-listen", peers[i], "--peers", strings.Join(peers, ","))
	}
	rig.Run(t, program, "init", "--to", addresses[0])
	c, err := client.New(client.Config{Nodes: addresses})
	rig.Check(t, err)
	defer c.Close()
	rig.Eventually(t, func() error {
		status, err := c.Status(t.Context())
		var got []string
		for _, n := range status.Nodes {
			got = append(got, n.Zone)
		}
		return rig.Unless(slices.Equal(got, zones), "the nodes have the zones %q (%v)", got, err)
	})
}
