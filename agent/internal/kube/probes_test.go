package kube

import (
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/ledger"
)

func TestAProbeIsAnnouncedAgainAsItRestartsInItsPod(t *testing.T) {
	created := time.Unix(1_800_000_000, 0)
	p := &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{CreationTimestamp: metav1.NewTime(created), Annotations: map[string]string{probeAnnotation: "true"}},
		Spec:       corev1.PodSpec{HostNetwork: true, NodeName: "n1"},
		Status:     corev1.PodStatus{HostIP: "10.0.0.1"},
	}
	for _, since := range []time.Time{created, created.Add(time.Hour)} {
		if since != created {
			p.Status.ContainerStatuses = []corev1.ContainerStatus{{State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: metav1.NewTime(since)}}}}
		}
		if got := (&Source{cluster: "east"}).expectedProbe(p); got == nil || !got.Since.Equal(since.Add(ledger.Rounding)) || got.Address.String() != "10.0.0.1" {
			t.Errorf("a probe that began at %v is announced as %+v", since, got)
		}
	}
}
