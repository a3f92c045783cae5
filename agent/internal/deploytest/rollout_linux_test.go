package deploytest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// awaitHealthy waits until so many of the five pods are ready, and the budget has counted them.
func (s *site) awaitHealthy(pods int32) {
	s.t.Helper()
	rig.Eventually(s.t, func() error {
		ready := slices.DeleteFunc(s.sync(), func(p corev1.Pod) bool { return !containerIsReady(p) })
		budget, err := s.api.PolicyV1().PodDisruptionBudgets("leasemap").Get(s.t.Context(), "leasemap", metav1.GetOptions{})
		rig.Check(s.t, err)
		return rig.Unless(len(ready) == int(pods) && budget.Status.CurrentHealthy == pods && budget.Status.ExpectedPods == 5,
			"%d pods are ready, and the budget is %+v", len(ready), budget.Status)
	})
}

// wantDrain checks whether a drain could take a pod.
func (s *site) wantDrain(pod string, allowed bool) {
	s.t.Helper()
	err := s.api.CoreV1().Pods("leasemap").EvictV1(s.t.Context(), &policyv1.Eviction{
		ObjectMeta: metav1.ObjectMeta{Name: pod}, DeleteOptions: &metav1.DeleteOptions{DryRun: []string{metav1.DryRunAll}},
	})
	if allowed && err != nil || !allowed && !apierrors.IsTooManyRequests(err) {
		s.t.Fatalf("evicting %s gives %v", pod, err)
	}
}

// awaitGuards waits until the last state that each guard has logged starts with a text.
func (s *site) awaitGuards(text string) {
	s.t.Helper()
	s.await(func() error {
		said := 0
		for name, pod := range s.running {
			states := strings.Split(pod.Output(), `"state":"`)
			if strings.HasPrefix(name, "leasemap-guard") && strings.HasPrefix(states[len(states)-1], text) {
				said++
			}
		}
		return rig.Unless(said == 2, "%d guards have said %q", said, text)
	})
}

func TestNoRolloutOfTheChartOrDrainTakesASecondNodeDown(t *testing.T) {
	t.Parallel()
	s := newSite(t, "leasemap")
	s.followManual("Installing")
	s.connectAsInManual()
	s.awaitHealthy(5)
	s.wantDrain("leasemap-2", true)
	began, stopLoad := time.Now(), startLoad(t, &s.Cluster)

	// A machine hangs, and Kubernetes goes on calling its pod ready. Only the guards know.
	s.lost["leasemap-0"] = true
	rig.Check(t, s.running["leasemap-0"].Signal(syscall.SIGSTOP))
	s.awaitHealthy(3)
	s.wantDrain("leasemap-2", false)
	for _, p := range s.sync() {
		if strings.HasPrefix(p.Name, "leasemap-guard") {
			s.wantDrain(p.Name, true)
		}
	}
	s.run("helm upgrade leasemap ./deploy -n leasemap -f values.yaml --set nodes.flags.rebuild-after=6m")
	s.awaitGuards("waiting: the cluster can't spare a node")

	// Its pod is seen to be down, and the one that replaces it does not start either.
	s.end("leasemap-0", syscall.SIGKILL)
	s.lost["leasemap-0"], s.broken["leasemap-0"] = false, true
	s.awaitGuards("waiting: leasemap-0 has not started")
	s.awaitHealthy(2)
	s.wantDrain("leasemap-1", false)
	s.wantDrain("leasemap-2", false)
	if len(s.stopped) > 0 {
		t.Fatalf("the nodes %v were stopped", s.stopped)
	}

	s.broken["leasemap-0"] = false
	set, err := s.api.AppsV1().StatefulSets("leasemap").Get(t.Context(), "leasemap", metav1.GetOptions{})
	rig.Check(t, err)
	s.awaitGuards("every node is ready, at the revision " + set.Status.UpdateRevision)
	if slices.Sort(s.stopped); !slices.Equal(s.stopped, founders[1:]) {
		t.Errorf("the nodes %v were stopped, want the other two once each", s.stopped)
	}
	for _, p := range s.sync() {
		if slices.Contains(founders, p.Name) && !slices.Contains(p.Spec.Containers[0].Args, "--rebuild-after=6m") {
			t.Errorf("%s lacks the new flag", p.Name)
		}
	}
	s.awaitHealthy(5)
	want := stopLoad()
	rig.WantEdges(t, s.Final(t, began), want)
}

