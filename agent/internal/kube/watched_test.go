package kube

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/api"
)

const shopAddress = "10.96.0.1"

// A shop is one Service over pods that come, go, and are relabelled and rerouted at random. Each pod is a gateway at an address of its own.
type shop struct {
	*play
	rng  *rand.Rand
	live map[string]*corev1.Pod
	made int
	// last has the services that were behind it when it last had any.
	last []string
}

// A moment is what was true for a second.
type moment struct {
	seconds float64
	// services and backends are by pod's address.
	services, backends map[string]string
	last               []string
	// quiet says that the play has no fault, and that nothing has changed for some seconds.
	quiet bool
}

func (s *shop) change(now float64) {
	names, app := slices.Sorted(maps.Keys(s.live)), string("abc"[s.rng.IntN(3)])
	if len(names) == 0 || len(names) < 3 && s.rng.IntN(4) == 0 {
		s.made++
		pod := madeAt(now, routing("443=old", podOf(fmt.Sprint(app, "-", s.made), fmt.Sprint("10.0.1.", s.made), runs(now))))
		pod.Labels["live"], s.live[pod.Name] = "yes", pod
		s.put(pod)
		return
	}
	pod := s.live[names[s.rng.IntN(len(names))]]
	switch s.rng.IntN(6) {
	case 0:
		pod.Labels["app"] = app
		written(pod, now, `"f:labels":{"f:app":{}}`)
	case 1: // The writer's record goes with its last field.
		routing("443="+[]string{"old", "new"}[s.rng.IntN(2)], pod)
	case 2: // Only its status is written.
	default:
		pod.Status.ContainerStatuses[0] = ran(float64(pod.CreationTimestamp.Unix()-at(0).Unix()), now-1)
		s.put(succeeded(pod))
		s.remove(pod.Name)
		delete(s.live, pod.Name)
		return
	}
	s.put(pod)
}

func (s *shop) moment(seconds float64, quiet bool) moment {
	m := moment{seconds: seconds, services: map[string]string{}, backends: map[string]string{}, quiet: quiet}
	for _, pod := range s.live {
		address := pod.Status.PodIPs[0].IP
		m.services[address], m.backends[address] = "ns/"+pod.Labels["app"], "ns/"+strings.TrimPrefix(pod.Annotations[routesAnnotation], "443=")
	}
	if len(s.live) > 0 {
		s.last = slices.Compact(slices.Sorted(maps.Values(m.services)))
	}
	m.last = s.last
	return m
}

// check returns how many pods had an owner.
func (s *shop) check(m moment) (owned int) {
	when := at(m.seconds)
	for address, service := range m.services {
		owner := s.Owner(address, when).Service
		if owner != service && (owner != nobody || m.quiet) {
			s.Errorf("at %v s, %s belongs to %s, and not to %s", m.seconds, address, service, owner)
		}
		if to := s.Route(service, 443, when).Backend; owner == service && to != "" && to != m.backends[address] {
			s.Errorf("at %v s, %s leads to %s, and not to %s", m.seconds, address, m.backends[address], to)
		}
		if owner == service {
			owned++
		}
	}
	owner := s.Owner(shopAddress, when).Service
	if owner == nobody && m.quiet || owner != nobody && owner != "ns/shop.svc" && !slices.Equal(m.last, []string{owner}) {
		s.Errorf("at %v s the Service is of %v, and not of %s", m.seconds, m.last, owner)
	}
	for _, c := range s.Routes(everyNode, 30080, when) {
		if !c.Sure.IsZero() && !slices.Contains(m.last, c.Backend) {
			s.Errorf("at %v s the node port leads to %v, and not to %s", m.seconds, m.last, c.Backend)
		}
	}
	return owned
}

// spend plays 20 s from now. In a stop the source misses every version. In a pause it has them all, and takes no snapshot.
func (s *shop) spend(now float64, fault string, quiet bool) (moments []moment) {
	if fault == "stop" {
		s.stop()
	}
	for end := now + 20; now < end; now += 5 {
		if fault == "none" {
			s.see(now - 0.5)
		}
		s.now = at(now)
		if s.change(now); fault == "none" {
			s.see(now)
		}
		moments = append(moments, s.moment(now+2.5, quiet))
	}
	if s.now = at(now - 2); fault == "stop" {
		s.start()
	}
	s.see(now - 2)
	s.see(now - 1.5)
	moments = append(moments, s.moment(now-1.75, false))
	return moments
}

