package kube

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/api"
)

const churnSeconds = 400

// A stay is the truth about one pod's time at one address.
type stay struct {
	pod, service, address string
	from, until           float64
	// backend is where it sends calls, if it is a gateway.
	backend string
	// shown is true once the source has been shown the pod at the address.
	shown bool
	// watched is true once a watch has brought a version of the pod with the address.
	watched bool
}

// A report is a status that reaches the API server at a time. With no pod, it is a deletion.
type report struct {
	at   float64
	pod  *corev1.Pod
	stay *stay
}

// A churn is random pods that start, crash, move and end on a few addresses, under late kubelets.
type churn struct {
	*rand.Rand
	// free gives the time from which each address is free.
	free    []float64
	stays   []*stay
	reports []report
	// forced holds the pods that are deleted with no word of their end.
	forced map[string]bool
	// created has each pod listed before it runs, as on a real API server. No wrong owner is then excused.
	created bool
}

func (c *churn) between(low, high float64) float64 { return low + c.Float64()*(high-low) }

// live adds a pod. A late kubelet reports only the state that the pod has by then.
func (c *churn) live(n int) {
	app, late, hasInit := string("abcg"[c.IntN(4)]), []float64{0, 0, 2, 25}[c.IntN(4)], c.IntN(2) == 0
	name, backend := fmt.Sprint(app, "-", n), ""
	if app == "g" {
		backend = []string{"old", "old", "old", "new"}[c.IntN(4)]
	}
	var states []report
	var s *stay
	var now, placed float64
	var slot int
	var last corev1.ContainerStatus
	var init []corev1.ContainerStatus
	state := func(main corev1.ContainerStatus) *corev1.Pod {
		pod := podOf(name, s.address, append([]corev1.ContainerStatus{main}, init...)...)
		pod.Spec.NodeName, pod.Status.StartTime, pod.CreationTimestamp = fmt.Sprint(n%3), new(stamp(placed)), stamp(placed)
		if states = append(states, report{now, pod, s}); backend != "" {
			routing("443="+backend, pod)
		}
		return pod
	}
	for moves, fate := int32(-1), "move"; fate == "move" || fate == "crash"; {
		if fate == "move" {
			slot = slices.Index(c.free, slices.Min(c.free))
			now, moves = max(now, c.free[slot])+c.between(0, 2), moves+1
			placed = cmp.Or(placed, now-c.between(0, 60))
			s = &stay{pod: name, service: "ns/" + app, address: fmt.Sprint("10.0.0.", slot+1), from: now, backend: backend}
			c.stays = append(c.stays, s)
		}
		if fate == "move" && hasInit {
			init = []corev1.ContainerStatus{runs(now)}
			init[0].RestartCount = moves
			state(last)
			now += c.between(0.3, 4)
			init[0].State = ran(s.from, now).State
		}
		began, main := now, runs(now)
		if last.State.Terminated != nil {
			main = again(last, main)
		}
		state(main)
		now += []float64{0.5, 2, 6, 15, 40}[c.IntN(5)] * c.between(0.7, 1.3)
		main.State, s.until, c.free[slot] = ran(began, now).State, now, now
		switch last, fate = main, []string{"done", "done", "forced", "crash", "move"}[c.IntN(5)]; fate {
		case "done":
			succeeded(state(main))
		case "crash", "move":
			state(main)
			now += c.between(1, 3)
			continue
		}
		if c.created {
			pod := podOf(name, "")
			pod.Spec, pod.CreationTimestamp, pod.Annotations = states[0].pod.Spec, stamp(placed), states[0].pod.Annotations
			c.reports = append(c.reports, report{placed, pod, states[0].stay})
		}
		c.forced[name] = fate == "forced"
		told := 0.0
		for i := 0; i < len(states); i++ {
			told = max(told, states[i].at) + c.between(0, late)
			for i+1 < len(states) && states[i+1].at <= told {
				i++
			}
			if fate == "done" || told < now {
				c.reports = append(c.reports, report{told, states[i].pod, states[i].stay})
			}
		}
		if fate == "done" {
			now = told + []float64{0.1, 5, 60}[c.IntN(3)]
		}
		c.reports = append(c.reports, report{now, nil, s})
	}
}

