package probe

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

// A fate is what happens to a machine's probe around the time of a call.
type fate int

const (
	absent fate = iota
	runs
	stopsBefore
	stopsAfter
	pauses
)

// A stage is a machine on a call's way. Its probe has the real audit, follower and publisher.
type stage struct {
	*seat
	fate fate
	// in and out are the links that lead to the opener and to the callee.
	in, out uint32
	// stored is what the cluster has of it.
	stored          probed.Probe
	asked, advanced time.Time
	// unread is the call while it waits in the kernel's queue, until resumes.
	unread  *call
	resumes time.Time
	again   bool
}

func (s *stage) sees() bool { return s.fate != absent && s.fate != stopsBefore }

// A journey is one call from a pod to another, and the cluster that hears of it. On its way are the pod's
// machine, two routers and the other's machine. Either pod may be in a guest, which may have a probe too.
type journey struct {
	way      []*stage
	table    *probed.Table
	forwards *probed.Forwards
	records  []api.Flow
	notice   string

	// first is the opener as the first probe saw it, and last the callee as the last did.
	first netip.Addr
	last  netip.AddrPort
	// disguised says that a machine with no probe changed an address between two probes, which makes one call look like two.
	// unfollowable says that the probes lack a fact about it, and so a sound fleet may have a notice or a possible caller.
	disguised, unfollowable bool
	// mislisted says that the ranges are wrong about some machine, and troubled that some probe stops or pauses.
	mislisted, troubled     bool
	seenAtAnEnd, undirected bool
	story                   string
}

func (j *journey) Probed(_ context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	for _, s := range j.way {
		if s.stored.Source == q.Source {
			s.stored.Machine = q.Machine
		}
	}
	j.notice = cmp.Or(j.notice, q.Reason)
	answer := j.table.Answer(q, api.Scope{})
	answer.PublishedDigest = j.forwards.Digest
	return answer, nil
}

func (*journey) IsFinalized(context.Context) bool { return true }

func (j *journey) Forwards(_ context.Context, q *api.ForwardsQuery) (api.ForwardsAnswer, error) {
	return j.forwards.Answer(q), nil
}

func newJourney(r *rand.Rand) (j *journey, opener, callee netip.AddrPort) {
	j, opener, callee = &journey{}, socket("10.1.1.7:40000"), socket("10.4.1.9")
	fleet := Fleet{Probed: prefixes("10.0.0.0/8")}
	add := func(own, guests, neighbours, listedAs string, in, out uint32, host *stage) *stage {
		s := &stage{seat: newSeat(own, guests, neighbours), in: in, out: out}
		if r.IntN(3) > 0 {
			s.fate = []fate{stopsBefore, stopsAfter, pauses, runs}[min(r.IntN(20), 3)]
		}
		covered := s.fate != absent || host != nil && host.fate != absent
		listed := covered != (r.IntN(25) == 0)
		if j.mislisted, j.troubled = j.mislisted || listed != covered, j.troubled || s.fate > runs; listed {
			fleet.Probed = append(fleet.Probed, prefixes(listedAs)...)
		} else {
			fleet.Unprobed = append(fleet.Unprobed, prefixes(listedAs)...)
		}
		j.story += fmt.Sprintf("%s has the fate %d, and is listed: %v\n", own, s.fate, listed)
		s.audit.Source, s.audit.Sweep, s.stored = own, DefaultSweep, probed.Probe{Source: own, Since: hop.At(s.audit.since)}
		s.audit.publisher.sweep, s.audit.follower.heard = DefaultSweep, time.Now()
		return s
	}
	j.way = []*stage{
		add("10.1.0.1/32", "10.1.1.0/24", "", "10.1.0.0/16", guestLink, uplink, nil), add("10.2.0.1/32", "", "10.1.0.0/16", "10.2.0.0/16", uplink, uplink, nil),
		add("10.3.0.1/32", "", "10.4.0.0/16", "10.3.0.0/16", uplink, uplink, nil), add("10.4.0.1/32", "10.4.1.0/24", "", "10.4.0.0/16", uplink, guestLink, nil),
	}
	if r.IntN(3) == 0 {
		j.way, callee = append(j.way, add("10.4.1.2/32", "10.4.9.0/24", "", "10.4.1.2/32 10.4.9.0/24", uplink, guestLink, j.way[3])), socket("10.4.9.9")
	}
	if r.IntN(3) == 0 {
		j.way, opener = slices.Insert(j.way, 0, add("10.1.1.2/32", "10.1.9.0/24", "", "10.1.1.2/32 10.1.9.0/24", guestLink, uplink, j.way[0])), socket("10.1.9.7:40000")
	}
	for _, s := range j.way {
		s.fleet = fleet
	}
	return j, opener, callee
}