// claims returns the UID of each volume claim, by name.
func (s *site) claims() map[string]types.UID {
	list, err := s.api.CoreV1().PersistentVolumeClaims("").List(s.t.Context(), metav1.ListOptions{})
	rig.Check(s.t, err)
	claims := map[string]types.UID{}
	for _, claim := range list.Items {
		if claim.DeletionTimestamp == nil {
			claims[claim.Name] = claim.UID
		}
	}
	return claims
}

// The programs are this release's throughout. The tests in test/upgrade open an earlier release's data.
func TestChartTakesOverTheVolumesOfAnEarlierReleasesManifests(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.4.1", "0.5.1"} {
		t.Run(release, func(t *testing.T) { takeOver(t, release) })
	}
}

func takeOver(t *testing.T, release string) {
	t.Parallel()
	s := newSite(t, "leasemap")
	s.run(`leasemap credentials creds map.leasemap.svc,localhost$(printf ',leasemap-%d.leasemap.leasemap.svc' 0 1 2)
		manifests='` + rig.Repo("agent/internal/deploytest/testdata", release) + `'
		kubectl apply -f "$manifests/0-namespaces.yaml"
		kubectl -n leasemap create secret generic leasemap-node --from-file creds/hosts/map.leasemap.svc
		kubectl -n leasemap create secret generic leasemap-guard --from-file creds/ca.pem --from-file creds/read.token
		kubectl -n leasemap create configmap leasemap-create --from-literal LEASEMAP_CREATE=true
		kubectl apply -f "$manifests"`)
	s.connectAsInManual()
	s.await(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := s.Init(ctx)
		return err
	})
	s.awaitHealthy(5)
	began, stopLoad := time.Now(), startLoad(t, &s.Cluster)
	s.await(func() error {
		answer, err := s.Edges(t.Context(), client.Query{})
		return rig.Unless(len(answer.Edges) > 0, "no flow is counted: %v", err)
	})
	ended, want, claims := time.Now(), stopLoad(), s.claims()
	spool := func() string {
		probes, err := s.api.AppsV1().DaemonSets("leasemap-probe").Get(t.Context(), "leasemap-probe", metav1.GetOptions{})
		rig.Check(t, err)
		return probes.Spec.Template.Spec.Volumes[0].HostPath.Path
	}
	oldSpool := spool()
	// The first releases named no strategy, so the API server filled one in.
	sets := s.api.AppsV1().StatefulSets("leasemap")
	_, err := sets.Patch(t.Context(), "leasemap", types.MergePatchType, []byte(`{"spec": {"updateStrategy": null}}`), metav1.PatchOptions{})
	rig.Check(t, err)

	s.outage = true
	s.followManual("Moving from the manifests")
	if len(s.stopped) != 3 {
		t.Errorf("only %v had stopped when the chart was installed", s.stopped)
	}
	s.awaitZones(3)
	s.awaitHealthy(5)
	set, err := sets.Get(t.Context(), "leasemap", metav1.GetOptions{})
	rig.Check(t, err)
	if set.Spec.UpdateStrategy.Type != "OnDelete" || *set.Spec.Replicas != 3 {
		t.Errorf("the StatefulSet has %d replicas and the strategy %v", *set.Spec.Replicas, set.Spec.UpdateStrategy)
	}
	if spool() != oldSpool {
		t.Errorf("the probes' spools have moved from %s to %s", oldSpool, spool())
	}
	var answer api.EdgesAnswer
	s.await(func() error {
		answer, err = s.Edges(t.Context(), client.Query{From: began, To: ended})
		return rig.Unless(err == nil && answer.IsFinal(), "not final: %v, %+v", err, answer)
	})
	rig.WantEdges(t, answer, want)

	// kubectl made this Service, and must not go on owning its fields.
	s.run("helm upgrade leasemap ./deploy -n leasemap -f values.yaml --set nodes.service.type=NodePort")
	s.run("helm uninstall leasemap -n leasemap")
	now := s.claims()
	if delete(now, "leasemap-leases-standby"); len(claims) != 4 || !maps.Equal(now, claims) {
		t.Errorf("the claims were %v, and are %v", claims, now)
	}
}
