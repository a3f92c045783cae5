package kube

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/rest"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

// delay is the --delay of the sources under test.
const delay = 5 * time.Second

// longDelays is for the scenes that report an exit 3 s after it. A busy machine must not make that too late.
var longDelays = map[string]time.Duration{"exit-is-reported-after-the-next-tenant": time.Minute, "pod-restarts-at-another-address": time.Minute}

// A scene is one test's namespace, and its own lease source on a shared API server.
type scene struct {
	*testing.T
	*rig.Recorder
	k         *rig.Kubernetes
	namespace string
	dir       string
	delay     time.Duration
	network   network
	stop      func()
}

func newScene(t *testing.T, k *rig.Kubernetes, namespace string) *scene {
	s := &scene{T: t, Recorder: rig.NewRecorder(t), k: k, namespace: namespace, dir: t.TempDir(), delay: cmp.Or(longDelays[namespace], delay)}
	_, err := k.CoreV1().Namespaces().Create(t.Context(), &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: namespace}}, metav1.CreateOptions{})
	rig.Check(t, err)
	s.start()
	t.Cleanup(func() { s.stop() })
	rig.Eventually(t, func() error { return rig.Unless(!s.Progress().IsZero(), "no progress was stated") })
	// Scenes date pods a few seconds back, and the source can't vouch for the seconds before its first list.
	listed := time.Now()
	rig.Eventually(t, func() error {
		return rig.Unless(s.Progress().After(listed) || s.Progress().Add(s.delay).After(listed.Add(2*delay)), "progress is stuck at %v", s.Progress())
	})
	return s
}

func (s *scene) start() {
	config, log := rest.CopyConfig(s.k.Agent), slog.New(slog.NewTextHandler(s.Output(), nil))
	config.Wrap(func(next http.RoundTripper) http.RoundTripper { return route{&s.network, next} })
	source, err := New(config, "team.example/service", log)
	rig.Check(s.T, err)
	source.pods.reduce = func(o runtime.Object) *pod {
		p := source.reducePod(o)
		if p.namespace != s.namespace {
			p.Holder = ledger.Holder{Workload: p.Workload} // Or another scene's pod may be taken for a stray.
		}
		return p
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() {
		done <- source.Run(ctx, ledger.Config{Source: "test", Dir: s.dir, Delay: s.delay, Interval: 100 * time.Millisecond, Client: s.Client, Log: log})
	}()
	s.stop = sync.OnceFunc(func() {
		cancel()
		rig.Check(s.T, <-done)
	})
}

// catchUp waits until the source has sent all that has happened.
func (s *scene) catchUp() {
	s.Helper()
	now := time.Now()
	rig.Eventually(s.T, func() error {
		return rig.Unless(s.Progress().Add(s.delay).After(now), "progress is stuck at %v", s.Progress())
	})
}

// want checks who held an address at a time. Names without "(" or ":" are in the namespace.
func (s *scene) want(address string, at time.Time, service string) {
	s.Helper()
	if !strings.ContainsAny(service, "(:") {
		service = s.namespace + "/" + service
	}
	if got := s.Owner(address, at).Service; got != service {
		s.Errorf("at %s, %s belongs to %s, want %s", at.Format(time.StampMilli), address, got, service)
	}
}

// run makes a pod, and reports it as a kubelet would once its container has started.
func (s *scene) run(meta metav1.ObjectMeta, started time.Time, addresses ...string) *corev1.Pod {
	s.Helper()
	return s.report(s.create(meta, corev1.PodSpec{}), running(started, addresses...))
}

func (s *scene) create(meta metav1.ObjectMeta, spec corev1.PodSpec) *corev1.Pod {
	s.Helper()
	spec.NodeName = cmp.Or(spec.NodeName, "worker")
	if spec.Containers == nil {
		spec.Containers = template.Spec.Containers
	}
	p, err := s.k.CoreV1().Pods(s.namespace).Create(s.Context(), &corev1.Pod{ObjectMeta: meta, Spec: spec}, metav1.CreateOptions{})
	rig.Check(s.T, err)
	return p
}

func (s *scene) report(p *corev1.Pod, status corev1.PodStatus) *corev1.Pod {
	s.Helper()
	status.QOSClass = p.Status.QOSClass
	p.Status, p.ResourceVersion = status, ""
	p, err := s.k.CoreV1().Pods(s.namespace).UpdateStatus(s.Context(), p, metav1.UpdateOptions{})
	rig.Check(s.T, err)
	return p
}

func (s *scene) remove(name string, graceSeconds int64) {
	s.Helper()
	rig.Check(s.T, s.k.CoreV1().Pods(s.namespace).Delete(s.Context(), name, metav1.DeleteOptions{GracePeriodSeconds: &graceSeconds}))
}

var template = corev1.PodTemplateSpec{
	ObjectMeta: metav1.ObjectMeta{Labels: map[string]string{"made": "here"}},
	Spec:       corev1.PodSpec{Containers: []corev1.Container{{Name: "main", Image: "example"}}},
}

func named(name string) metav1.ObjectMeta { return metav1.ObjectMeta{Name: name} }

func running(started time.Time, addresses ...string) corev1.PodStatus {
	status := corev1.PodStatus{Phase: corev1.PodRunning, StartTime: new(metav1.NewTime(ago(600))), ContainerStatuses: []corev1.ContainerStatus{{
		Name: "main", State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: metav1.NewTime(started)}},
	}}}
	for _, a := range addresses {
		status.PodIP, status.PodIPs = addresses[0], append(status.PodIPs, corev1.PodIP{IP: a})
	}
	return status
}

func exited(phase corev1.PodPhase, started, finished time.Time, addresses ...string) corev1.PodStatus {
	status := running(started, addresses...)
	status.Phase, status.ContainerStatuses[0].State = phase, corev1.ContainerState{
		Terminated: &corev1.ContainerStateTerminated{StartedAt: metav1.NewTime(started), FinishedAt: metav1.NewTime(finished)},
	}
	return status
}

// ago returns a whole second in the past.
func ago(seconds time.Duration) time.Time {
	return time.Now().Add(-seconds * time.Second).Truncate(time.Second)
}

// A network lies between a source and the API server, and can be made to fail.
type network struct {
	// cut fails every request, and loses what open watches send.
	cut atomic.Bool
	// deaf lets only the pods' watch go silent, with no error.
	deaf atomic.Bool
	// forgetful answers the pods' watch with 410, as after a compaction.
	forgetful atomic.Bool
	// slow holds up whole lists of pods.
	slow     atomic.Bool
	podLists atomic.Int32
}

type route struct {
	*network
	next http.RoundTripper
}

func (r route) RoundTrip(req *http.Request) (*http.Response, error) {
	pods, watching := strings.HasSuffix(req.URL.Path, "/pods"), req.URL.Query().Has("watch")
	switch {
	case r.cut.Load():
		return nil, errors.New("the network is cut")
	case pods && watching && r.forgetful.Load():
		return &http.Response{StatusCode: http.StatusGone, Body: http.NoBody, Request: req}, nil
	case pods && !watching && req.URL.Query().Get("limit") != "1":
		r.podLists.Add(1)
		for r.slow.Load() && req.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	response, err := r.next.RoundTrip(req)
	if err == nil && watching {
		response.Body = lossyBody{response.Body, func() bool { return r.cut.Load() || pods && r.deaf.Load() }}
	}
	return response, err
}

type lossyBody struct {
	io.ReadCloser
	losing func() bool
}

func (b lossyBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.losing() {
		_, _ = io.Copy(io.Discard, b.ReadCloser)
		return 0, io.EOF
	}
	return n, err
}
