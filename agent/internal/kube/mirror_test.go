package kube

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

// A history stands in for an API server. Its version is the number of its events.
type history struct {
	sync.Mutex
	events []watch.Event
	cut    bool
	// compacted is the oldest version that it can list.
	compacted int
}

func (h *history) change(f func()) {
	h.Lock()
	defer h.Unlock()
	f()
}

func (h *history) add(kind watch.EventType, name string) {
	pod := podOf(name, "")
	pod.ResourceVersion = strconv.Itoa(len(h.events) + 1)
	h.events = append(h.events, watch.Event{Type: kind, Object: pod})
}

func (h *history) list(_ context.Context, o metav1.ListOptions) (runtime.Object, error) {
	h.Lock()
	defer h.Unlock()
	if h.cut {
		return nil, errors.New("cut")
	}
	version, err := strconv.Atoi(o.ResourceVersion)
	if err != nil {
		version = len(h.events)
	} else if version < h.compacted || version > len(h.events) {
		return nil, errors.New("no such version")
	}
	list := &corev1.PodList{ListMeta: metav1.ListMeta{ResourceVersion: strconv.Itoa(version)}}
	for _, e := range h.events[:version] {
		pod := e.Object.(*corev1.Pod)
		if list.Items = slices.DeleteFunc(list.Items, func(p corev1.Pod) bool { return p.UID == pod.UID }); e.Type == watch.Added {
			list.Items = append(list.Items, *pod)
		}
	}
	return list, nil
}

// watch brings what has happened after two seconds, unless it has been cut by then.
func (h *history) watch(_ context.Context, o metav1.ListOptions) (watch.Interface, error) {
	w := watch.NewRaceFreeFake()
	from, err := strconv.Atoi(o.ResourceVersion)
	time.AfterFunc(watchSeconds*time.Second, w.Stop)
	time.AfterFunc(2*time.Second, func() {
		h.change(func() {
			for i := from; i < len(h.events) && !h.cut; i++ {
				w.Action(h.events[i].Type, h.events[i].Object)
			}
		})
	})
	return w, err
}

// acrossACut returns a mirror's view after a cut that begins while it is behind.
func acrossACut(t *testing.T, meanwhile func(*history)) (v view[string]) {
	synctest.Test(t, func(t *testing.T) {
		h := &history{}
		h.add(watch.Added, "db")
		h.add(watch.Added, "cart")
		m := &mirror[string]{
			resource: resource{list: h.list, watch: h.watch}, log: slog.New(slog.DiscardHandler),
			reduce: func(o runtime.Object) string { return o.(*corev1.Pod).Name },
		}
		ctx, cancel := context.WithCancel(t.Context())
		go m.run(ctx)
		time.Sleep(4500 * time.Millisecond)
		h.change(func() { h.add(watch.Bookmark, "") })
		time.Sleep(time.Second)
		h.change(func() { h.cut = true; meanwhile(h) })
		time.Sleep(20 * time.Second)
		h.change(func() { h.cut = false })
		back := time.Now()
		time.Sleep(10 * time.Second)
		if v = m.take(); v.known.Before(back) {
			t.Errorf("the mirror knows only up to %v", v.known)
		}
		cancel()
		time.Sleep(time.Minute)
	})
	slices.Sort(v.objects)
	return v
}

func TestCutLosesNoPodThatTheWatchCanBring(t *testing.T) {
	v := acrossACut(t, func(h *history) {
		h.add(watch.Added, "job")
		h.add(watch.Deleted, "job")
	})
	if !slices.Equal(v.deleted, []string{"job"}) {
		t.Errorf("the deleted pods are %q", v.deleted)
	}
}

func TestRestoreThatHasPassedTheOldVersionIsFoundOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &history{}
		h.add(watch.Added, "db")
		h.add(watch.Added, "cart")
		m := &mirror[string]{resource: resource{list: h.list, watch: h.watch}, reduce: func(o runtime.Object) string { return o.(*corev1.Pod).Name }}
		if err := m.relist(t.Context()); err != nil {
			t.Fatal(err)
		}
		paused := time.Now()
		time.Sleep(time.Minute)
		h.events = h.events[:1]
		h.add(watch.Added, "mail")
		h.add(watch.Added, "web")
		if err := m.follow(t.Context()); !errors.Is(err, errRelist) || m.take().known.After(paused) {
			t.Errorf("the mirror goes on with %q, and %v", m.take().objects, err)
		}
		time.Sleep(time.Minute)
	})
}

