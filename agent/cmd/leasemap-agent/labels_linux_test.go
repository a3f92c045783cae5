package main

import (
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func (in *installation) awaitLabels(service, team, tier string) {
	in.t.Helper()
	rig.Eventually(in.t, func() error {
		answer, err := in.Edges(in.t.Context(), client.Query{Callee: service})
		return rig.Unless(err == nil && answer.Labels[service] == api.Labels{Team: team, Tier: tier}, "the labels are %v: %v", answer.Labels, err)
	})
}

func (in *installation) awaitWorkload(address, zone, version string) {
	in.t.Helper()
	rig.Eventually(in.t, func() error {
		answer, err := in.Whois(in.t.Context(), netip.MustParseAddr(address), time.Time{})
		return rig.Unless(err == nil && answer.Zone == zone && answer.Version == version, "%s is %+v: %v", address, answer.Holder, err)
	})
}

func TestKubernetesLabelsReachTheMap(t *testing.T) {
	t.Parallel()
	in, r := install(t), newRegion(t, "east", 1, map[string]string{"cart": "10.0.0.7"})
	pods, patch := r.CoreV1().Pods("default"), func(labels string) []byte { return []byte(`{"metadata": {"labels": {` + labels + `}}}`) }
	relabel := func(labels string) {
		_, err := pods.Patch(t.Context(), "cart", types.MergePatchType, patch(labels), metav1.PatchOptions{})
		rig.Check(t, err)
	}
	relabel(`"owner": "shop", "tier": "1", "version": "v7"`)
	in.start("kubernetes", t.TempDir(), "--kubeconfig", r.Kubeconfig(t), "--delay", "2s", "--team-label", "squad,owner", "--service-prefix", "east/")
	in.awaitLabels("east/default/cart", "shop", "1")
	_, err := r.CoreV1().Nodes().Patch(t.Context(), "worker", types.MergePatchType, patch(`"topology.kubernetes.io/zone": "east-1a"`), metav1.PatchOptions{})
	rig.Check(t, err)
	in.awaitWorkload("10.0.0.7", "east-1a", "v7")
	relabel(`"squad": "basket", "tier": null`)
	in.awaitLabels("east/default/cart", "basket", "")

	rig.Check(t, pods.Delete(t.Context(), "cart", *metav1.NewDeleteOptions(0)))
	in.awaitWorkload("10.0.0.7", "", "")
	in.awaitProgress(api.LeaseSource, 1)
	in.awaitLabels("east/default/cart", "basket", "")
}

func TestStaticLabelsReachTheMap(t *testing.T) {
	t.Parallel()
	in, dir, file := install(t), t.TempDir(), filepath.Join(t.TempDir(), "machines")
	rig.Check(t, os.WriteFile(file, []byte("10.0.0.1 db team=data zone=a version=16\n10.0.0.2,db,tier=0,zone=b\n10.0.0.3 lb proxy 80=db team=Edge\n"), 0o600))
	agent := in.start("static", dir, file)
	in.awaitLabels("db", "data", "0")
	in.awaitLabels("lb", "Edge", "")
	in.awaitWorkload("10.0.0.1", "a", "16")
	in.awaitWorkload("10.0.0.2", "b", "")

	rig.Check(t, agent.Stop(syscall.SIGTERM))
	rig.Check(t, os.WriteFile(file, []byte("10.0.0.1 db version=17\n"), 0o600))
	in.start("static", dir, file)
	in.awaitLabels("db", "", "")
	in.awaitWorkload("10.0.0.1", "", "17")
}