// pass lets some time go by, in which each probe that is at work does as Probe.Run would.
func (j *journey) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(probed.Round(probed.MinEvery)) {
		var probes []probed.Probe
		for _, s := range j.way {
			if s.stored.Quiet = time.Since(s.advanced) >= probed.Slack; s.stored.Machine != nil {
				probes = append(probes, s.stored)
			}
		}
		probed.ExcuseWaiting(probes, hop.At(time.Now()))
		j.table, j.forwards = probed.NewTable(probes, 0), probed.NewForwards(probes)
		for _, s := range j.way {
			if s.fate != absent && !s.stored.Stopped && !time.Now().Before(s.resumes) {
				j.work(s)
			}
		}
	}
}

func (j *journey) work(s *stage) {
	a, now := s.audit, time.Now()
	j.report(s)
	if a.hurry(); len(a.changed)+len(a.awaited) > 0 || now.Sub(s.asked) >= probed.MinEvery {
		s.asked, _ = now, a.ask(context.Background(), j, false)
	}
	if s.again || len(a.follower.woken) > 0 {
		unsignal(a.follower.woken)
		s.again, _ = a.follower.ask(context.Background(), j, a.note)
	}
}

func (j *journey) report(s *stage) {
	a, now := s.audit, time.Now()
	j.records = s.witnesses.appendDue(j.records, now)
	if s.unread != nil {
		j.records, s.unread = s.appendRecords(j.records, s.unread, s.machine), nil
	}
	complete := now.Add(-progressMargin - 1) // Progress at a window's very end is that of a run that has ended.
	var followed time.Time
	j.records, followed = s.appendReleased(j.records, complete)
	progress := a.checkedBefore(earlier(followed, a.publisher.advance(complete)))
	j.notice = cmp.Or(j.notice, s.hidden.at(progress), a.follower.blindness(progress))
	if hop.At(progress) > s.stored.Reached {
		s.stored.Reached, s.advanced = hop.At(progress), now
	}
}

// stop ends the probes that have a fate, as SIGTERM does.
func (j *journey) stop(of fate) {
	for _, s := range j.way {
		if s.fate == of {
			s.audit.follower.giveUp()
			j.report(s)
			_ = s.audit.publisher.stop(time.Now(), "")
			_ = s.audit.finish(context.Background(), j)
			s.stored.Stopped, s.stored.Reached = true, hop.At(time.Now())
		}
	}
}

// pickVirtualIPs returns what the opener dials: the pod, a Service or a published port. It also returns where each machine's NAT leads that.
func (j *journey) pickVirtualIPs(r *rand.Rand, pod netip.AddrPort) (dialled netip.AddrPort, leadsTo map[*stage]netip.AddrPort) {
	dialled, leadsTo = pod, map[*stage]netip.AddrPort{}
	for i := len(j.way) - 1; j.way[i].out == guestLink; i-- {
		if r.IntN(3) == 0 {
			leadsTo[j.way[i]], dialled, j.unfollowable = dialled, netip.AddrPortFrom(j.way[i].own[0].Addr(), 30080), dialled != pod
		}
	}
	if dialled == pod && r.IntN(3) == 0 {
		leadsTo[j.way[0]], dialled = pod, socket("10.96.0.1")
	}
	return dialled, leadsTo
}

