package kube

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
)

// A pod exits at 100 s, which is reported as progress is about to get there.
func TestExitThatIsReportedJustWithinTheDelayKeepsItsTime(t *testing.T) {
	reported := 100 + playDelay.Seconds() - 0.1
	report := func(p *play, pod *corev1.Pod) {
		p.Helper()
		p.see(reported - 0.1)
		vouched, late := p.Progress(), len(p.Late())
		if vouched.Before(at(99)) || vouched.After(at(100)) {
			p.Errorf("progress is at %v, and not just before the exit", vouched)
		}
		p.see(reported, pod)
		if got := p.Late()[late:]; len(got) > 0 {
			p.Errorf("%+v came after progress to %v", got, vouched)
		}
	}

	t.Run("after the next tenant", func(t *testing.T) {
		p, pod := newPlay(t), podOf("api", one, runs(0))
		p.see(10, pod)
		pod.DeletionTimestamp = new(stamp(133))
		p.see(103.5, pod, podOf("etl", one, runs(103)))
		pod.Status.ContainerStatuses[0] = ran(0, 100)
		report(p, succeeded(pod))
		p.want(one, "api", 100)
		p.want(one, nobody, 101)
		p.want(one, "etl", 103)
	})
	t.Run("with a restart at another address", func(t *testing.T) {
		p := newPlay(t)
		p.see(10, podOf("auth", one, runs(0)))
		report(p, podOf("auth", two, again(ran(0, 100), runs(103))))
		p.want(one, "auth", 100)
		p.want(one, nobody, 103)
		p.want(two, nobody, 102.999)
		p.want(two, "auth", reported)
	})
}
