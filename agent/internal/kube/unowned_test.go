package kube

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/leasemap/leasemap/api"
)

func (p *play) wantUnowned(address string, keptFromRanges bool, seconds ...float64) {
	p.Helper()
	p.want(address, nobody, seconds...)
	for _, n := range seconds {
		if got := p.Claims("", address, at(n)); len(got) > 0 != keptFromRanges {
			p.Errorf("at %v s, %s has the claims %+v", n, address, got)
		}
	}
}

func TestTimeThatGoesToNobodyIsKeptFromRanges(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(1, podOf("web", one, runs(0)), podOf("other", two, runs(0)), podOf("mail", three, runs(0)))
	p.see(60)
	p.deleteByForce("web", 61)
	p.see(62)
	p.deleteByForce("other", 63)
	p.see(64)
	p.wantUnowned(one, true, 30, 60, 61.5)
	p.stop()
	p.remove("mail")
	p.start()
	p.see(70)
	p.wantUnowned(three, true, 64, 69, 71.9)
	p.see(72, podOf("cart", one, runs(69)))
	p.see(200)
	p.want(one, "web", 10)
	p.wantUnowned(one, true, 62.9) // A kubelet lets it run for two seconds more.
	p.wantUnowned(one, false, 63, 68)
	p.wantUnowned(one, true, 30, 69)
	p.want(one, "cart", 70, 200)
	p.wantUnowned(two, false, 65, 200)
	p.wantUnowned(three, false, 72, 200)
}

func TestJobThatNeverReportsAnAddressMayHaveHadANewPodsFirstSecond(t *testing.T) {
	for reported, owner := range map[string]string{"": nobody, two: "cart"} {
		p := newPlay(t)
		p.see(-100)
		p.see(10.5, podOf("job", reported, runs(10)))
		p.see(11, succeeded(podOf("job", "", ran(10, 10))), podOf("cart", one, runs(10)))
		p.want(one, owner, 10.2)
		p.want(one, "cart", 11)
	}
}

func TestPodThatNeverRanSaysNothingOfRoutes(t *testing.T) {
	p := newPlay(t)
	p.see(10, routing("", podOf("edge-1", one, runs(0))))
	p.see(20, routing("443=cart", podOf("edge-2", "")))
	// All that it says is that it ran the gateway, for as long as the first pod may have lived.
	said, first := p.Sent(func(c api.Claim) bool { return c.Port != 0 }), p.Sent(func(c api.Claim) bool { return c.Name == "edge-1" })
	if len(said) != 1 || said[0].Port != api.SharedPort || said[0].Backend != said[0].Service || !said[0].Possible.Until.Equal(first[0].Possible.Until) {
		t.Errorf("the source says %+v", said)
	}
}

func TestRestartDoesNotTurnAPodsStrayAgainstIt(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(1, podOf("web", one, runs(0)))
	p.see(60)
	p.deleteByForce("web", 61)
	p.see(62)
	p.see(68)
	p.stop()
	p.start()
	p.see(70)
	p.want(one, "web", 35, 59)
}

func TestShadeThatIsPastJoinsNoNewOne(t *testing.T) {
	p := newPlay(t)
	p.see(1, podOf("web", one, runs(0)))
	p.see(100)
	p.stop()
	p.start()
	p.see(103)
	p.see(110)
	p.deleteByForce("web", 111)
	p.see(112)
	p.want(one, nobody, 0.5, 101)
	p.want(one, "web", 1, 75, 99)
}

func TestCleanUpOfAnEvictedPodIsNoStray(t *testing.T) {
	p, evicted := newPlay(t), podOf("evicted", "")
	evicted.Status.Phase = corev1.PodFailed
	p.see(-100, evicted)
	p.see(13, succeeded(podOf("job", one, ran(10, 11))))
	p.see(15, evicted)
	p.deleteByForce("evicted", 20)
	p.see(21)
	p.want(one, "job", 10.5, 11.5)
}

func TestQuietWatchMissesNoPod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &history{}
		h.add(watch.Added, "db")
		silent := true // The store's version passes, and no bookmark says so.
		m := &mirror[string]{audited: true, log: slog.New(slog.DiscardHandler), reduce: func(o runtime.Object) string { return o.(*corev1.Pod).Name }}
		m.resource = resource{list: h.list, watch: func(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
			h.change(func() {
				if silent {
					o.ResourceVersion = "1000"
				}
			})
			return h.watch(ctx, o)
		}}
		ctx, cancel := context.WithCancel(t.Context())
		go m.run(ctx)
		time.Sleep(time.Second / 2)
		m.take()
		h.change(func() { h.add(watch.Added, "job"); h.add(watch.Deleted, "job") })
		time.Sleep(20 * time.Second)
		if v := m.take(); v.relisted || !v.unheard || time.Since(v.known) > 10*time.Second {
			t.Errorf("relisted is %v, unheard is %v, and the mirror knows up to %v ago", v.relisted, v.unheard, time.Since(v.known))
		}
		h.change(func() { silent = false })
		time.Sleep(10 * time.Second)
		if v := m.take(); !slices.Equal(v.deleted, []string{"job"}) {
			t.Errorf("the deleted pods are %q", v.deleted)
		}
		h.change(func() { silent = true })
		time.Sleep(5 * time.Second)
		h.change(func() { h.add(watch.Added, "cart") })
		time.Sleep(20 * time.Second)
		if !m.take().relisted {
			t.Error("a list that has what the watch did not bring counts as missing nothing")
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

func TestWatchOfPodsThatDoNotChangeIsNotUnheard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var store atomic.Int64 // Other kinds raise the store's version, and the cache of pods is not told.
		m := &mirror[string]{audited: true, log: slog.New(slog.DiscardHandler)}
		m.list = func(_ context.Context, o metav1.ListOptions) (runtime.Object, error) {
			version := "1"
			if o.ResourceVersion != "0" {
				version = strconv.FormatInt(store.Add(1), 10)
			}
			return &corev1.PodList{ListMeta: metav1.ListMeta{ResourceVersion: version}}, nil
		}
		m.watch = func(context.Context, metav1.ListOptions) (watch.Interface, error) {
			w := watch.NewFake()
			time.AfterFunc(watchSeconds*time.Second, w.Stop)
			return w, nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		go m.run(ctx)
		time.Sleep(time.Second / 2)
		m.take()
		time.Sleep(time.Minute)
		if v := m.take(); v.relisted || v.unheard || time.Since(v.known) > 10*time.Second {
			t.Errorf("relisted is %v, unheard is %v, and the mirror knows up to %v ago", v.relisted, v.unheard, time.Since(v.known))
		}
		cancel()
		time.Sleep(time.Minute)
	})
}