// play makes the call. Any machine may masquerade it or stop it.
func (j *journey) play(r *rand.Rand, opener, pod netip.AddrPort) {
	dialled, leadsTo := j.pickVirtualIPs(r, pod)
	kind, stopsAt, last := r.IntN(5), r.IntN(20), len(j.way)-1
	j.undirected = kind == 4
	j.story += fmt.Sprintf("%v dials %v with a call of the kind %d, which stops at stage %d\n", opener, dialled, kind, stopsAt)
	changed, published, fromOutside := false, dialled.Port() == 30080, true
	for i, s := range j.way[:min(stopsAt, last)+1] {
		c := call{opener: opener, dialled: dialled, callee: cmp.Or(leadsTo[s], dialled), link: s.in, calleeLink: s.out, protocol: protoUDP, nanos: time.Now().UnixNano()}
		if kind < 2 {
			c.protocol, c.opens, c.mark, c.reach = protoTCP, true, 7, answeredThere
		} else if j.undirected {
			c.direction = maybeCall
		}
		if i == stopsAt {
			c.failed, c.reach, c.calleeLink = true, stoppedHere, 0
			j.unfollowable = j.unfollowable || !c.opens && j.first.IsValid()
		} else if c.opens && stopsAt <= last {
			c.failed, c.reach = true, leftHere
		}
		if i != stopsAt && s.out == uplink && r.IntN(5) == 0 {
			opener = netip.AddrPortFrom(s.own[0].Addr(), 40001)
			j.unfollowable = j.unfollowable || !c.opens && published && j.first.IsValid() // A datagram's mark is its socket.
			j.story += fmt.Sprintf("stage %d masquerades it\n", i)
		}
		// A router before it may have left the call to the callee's probe, which now does not count it and so may state no range.
		j.unfollowable = j.unfollowable || fromOutside && j.first.IsValid() && (i == stopsAt || opener != c.opener)
		if c.exit, dialled = opener, c.callee; !s.sees() {
			changed = changed || j.first.IsValid() && (c.isMasqueraded() || c.callee != c.dialled)
			continue
		}
		j.first, j.last, j.disguised = cmp.Or(j.first, c.opener.Addr()), c.callee, j.disguised || changed
		fromOutside = fromOutside && s.in != guestLink
		j.seenAtAnEnd = j.seenAtAnEnd || s.in == guestLink || s.out == guestLink
		if s.unread = &c; s.fate == pauses {
			s.resumes = time.Now().Add(time.Duration(5+r.IntN(70)) * time.Second)
		}
	}
}

// check returns what is wrong with the records and the notice.
func (j *journey) check() string {
	flows := slices.DeleteFunc(slices.Clone(j.records), func(f api.Flow) bool { return !f.Counts() })
	// An answer's range has the flow that accounts for a witness, whatever its window.
	shown := slices.DeleteFunc(slices.Clone(j.records), func(w api.Flow) bool {
		return w.Translated || !w.Counts() && slices.ContainsFunc(j.records, func(f api.Flow) bool {
			matches := f.Translated && hop.At(f.Time).Window() == hop.At(w.Time).Window() || f.Counts() && !w.Undirected && (f.Failed || !w.Failed)
			return matches && f.Src.Addr() == w.Src.Addr() && f.Dst == w.Dst
		})
	})
	switch {
	case !j.first.IsValid():
	case !slices.ContainsFunc(shown, func(f api.Flow) bool { return f.Src.Addr() == j.first }):
		return "its caller is hidden"
	case j.notice == "" && !slices.ContainsFunc(shown, func(f api.Flow) bool { return f.Dst == j.last }):
		return "its callee is hidden, with no notice"
	case j.disguised || j.undirected:
	case j.mislisted && j.troubled: // One probe may be away as the other states the range that both have counted.
	case j.notice == "" && len(flows) > 1:
		return "it counts twice, with no notice"
	case j.notice == "" && len(flows) == 1 && flows[0].Src.Addr() != j.first:
		return "it is another caller's, with no notice"
	case j.mislisted || j.troubled || j.unfollowable || !j.seenAtAnEnd:
	case len(shown) != 1 || len(flows) != 1 || j.notice != "":
		return "a sound fleet has more or less than its flow"
	}
	return ""
}

func TestNoProbeHidesACall(t *testing.T) {
	t.Parallel()
	seeds := []uint64{2042, 2133, 9143} // These have found bugs.
	for seed := range uint64(600) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			j, opener, callee := newJourney(r)
			time.Sleep(time.Duration(r.Int64N(1e10)))
			j.pass(16 * time.Second)
			j.stop(stopsBefore)
			j.pass(time.Duration(r.IntN(14)) * time.Second)
			time.Sleep(time.Second)
			j.play(r, opener, callee)
			j.pass(time.Duration(1+r.IntN(6)) * time.Second)
			j.stop(stopsAfter)
			if j.pass(30 * time.Second); j.mislisted || j.troubled {
				j.pass(70 * time.Second)
			}
			if wrong := j.check(); wrong != "" {
				t.Errorf("seed %d: %s\n%sThe notice is %q, and the records are:\n%s", seed, wrong, j.story, j.notice, describeRecords(j.records))
			}
		})
	}
}

func describeRecords(records []api.Flow) (text string) {
	for _, f := range records {
		text += fmt.Sprintf("%s %v -> %v %q, failed %v, undirected %v, translated %v\n", f.Time.Format(time.TimeOnly), f.Src, f.Dst, f.Kind, f.Failed, f.Undirected, f.Translated)
	}
	return text
}
