package ledger

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// upsets are the things that make a source say all its claims again.
var upsets = map[string]func(scene){
	"a restart":        func(s scene) { s.restart() },
	"a retirement":     scene.retire,
	"a new name":       scene.rename,
	"a lost directory": scene.loseDirectory,
	"an outage":        func(s scene) { s.source.keepWatch(); s.restart() },
}

func TestBesideOtherSources(t *testing.T) {
	t.Parallel()
	scenes := map[string]func(scene){
		"line is back when the tenant leaves":        lineIsBack,
		"next tenant is reported late":               nextTenantIsLate,
		"front changes owner after a takeover":       virtualIPChangesOwner,
		"pod goes at an unknown time beside a rival": podGoesBesideARival,
		"exit is reported after a lost directory":    exitAfterLostDirectory,
		"pod is deleted by force beside a rival":     podIsDeletedBesideARival,
		"two files have one line":                    twoFilesHaveOneLine,
		"machine is replaced before it is marked":    machineIsReplacedEarly,
		"range is back when its tenant leaves":       rangeIsBack,
		"retired source comes back":                  retiredSourceComesBack,
	}
	for kind, machine := range map[string]bool{"pod": false, "machine": true} {
		scenes[kind+" is first seen dead"] = func(s scene) { firstSeenDead(s, machine) }
		scenes["successor of a dead "+kind+" is reported late"] = func(s scene) { successorIsLate(s, machine) }
		scenes["dead "+kind+" is deleted"] = func(s scene) { deadHolderIsDeleted(s, machine) }
		scenes["dead "+kind+" after a new list"] = func(s scene) {
			_, dead := dying(machine)
			deadHolderIsListedAgain(s, machine, func(s scene) { s.relist(130, dead) })
		}
		for name, upset := range upsets {
			scenes["dead "+kind+" after "+name] = func(s scene) { deadHolderIsListedAgain(s, machine, upset) }
		}
	}
	for name, upset := range upsets {
		scenes["route by hand after "+name] = func(s scene) { routeByHandStands(s, upset) }
		scenes["displaced line after "+name] = func(s scene) { displacedLineIsListedAgain(s, upset, name == "a lost directory") }
	}
	playScenes(t, scenes)
}

// line makes the scene's source a static one, which has listed a line from 80 s to 90 s.
func (s scene) line() *Holder {
	line := holder("db").at(address, Heard)
	s.Delay = 0
	s.restart()
	s.seeEach(80, 90, line)
	return line
}

// dying returns a holder that was made at 0 s, and the same once its machine has stopped reporting.
func dying(machine bool) (live, dead *Holder) {
	h := holder("old")
	if h.Created = mark(0); !machine {
		h.Started = mark(0)
	}
	return onNode(h, machine)
}

func lineIsBack(s scene) {
	s.byHand(acquire(10, address, "stale"))
	s.line()
	s.byHand(acquire(85, address, "job"), release(95, address, "job"))
	s.want("stale", 79)
	s.want("db", 80, 84.9, 95, 200)
	s.want("job", 85, 94.9)
}

func rangeIsBack(s scene) {
	line, office := holder("office"), netip.MustParsePrefix("10.0.0.0/28")
	line.Addresses = []Address{{Range: office, Basis: Heard}}
	s.see(80, line)
	s.byHand(api.Event{Kind: api.Acquire, Time: second(85), Prefix: office, Workload: "lab", Service: "lab"},
		api.Event{Kind: api.Release, Time: second(95), Prefix: office, Workload: "lab"})
	s.want("office", 80, 95)
	s.want("lab", 85, 94.9)
}

// Its pod is older than any history that the cluster keeps.
func retiredSourceComesBack(s scene) {
	db := holder("db").started(-1e8)
	db.Readiness = Unready
	s.see(10, db)
	s.see(100, db)
	s.retire()
	s.want(nobody, 90, 200)
	s.see(200, db)
	s.want("db", 0, 90, 300)
	got, err := s.caughtUp().Edges(s.t.Context(), client.Query{Callee: s.ServicePrefix + "db", From: second(200), To: second(210)})
	if err != nil || got.UnreadySince.IsZero() {
		s.t.Errorf("db is not said to be unready: %v", err)
	}
}

func nextTenantIsLate(s scene) {
	line := s.line()
	s.byHand(acquire(85, address, "job"), release(89, address, "job"))
	s.caughtUp()
	s.seeEach(90, 110, line)
	s.sendAs("late", acquire(88.8, address, "cart"))
	s.seeEach(110, 120, line)
	s.want("cart", 88.8, 89, 119)
}

