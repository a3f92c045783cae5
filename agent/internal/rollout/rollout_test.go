package rollout

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// podsOf reads a list of "REVISION STATE".
func podsOf(list string) (pods []corev1.Pod) {
	for i, text := range strings.Split(list, ", ") {
		revision, state, _ := strings.Cut(text, " ")
		pod := corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprint("pod-", i), Labels: map[string]string{appsv1.StatefulSetRevisionLabel: revision}}}
		if state != "pending" {
			pod.Status.ContainerStatuses = []corev1.ContainerStatus{{Started: new(state != "crashing")}}
		}
		if state == "ready" {
			pod.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}}
		}
		if state == "stopping" {
			pod.DeletionTimestamp = &metav1.Time{}
		}
		pods = append(pods, pod)
	}
	return pods
}

func TestWhichPodGoesNext(t *testing.T) {
	set := &appsv1.StatefulSet{Spec: appsv1.StatefulSetSpec{Replicas: new(int32(3))}, Status: appsv1.StatefulSetStatus{UpdateRevision: "new"}}
	outcome := func(pods []corev1.Pod) string {
		switch pod, err := next(set, pods); {
		case pod != nil:
			return "evict " + pod.Name
		case err != nil:
			return err.Error()
		}
		return "done"
	}
	const controller = "the StatefulSet's controller has yet to act"
	for _, c := range []struct{ story, pods, want string }{
		{"a rollout begins", "old ready, old ready, old ready", "evict pod-2"},
		{"a node catches up", "old ready, old ready, new started", "pod-2 is not ready"},
		{"it goes on", "old ready, old ready, new ready", "evict pod-1"},
		{"the last catches up", "new started, new ready, new ready", "pod-0 is not ready"},
		{"it ends", "new ready, new ready, new ready", "done"},
		{"a node that is down goes first", "old crashing, old ready, old ready", "evict pod-0"},
		{"a bad revision does not spread when the others lose their quorum", "old started, old started, new crashing", "pod-2 has not started"},
		{"nor does an image that can't be pulled", "old started, old started, new pending", "pod-2 has not started"},
		{"nor one that has yet to be tried", "old started, old started, old stopping", "pod-2 is stopping"},
		{"nor one whose pod has yet to be made", "old started, old started", controller},
		{"a fix reaches nodes that can't be ready alone", "old crashing, old crashing, new started", "evict pod-1"},
	} {
		backwards := podsOf(c.pods)
		slices.Reverse(backwards)
		if got, again := outcome(podsOf(c.pods)), outcome(backwards); got != c.want || again != c.want {
			t.Errorf("%s: got %q, and %q in another order; want %q", c.story, got, again, c.want)
		}
	}
	set.Generation++
	if got := outcome(podsOf("old ready, new ready, new ready")); got != controller {
		t.Errorf("a revision that is itself outdated gives %q", got)
	}
}