func TestRestartMissesNoPodWhileTheStoreHasItsHistory(t *testing.T) {
	for _, c := range []struct {
		cursor    string
		compacted int
		deleted   []string
	}{{"2", 0, []string{"cart", "job"}}, {"2", 3, nil}, {"9", 0, nil}, {"", 0, nil}} {
		synctest.Test(t, func(t *testing.T) {
			h := &history{compacted: c.compacted}
			h.add(watch.Added, "db")
			h.add(watch.Added, "cart")
			h.add(watch.Deleted, "cart")
			h.add(watch.Added, "job")
			h.add(watch.Deleted, "job")
			m := &mirror[string]{
				resource: resource{name: "pods", list: h.list, watch: h.watch}, log: slog.New(slog.DiscardHandler),
				reduce: func(o runtime.Object) string { return o.(*corev1.Pod).Name },
			}
			ctx, cancel := context.WithCancel(t.Context())
			go m.resume(ctx, ledger.Cursor{"pods": c.cursor})
			for m.problem() != nil {
				time.Sleep(time.Millisecond)
			}
			v := m.take()
			if !slices.Equal(v.objects, []string{"db"}) || !slices.Equal(v.deleted, c.deleted) || v.relisted != (c.deleted == nil) || v.cursor != "5" {
				t.Errorf("with %+v the first view is %+v", c, v)
			}
			cancel()
			time.Sleep(time.Minute)
		})
	}
}

func TestListsThatStandInForBookmarksAreLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logged strings.Builder
		version := 0 // Other resources raise it, and no watch of this one shows that.
		m := &mirror[string]{log: slog.New(slog.NewTextHandler(&logged, nil)), resource: resource{
			watch: (&history{}).watch,
			list: func(context.Context, metav1.ListOptions) (runtime.Object, error) {
				version++
				return &corev1.PodList{ListMeta: metav1.ListMeta{ResourceVersion: strconv.Itoa(version)}}, nil
			},
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		m.run(ctx)
		if strings.Count(logged.String(), "notify-interval (") != 1 {
			t.Errorf("it logged %q", logged.String())
		}
		time.Sleep(time.Minute)
	})
}

func TestForbiddenOptionalResourceHoldsNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, allowed := &history{}, time.Now().Add(time.Minute)
		h.add(watch.Added, "n1")
		m := &mirror[string]{optional: true, log: slog.New(slog.DiscardHandler), reduce: func(runtime.Object) string { return "" }, resource: resource{
			watch: h.watch,
			list: func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
				if time.Now().Before(allowed) {
					return nil, apierrors.NewForbidden(ciliumNodes.GroupResource(), "", errors.New("an old role"))
				}
				return h.list(ctx, o)
			},
		}}
		ctx, cancel := context.WithCancel(t.Context())
		go m.run(ctx)
		for objects := range 2 {
			time.Sleep(50 * time.Second)
			if v := m.take(); m.problem() != nil || time.Since(v.known) > stallLimit || len(v.objects) != objects {
				t.Errorf("the view is %+v, with the problem %v; want %d objects", v, m.problem(), objects)
			}
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

func TestPassingRefusalOfAnOptionalResourceDropsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := &history{}, time.Now()
		h.add(watch.Added, "n1")
		m := &mirror[string]{optional: true, log: slog.New(slog.DiscardHandler), reduce: func(runtime.Object) string { return "" }, resource: resource{
			watch: h.watch,
			list: func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
				if time.Since(began) > 50*time.Second {
					return nil, apierrors.NewForbidden(ciliumNodes.GroupResource(), "", errors.New("no role is loaded"))
				} else if time.Since(began) > 10*time.Second {
					return nil, errors.New("down")
				}
				return h.list(ctx, o)
			},
		}}
		ctx, cancel := context.WithCancel(t.Context())
		go m.run(ctx)
		if time.Sleep(time.Minute); len(m.take().objects) != 1 || m.problem() == nil {
			t.Errorf("the view is %+v, with the problem %v", m.take(), m.problem())
		}
		if time.Sleep(time.Minute); m.problem() != nil {
			t.Errorf("a refusal that lasts holds progress up: %v", m.problem())
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

func TestQuietResourceWithNoBookmarksIsNotUnwatchedAfterACut(t *testing.T) {
	for _, begins := range []time.Duration{2, 6, 10, 14} {
		synctest.Test(t, func(t *testing.T) {
			version, cut := 0, time.Now().Add(begins*time.Second) // Other resources raise the version.
			m := &mirror[string]{log: slog.New(slog.DiscardHandler), resource: resource{
				watch: (&history{}).watch,
				list: func(context.Context, metav1.ListOptions) (runtime.Object, error) {
					if version++; time.Since(cut) > 0 && time.Since(cut) < 20*time.Second {
						return nil, errors.New("cut")
					}
					return &corev1.PodList{ListMeta: metav1.ListMeta{ResourceVersion: strconv.Itoa(version)}}, nil
				},
			}}
			ctx, cancel := context.WithCancel(t.Context())
			go m.run(ctx)
			time.Sleep(time.Second)
			m.take()
			time.Sleep(time.Minute)
			if v := m.take(); v.relisted || v.known.Before(cut.Add(20*time.Second)) {
				t.Errorf("after a cut at %d s the view is %+v", begins, v)
			}
			cancel()
			time.Sleep(time.Minute)
		})
	}
}

func TestRestartedSourceWaitsOutARefusalOfWhatItHadBeenServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &mirror[string]{optional: true, log: slog.New(slog.DiscardHandler), resource: resource{
			name: ciliumNodes.Resource,
			list: func(context.Context, metav1.ListOptions) (runtime.Object, error) {
				return nil, apierrors.NewForbidden(ciliumNodes.GroupResource(), "", errors.New("no role is loaded"))
			},
		}}
		ctx, cancel := context.WithCancel(t.Context())
		go m.resume(ctx, ledger.Cursor{m.name: "7"})
		if time.Sleep(absentPause / 2); m.problem() == nil {
			t.Errorf("the view %+v passes for whole", m.take())
		}
		if time.Sleep(absentPause); m.problem() != nil || m.take().cursor != "" {
			t.Errorf("after a refusal that lasts, the problem is %v and the view %+v", m.problem(), m.take())
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

func TestNewSourceWaitsOutARefusalButNotAnAbsence(t *testing.T) {
	kind := ciliumNodes.GroupResource()
	for refusal, waits := range map[error]bool{apierrors.NewForbidden(kind, "", errors.New("no role is loaded")): true, apierrors.NewNotFound(kind, ""): false} {
		synctest.Test(t, func(t *testing.T) {
			m := &mirror[string]{optional: true, log: slog.New(slog.DiscardHandler), resource: resource{
				list: func(context.Context, metav1.ListOptions) (runtime.Object, error) { return nil, refusal },
			}}
			ctx, cancel := context.WithCancel(t.Context())
			go m.resume(ctx, nil)
			if time.Sleep(absentPause / 2); (m.problem() != nil) != waits {
				t.Errorf("after %q, the problem is %v", refusal, m.problem())
			}
			if time.Sleep(absentPause); m.problem() != nil {
				t.Errorf("a refusal that lasts holds progress up: %v", m.problem())
			}
			cancel()
			time.Sleep(time.Minute)
		})
	}
}

func TestExpiredWatchIsAGapOnlyIfAnObjectHasComeOrGone(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*history)
		gap       bool
	}{
		"nothing":         {func(*history) {}, false},
		"came and went":   {func(h *history) { h.add(watch.Added, "job"); h.add(watch.Deleted, "job") }, true},
		"went":            {func(h *history) { h.add(watch.Deleted, "db") }, true},
		"was compacted":   {func(h *history) { h.compacted = 3 }, true},
		"was long enough": {func(h *history) { h.events = append(h.events, slices.Repeat(h.events[len(h.events)-1:], maxWalked)...) }, true},
	} {
		h := &history{}
		h.add(watch.Added, "db")
		m := &mirror[string]{audited: true, resource: resource{list: h.list}, reduce: func(runtime.Object) string { return "" }}
		rig.Check(t, m.relist(t.Context()))
		m.take()
		h.add(watch.Bookmark, "")
		c.meanwhile(h)
		h.add(watch.Bookmark, "")
		if rig.Check(t, m.relist(t.Context())); m.take().relisted != c.gap {
			t.Errorf("%s: that it is a gap is %v", name, !c.gap)
		}
	}
}

func TestRestoreBetweenTwoRequestsIsFoundOutByItsConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	for _, before := range []string{"", "list", "watch"} {
		h, ready := &history{}, false
		h.add(watch.Added, "db")
		ask := func(ctx context.Context, what string) {
			if ready && what == before {
				ready, h.events = false, nil
				h.add(watch.Added, "mail")
				server.Client().CloseIdleConnections()
			}
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
			answer, err := server.Client().Do(request)
			rig.Check(t, err)
			_, _ = io.Copy(io.Discard, answer.Body)
			rig.Check(t, answer.Body.Close())
		}
		m := &mirror[string]{reduce: func(runtime.Object) string { return "" }}
		m.list = func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
			ask(ctx, "list")
			return h.list(ctx, o)
		}
		m.watch = func(ctx context.Context, _ metav1.ListOptions) (watch.Interface, error) {
			ask(ctx, "watch")
			return watch.NewEmptyWatch(), nil
		}
		rig.Check(t, m.relist(t.Context()))
		ready, m.asked = true, time.Now().Add(time.Hour)
		if _ = m.follow(t.Context()); m.doubted.IsZero() != (before == "") {
			t.Errorf("after a restore before the request %q, the mirror doubts the time up to %v", before, m.doubted)
		}
	}
}