func virtualIPChangesOwner(s scene) {
	virtualIP := holder("shop").at(address, Heard)
	s.seeEach(70, 82, virtualIP)
	s.byHand(acquire(81.5, address, "db"))
	virtualIP.Service = "canary"
	s.seeEach(82, 100, virtualIP)
	s.byHand(release(110, address, "db"))
	s.want("shop", 80.9)
	s.want("db", 81.5, 82, 109)
	s.want("canary", 110)
}

func podGoesBesideARival(s scene) {
	pod, _ := onNode(holder("job").started(0), false)
	s.byHand(acquire(95, address, "db"))
	s.seeEach(90, 92, pod)
	s.relist(105)
	s.want(nobody, 95, 106.9)
	s.want("db", 107, 200)
}

func exitAfterLostDirectory(s scene) {
	pod, _ := onNode(holder("job"), false)
	s.see(100)
	s.see(105, pod)
	s.see(106, pod.started(101))
	s.loseDirectory()
	s.see(108, pod.started(101))
	pod.LastRun = Span{mark(101), mark(103)}
	s.see(109, pod.started(101).finished(103))
	s.want("job", 102.5)
	s.want(nobody, 104, 105, 107.9, 108)
}

func twoFilesHaveOneLine(s scene) {
	twin := scene{newBench(s.t), s.cluster}
	twin.Config = s.Config
	twin.Source, twin.Dir = "twin", s.t.TempDir()
	twin.restart()
	twin.see(85, s.line())
	s.want("db", 80, 85, 200)
	twin.retire()
	s.want("db", 80, 85, 200)
}

func machineIsReplacedEarly(s scene) {
	live, dead := dying(true)
	s.seeEach(60, 65, live)
	s.byHand(acquire(70, address, "db"), release(120, address, "db"))
	s.see(99, live)
	s.see(100, dead)
	s.see(160, dead)
	s.see(161, live)
	s.want("old", 69, 161)
	s.want(nobody, 70, 98, 120, 149)
	s.want("db", 99, 119)
}

func firstSeenDead(s scene, machine bool) {
	live, dead := dying(machine)
	s.see(-10)
	s.byHand(acquire(50, address, "db"))
	s.watch(100, dead) // The map does not answer.
	s.seeEach(101, 110, dead)
	s.want("db", 50, 100, 200)
	s.byHand(release(115, address, "db"))
	s.see(120, live)
	s.want("old", 120)
}

func successorIsLate(s scene, machine bool) {
	_, dead := dying(machine)
	s.seeEach(90, 100, dead)
	s.relist(130, dead)
	s.byHand(acquire(120, address, "db"))
	s.seeEach(131, 140, dead)
	s.want("db", 120, 130, 200)
}

func deadHolderIsListedAgain(s scene, machine bool, upset func(scene)) {
	live, dead := dying(machine)
	s.see(70, live)
	s.see(80, dead)
	s.byHand(acquire(99, address, "db"))
	s.see(120, dead)
	upset(s)
	s.seeEach(131, 133, dead)
	s.want("old", 98)
	s.want("db", 99, 115, 131, 200)
	s.byHand(release(135, address, "db"))
	s.see(140, live)
	s.want("old", 140)
}

func routeByHandStands(s scene, upset func(scene)) {
	edge := gateway("edge-1", address, "legacy").started(0)
	s.routes = edgeTo("legacy")
	s.see(10, edge)
	s.byHand(api.Event{Kind: api.Route, Time: second(50), Service: "edge", Port: 443, Backend: "checkout"})
	s.see(100, edge)
	upset(s)
	s.seeEach(120, 122, edge)
	s.wantCallee(address, "legacy", 40)
	s.wantCallee(address, "edge", 130)
}

// With no directory, nothing shows whether the line is older than the tenant.
func displacedLineIsListedAgain(s scene, upset func(scene), lost bool) {
	line := s.line()
	s.byHand(acquire(85, address, "cart"))
	upset(s)
	if s.seeEach(95, 100, line); lost {
		s.want(nobody, 95, 200)
	} else {
		s.want("cart", 90, 95, 200)
	}
}

func deadHolderIsDeleted(s scene, machine bool) {
	live, dead := dying(machine)
	s.seeEach(90, 100, live)
	s.seeEach(100, 110, dead)
	s.byHand(acquire(109, address, "db"))
	s.see(112)
	s.restart()
	s.see(113)
	s.want("db", 109, 111, 112, 200)
}

func podIsDeletedBesideARival(s scene) {
	pod, _ := onNode(holder("job").started(0), false)
	s.byHand(acquire(95, address, "db"))
	s.seeEach(90, 100, pod)
	gone := *pod
	gone.Deleted, gone.Unseen = true, Span{mark(0), mark(102)}
	s.see(100, &gone)
	s.seeEach(101, 105)
	s.want(nobody, 95, 101.9)
	s.want("db", 102, 200)
}
