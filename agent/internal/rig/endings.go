package rig

import (
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// An Ending is a way for a pod with an init container to end, other than by a dated exit.
type Ending struct {
	// before and after are its main container, given a time soon after the init container's exit.
	before, after func(started metav1.Time) corev1.ContainerStatus
	// phase is the last one. The pod is deleted first if deleted is set.
	phase   corev1.PodPhase
	deleted bool
}

func runs(started metav1.Time) corev1.ContainerStatus {
	return corev1.ContainerStatus{State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: started}}}
}

func waits(reason string) func(metav1.Time) corev1.ContainerStatus {
	return func(metav1.Time) corev1.ContainerStatus {
		return corev1.ContainerStatus{State: corev1.ContainerState{Waiting: &corev1.ContainerStateWaiting{Reason: reason}}}
	}
}

func exits(at metav1.Time) corev1.ContainerState {
	return corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{StartedAt: at, FinishedAt: at}}
}

func isLost(metav1.Time) corev1.ContainerStatus {
	unknown := corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{Reason: "ContainerStatusUnknown", ExitCode: 137}}
	return corev1.ContainerStatus{State: unknown, LastTerminationState: unknown, RestartCount: 1}
}

func backsOff(started metav1.Time) corev1.ContainerStatus {
	c := waits("CrashLoopBackOff")(started)
	c.LastTerminationState, c.RestartCount = exits(started), 9
	return c
}

func hasCrashed(started metav1.Time) corev1.ContainerStatus {
	return corev1.ContainerStatus{State: exits(started), RestartCount: 9}
}

// Endings has them by a name that a pod can have.
var Endings = map[string]Ending{
	"node-deleted":          {runs, runs, corev1.PodFailed, false},
	"status-unknown":        {runs, isLost, corev1.PodFailed, false},
	"lost-in-deletion":      {runs, isLost, corev1.PodFailed, true},
	"deleted-pulling":       {waits("ImagePullBackOff"), waits("ImagePullBackOff"), corev1.PodPending, true},
	"deleted-backing-off":   {backsOff, backsOff, corev1.PodRunning, true},
	"deleted-in-crash-loop": {backsOff, hasCrashed, corev1.PodFailed, true},
	"evicted-in-crash-loop": {backsOff, hasCrashed, corev1.PodFailed, false},
}

// RunUntil makes a pod on a node of its own name, whose init container ran at a time. It
// returns a function that reports the pod's end.
func (k *Kubernetes) RunUntil(t *testing.T, e Ending, namespace, name, address string, started time.Time) (end func()) {
	t.Helper()
	pods := k.CoreV1().Pods(namespace)
	pod, err := pods.Create(t.Context(), &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: name}, Spec: corev1.PodSpec{
		NodeName: name, InitContainers: []corev1.Container{{Name: "init", Image: "example"}}, Containers: []corev1.Container{{Name: "main", Image: "example"}},
	}}, metav1.CreateOptions{})
	Check(t, err)
	report := func(phase corev1.PodPhase, container func(metav1.Time) corev1.ContainerStatus) {
		main := container(metav1.NewTime(started.Add(2 * time.Second)))
		main.Name, pod.ResourceVersion = "main", ""
		pod.Status.Phase, pod.Status.PodIP, pod.Status.ContainerStatuses = phase, address, []corev1.ContainerStatus{main}
		pod.Status.InitContainerStatuses = []corev1.ContainerStatus{{Name: "init", State: exits(metav1.NewTime(started))}}
		_, err := pods.UpdateStatus(t.Context(), pod, metav1.UpdateOptions{})
		Check(t, err)
	}
	report(corev1.PodRunning, e.before)
	return func() {
		if e.deleted {
			Check(t, pods.Delete(t.Context(), name, metav1.DeleteOptions{}))
		}
		report(e.phase, e.after)
	}
}