func TestSourceIsSureOnlyOfWhatWasTrueThroughRandomGaps(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+12+*moreSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &shop{play: newPlay(t), rng: rand.New(rand.NewPCG(seed, 0)), live: map[string]*corev1.Pod{}}
			virtualIP := serviceOf("shop", shopAddress, "", corev1.ServicePort{Port: 80, NodePort: 30080})
			virtualIP.Spec.Selector = map[string]string{"live": "yes"}
			s.see(1, virtualIP)
			var moments []moment
			faults, now := []string{"none", "stop", "pause"}[:1+2*min(seed%4, 1)], 10.0
			for range 12 {
				moments, now = append(moments, s.spend(now, faults[s.rng.IntN(len(faults))], len(faults) == 1)...), now+20
			}
			pods, owned := 0, 0
			for _, m := range moments {
				pods, owned = pods+len(m.services), owned+s.check(m)
			}
			if owned < pods/4 {
				t.Errorf("only %d of %d have an owner", owned, pods)
			}
		})
	}
}

// wantPossible checks that a virtual IP's port has some backends, of which none is sure.
func (p *play) wantPossible(service, backends string, seconds float64) {
	p.Helper()
	p.wantBackends(service, 80, " "+backends, seconds)
	for _, c := range p.Routes(service, 80, at(seconds)) {
		if !c.Sure.IsZero() {
			p.Errorf("%+v is sure", c)
		}
	}
}

func TestServiceWithNoPodsOnlyMayBeOfItsLastServiceAfterAGap(t *testing.T) {
	p := newPlay(t)
	p.see(10, podOf("blue", one, runs(0)), serviceOf("shop", two, "blue", corev1.ServicePort{Port: 80}))
	p.remove("blue")
	p.see(11)
	for _, seconds := range []float64{100, 200} {
		p.stop()
		p.start()
		p.see(seconds)
		p.see(seconds + 1)
		p.want(two, "shop.svc", seconds)
		p.wantPossible("ns/shop.svc", "ns/blue", seconds+1)
	}
	p.see(210, podOf("blue", one, runs(209)))
	p.want(two, "blue", 10.5, 210)
	p.wantBackends("ns/shop.svc", 80, "", 210)
}

func TestSlicesThatAreEmptiedBetweenSnapshotsLeaveOnlyPossibleBackends(t *testing.T) {
	for _, emptied := range []float64{15, 60} {
		p, cart := newPlay(t), newerThanPods(listing("ns", "shop", one))
		mail := newerThanPods(listing("ns", "shop", two))[1].(*discoveryv1.EndpointSlice)
		mail.UID = "second"
		p.see(10, append(cart, mail, madeAt(-2000, podOf("cart", one, runs(0))), madeAt(-2000, podOf("mail", two, runs(0))))...)
		p.see(14)
		mail.Endpoints = nil
		p.see(emptied, newerThanPods(listing("ns", "shop"))[1], mail)
		if p.see(100); emptied == 15 {
			p.wantBackends("ns/shop.svc", 80, "ns/cart ns/mail", 100)
		} else {
			p.wantPossible("ns/shop.svc", "ns/cart ns/mail", 100)
		}
	}
}

func TestGatewayIsOfThisFleetWhileItHasAService(t *testing.T) {
	p := newPlay(t)
	p.see(10, routing("", podOf("edge", one, runs(0))), serviceOf("front", two, "edge"))
	p.remove("edge")
	p.see(20)
	p.see(100)
	p.wantBackends(edge, api.SharedPort, edge, 100)
	p.remove("front")
	p.see(101)
	p.wantBackends(edge, api.SharedPort, "", 101)
}

// A pod that was made with no controller looks the same as one that lost it before the source saw it.
func TestOrphanHasItsOwnNameUnlessItWasSeenWithItsController(t *testing.T) {
	p, set := newPlay(t), ownedBy("", "apps/v1", "StatefulSet", custom("db")).OwnerReferences
	pod := func(name, address string, owners []metav1.OwnerReference) *corev1.Pod {
		pod := podOf(name, address, runs(0))
		pod.Labels, pod.GenerateName, pod.OwnerReferences = nil, "db-", owners
		return pod
	}
	p.see(10, pod("db-0", one, nil), onHost(pod("db-1", two, set)))
	p.see(20, onHost(pod("db-1", two, nil)))
	p.see(21)
	if c := p.Owner(one, at(15)); c.Service != "ns/db-0" || c.Workload != "db-0" {
		t.Errorf("the orphan has %+v", c)
	}
	p.wantBackends("ns/db", api.SharedPort, "node:db-1", 25)
}
