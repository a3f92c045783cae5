package kube

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/leasemap/leasemap/api"
)

func TestServiceThatSelectedAnotherServicesPodBetweenTwoSnapshotsIsNobodys(t *testing.T) {
	selected := func(p *corev1.Pod) *corev1.Pod {
		p.Labels["live"] = "yes"
		return p
	}
	const third = "10.0.9.3"
	for name, meanwhile := range map[string]func(*play){
		"it was deleted":    func(p *play) { p.put(selected(podOf("green", third, runs(40)))); p.remove("green") },
		"it has finished":   func(p *play) { p.put(succeeded(selected(podOf("green", third, ran(40, 59))))) },
		"it was unlabelled": func(p *play) { p.put(selected(podOf("green", third, runs(40))), podOf("green", third, runs(40))) },
	} {
		t.Run(name, func(t *testing.T) {
			p, shop := newPlay(t), serviceOf("shop", two, "")
			shop.Spec.Selector = map[string]string{"live": "yes"}
			p.see(10, selected(podOf("blue", one, runs(0))), shop)
			p.see(19)
			p.now = at(60)
			meanwhile(p)
			p.see(60)
			p.see(61)
			p.want(two, "blue", 18.9, 60, 70)
			p.want(two, nobody, 45)
		})
	}
}

func TestSliceThatIsOlderThanThePodAtItsAddressDoesNotLeadToIt(t *testing.T) {
	p, next := newPlay(t), podOf("mail", two, runs(30))
	next.CreationTimestamp = stamp(30)
	p.see(10, podOf("db", two, runs(0)))
	p.see(11, newerThanPods(listing("ns", "legacy", two))...)
	p.remove("db")
	p.see(20)
	p.see(31, next)
	p.wantBackends("ns/legacy.svc", 80, "ns/db", 15)
	p.wantBackends("ns/legacy.svc", 80, "ns/db", 35)
	p.wantBackends("ns/legacy.svc", api.SharedPort, "ns/mail", 35)
}

func TestQuickRestoreIsFoundOutByTheWatchThatItBreaks(t *testing.T) { restoreInAWatch(t, time.Second) }

func TestQuickRestoreInAWatchsLastSecondIsFoundOut(t *testing.T) {
	restoreInAWatch(t, watchSeconds*time.Second-100*time.Millisecond)
}

func restoreInAWatch(t *testing.T, after time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		h := &history{}
		h.add(watch.Added, "db")
		h.add(watch.Added, "cart")
		watches := make(chan watch.Interface, 100)
		m := &mirror[string]{
			log: slog.New(slog.DiscardHandler), reduce: func(o runtime.Object) string { return o.(*corev1.Pod).Name },
			resource: resource{list: h.list, watch: func(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
				w, err := h.watch(ctx, o)
				watches <- w
				return w, err
			}},
		}
		ctx, cancel := context.WithCancel(t.Context())
		go m.run(ctx)
		w := <-watches
		time.Sleep(after)
		h.change(func() {
			w.Stop()
			h.events = h.events[:1]
			h.add(watch.Added, "mail")
			h.add(watch.Added, "web")
		})
		time.Sleep(20 * time.Second)
		if got := slices.Sorted(slices.Values(m.take().objects)); !slices.Equal(got, []string{"db", "mail", "web"}) {
			t.Errorf("the mirror has %q", got)
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

func TestTimeWhosePodsWentUnseenIsMarked(t *testing.T) {
	p := newPlay(t)
	marked := func() (periods []api.Period) {
		for _, r := range p.Requests() {
			if !r.Unwatched.IsZero() {
				periods = append(periods, r.Unwatched)
			}
		}
		return periods
	}
	p.see(10, podOf("blue", one, runs(0)))
	if p.see(19); len(marked()) > 0 {
		t.Fatalf("%v are marked", marked())
	}
	p.stop()
	p.start() // It lists afresh, and a label may have come and gone.
	p.see(60)
	if p.see(61); len(marked()) != 1 || !marked()[0].From.Equal(at(19)) || !marked()[0].Until.Equal(at(60)) {
		t.Errorf("%v are marked", marked())
	}
}
