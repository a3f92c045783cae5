package kube

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
)

func TestLastDeleteDoesNotUndateACleanExit(t *testing.T) {
	for exit, firstSecond := range map[float64]string{24: "next", 19: nobody} { // The second exit was a crash.
		p := newPlay(t)
		old := func(c corev1.ContainerStatus, deadline float64, grace int64) *corev1.Pod {
			pod := podOf("old", one, again(ran(-9, -5), c))
			pod.DeletionTimestamp, pod.DeletionGracePeriodSeconds = new(stamp(deadline)), &grace
			return pod
		}
		p.see(15, podOf("old", one, again(ran(-9, -5), runs(0))))
		p.see(20, old(runs(0), 50, 30))
		last := old(ran(0, exit), 27, 0)
		last.Status.Phase, p.now = corev1.PodFailed, at(27.1)
		p.put(last)
		p.remove("old")
		p.see(27.5, podOf("next", one, runs(27)))
		p.see(30)
		p.want(one, firstSecond, 27.2)
	}
}