// show plays the reports, while the source is now and then stopped or paused, or the map is away.
func (c *churn) show(p *play, faults []string) {
	slices.SortStableFunc(c.reports, func(a, b report) int { return cmp.Compare(a.at, b.at) })
	latest, fault, faultEnds := map[string]*stay{}, "", 0.0
	var brought []report
	for now, end := 0.0, c.reports[len(c.reports)-1].at+2*playDelay.Seconds(); now < end || fault != ""; now += c.between(0.5, 2.5) {
		for ; len(c.reports) > 0 && c.reports[0].at <= now; c.reports = c.reports[1:] {
			p.now = at(c.reports[0].at)
			if r := c.reports[0]; r.pod != nil {
				p.put(r.pod)
				latest[r.stay.pod] = r.stay
				brought = append(brought, r)
			} else if s := latest[r.stay.pod]; s != nil {
				pod := p.objects[types.UID(s.pod)].(*corev1.Pod)
				pod.DeletionTimestamp, pod.DeletionGracePeriodSeconds = new(stamp(r.at)), new(int64(0))
				p.remove(s.pod)
				s.shown = s.shown || fault != "stop"
				delete(latest, s.pod)
			}
		}
		switch {
		case fault != "" && now >= faultEnds:
			if p.Answer(nil); fault == "stop" {
				p.start()
				brought = nil
			}
			fault = ""
		case fault == "" && now > 5 && now < churnSeconds && c.IntN(30) == 0:
			fault, faultEnds = faults[c.IntN(len(faults))], now+c.between(3, 22)
			switch fault {
			case "stop":
				p.stop()
			case "away":
				p.Answer(func(api.LeaseRequest) (api.LeaseResponse, *api.Error) {
					return api.LeaseResponse{}, api.Errorf(api.CodeForbidden, "away")
				})
			}
		}
		if fault != "stop" && fault != "pause" {
			p.see(now)
			noteShown(latest, brought)
			brought = nil
		}
	}
}

// noteShown records what a snapshot has had, and what the watch has brought for it.
func noteShown(latest map[string]*stay, brought []report) {
	for _, s := range latest {
		s.shown = true
	}
	for _, r := range brought {
		r.stay.watched = r.stay.watched || len(r.pod.Status.PodIPs) > 0
	}
}

// excused reports whether nothing could have told the source that the owner was not the tenant at a
// time: it was never shown the tenant there, and the owner ran there in that very second.
func (c *churn) excused(tenant *stay, owner api.Claim, seconds float64) bool {
	return !c.created && !tenant.shown && slices.ContainsFunc(c.stays, func(s *stay) bool {
		return s.pod == owner.Workload && s.address == tenant.address && math.Floor(s.from) <= seconds && math.Floor(seconds) <= s.until
	})
}

func playChurn(t *testing.T, seed uint64, created bool, mostUnattributed float64) {
	p, c := newPlay(t), &churn{Rand: rand.New(rand.NewPCG(seed, 0)), free: slices.Repeat([]float64{5}, 5), created: created, forced: map[string]bool{}}
	for n := 0; slices.Min(c.free) < churnSeconds; n++ {
		c.live(n)
	}
	p.lag = 2e9
	c.show(p, [][]string{{"none"}, {"stop", "pause"}, {"stop", "pause", "away"}}[seed%3])
	var calls, unattributed, wrong, ofEnded, lostOfEnded int
	for _, s := range c.stays {
		for seconds := s.from; seconds < s.until; seconds += 0.7 {
			owner := p.Owner(s.address, at(seconds))
			if !c.forced[s.pod] {
				if ofEnded++; owner.Service == nobody {
					lostOfEnded++
				}
			}
			if len(p.Claims("", s.address, at(seconds))) == 0 && (s.watched || c.created && p.leavesToRanges(s.address, seconds)) {
				t.Errorf("at %.2f s a wider range would get the calls of %+v", seconds, *s)
			}
			switch calls++; {
			case owner.Service == nobody:
				unattributed++
			case owner.Service != s.service && !c.excused(s, owner, seconds):
				wrong++
				t.Errorf("at %.2f s the owner is %s; the truth is %+v", seconds, owner.Workload, *s)
			case owner.Workload == s.pod && s.backend != "":
				if to := p.Route(s.service, 443, at(seconds)).Backend; to != "" && to != "ns/"+s.backend {
					wrong++
					t.Errorf("at %.2f s the route leads to %s; the truth is %+v", seconds, to, *s)
				}
			}
		}
	}
	t.Logf("%d calls, %d unattributed, %d wrong", calls, unattributed, wrong)
	// The time of a pod that is deleted by force can mostly not be known. That of the others mostly can.
	t.Logf("%d of the %d calls of pods whose end is reported are unattributed", lostOfEnded, ofEnded)
	if lostOfEnded > ofEnded/4 || float64(unattributed) > mostUnattributed*float64(calls) {
		t.Error("too many calls are unattributed")
	}
}

func TestRandomPodsGetNoWrongOwnerOrRoute(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+12; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			playChurn(t, seed, false, 2.0/5)
		})
	}
}

// In these seeds a pod's exit is never reported, and its successor is in no snapshot. In 30 and 42 a pod leaves and returns unseen. In the last
// three, an address is only in versions that no snapshot has, or in one with an undated end.
func TestRandomPodsThatGoUnreportedGetNoWrongOwner(t *testing.T) {
	seeds := []uint64{15, 30, 42, 68, 70, 110, 132, 406, 433, 437}
	for seed := range *moreSeeds {
		seeds = append(seeds, *firstSeed+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			playChurn(t, seed, true, 2.0/3)
		})
	}
}

var moreSeeds = flag.Uint64("more-seeds", 0, "how many seeds to add, from -first-seed on")

var firstSeed = flag.Uint64("first-seed", 0, "the first of the random pods' seeds")
