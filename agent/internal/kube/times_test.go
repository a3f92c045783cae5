package kube

import (
	"context"
	"log/slog"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/leasemap/leasemap/api"
)

func lateExit(s *scene) {
	started := ago(60)
	p := s.run(named("api"), started, "10.23.0.1")
	s.catchUp()
	s.remove("api", 30)
	finished, next := ago(3), ago(0)
	s.run(named("etl"), next, "10.23.0.1")
	s.catchUp()
	s.report(p, exited(corev1.PodSucceeded, started, finished, "10.23.0.1"))
	s.catchUp()
	s.want("10.23.0.1", finished, "api")
	s.want("10.23.0.1", finished.Add(time.Second), nobody)
	s.want("10.23.0.1", next, "etl")
}

func newAddress(s *scene) {
	started := ago(60)
	p := s.run(named("auth"), started, "10.24.0.1")
	s.catchUp()
	finished, again := ago(3), ago(0)
	status := running(again, "10.24.0.2")
	status.ContainerStatuses[0].RestartCount = 1
	status.ContainerStatuses[0].LastTerminationState = exited(corev1.PodRunning, started, finished).ContainerStatuses[0].State
	s.report(p, status)
	s.catchUp()
	s.want("10.24.0.1", finished, "auth")
	s.want("10.24.0.1", again, nobody)
	s.want("10.24.0.2", again.Add(-1), nobody)
	s.want("10.24.0.2", time.Now(), "auth")
}

func ownRestartPolicy(s *scene) {
	main := template.Spec.Containers[0]
	main.RestartPolicy = new(corev1.ContainerRestartPolicyAlways)
	started := ago(60)
	p := s.create(named("trainer"), corev1.PodSpec{RestartPolicy: corev1.RestartPolicyNever, Containers: []corev1.Container{main}})
	p = s.report(p, exited(corev1.PodRunning, started, ago(2), "10.25.0.1"))
	s.catchUp()
	between := time.Now()
	s.catchUp()
	s.want("10.25.0.1", between, "trainer")
	if ends := s.Sent(func(c api.Claim) bool { return !c.Sure.Until.IsZero() && c.Workload == string(p.UID) }); len(ends) > 0 {
		s.Errorf("the pod lost its lease while it waited to restart: %+v", ends)
	}
}

// Answers warn of a source whose progress has stood still for 20 s.
func TestProgressGoesOnWithoutBookmarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var version int
		m := &mirror[int]{reduce: func(runtime.Object) int { return 0 }, log: slog.New(slog.DiscardHandler)}
		m.list = func(context.Context, metav1.ListOptions) (runtime.Object, error) {
			version++ // Objects of other kinds change all the time.
			time.Sleep(time.Second)
			return &corev1.PodList{ListMeta: metav1.ListMeta{ResourceVersion: strconv.Itoa(version)}}, nil
		}
		m.watch = func(context.Context, metav1.ListOptions) (watch.Interface, error) {
			w := watch.NewFake()
			time.AfterFunc(watchSeconds*time.Second, w.Stop)
			return w, nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		go m.run(ctx)
		known, advanced := time.Time{}, time.Now()
		for range 120 {
			time.Sleep(time.Second)
			if now := m.take().known; now.After(known) {
				known, advanced = now, time.Now()
			}
			if idle := time.Since(advanced); idle > 15*time.Second {
				t.Errorf("there was no progress for %v", idle)
				break
			}
		}
		cancel()
		time.Sleep(time.Minute)
	})
}
