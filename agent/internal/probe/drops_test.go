package probe

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

func TestMasqueradedDatagramsThatAnotherMachineStopsAreWitnessedAsFailed(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		caller, callee := newSeat("10.0.0.1/32", "172.17.0.0/24", ""), newSeat("10.0.0.2/32", "10.2.0.0/24", "")
		want, got, first := map[string]bool{}, map[string]bool{}, time.Now()
		for port := 9000; port < 9010; port++ {
			at := ago(40).Add(time.Duration(r.Int64N(int64(20 * time.Second))))
			backend, exit := socket(fmt.Sprint("10.2.0.2:", port)), socket("10.0.0.1:40000")
			sent := call{opener: socket(fmt.Sprint("172.17.0.", 2+r.IntN(3))), dialled: backend, callee: backend, exit: exit, link: guestLink, nanos: at.UnixNano(), protocol: protoUDP}
			if r.IntN(2) == 0 {
				sent.dialled = socket(fmt.Sprint("10.0.0.2:", port))
				sent.callee = sent.dialled
				caller.appendFollowed(nil, &followedCall{sent, backend})
			} else {
				caller.records(sent)
			}
			taken := call{opener: exit, dialled: sent.dialled, callee: backend, link: uplink, nanos: sent.nanos + r.Int64N(int64(skew)), protocol: protoUDP}
			if r.IntN(3) == 0 {
				taken.failed, taken.reach = true, stoppedHere
				want[fmt.Sprint(sent.opener.Addr(), backend, sent.nanos)], first = true, earlier(first, at)
			}
			callee.records(taken)
		}
		if n := caller.audit.after(away, clusterOf(callee.audit.probe())); n != (notice{}) || caller.audit.holdsAt(first) != (len(want) > 0) {
			t.Fatalf("seed %d: progress does not wait for just the witnesses, or it says %+v", seed, n)
		}
		for _, f := range caller.appendDropped(nil) {
			got[fmt.Sprint(f.Src.Addr(), f.Dst, f.Time.UnixNano())] = f.Failed
		}
		if !maps.Equal(got, want) || caller.audit.holdsAt(time.Now()) || len(caller.audit.drops.masked) > 0 {
			t.Fatalf("seed %d: got %v, want %v, and %d names stay", seed, got, want, len(caller.audit.drops.masked))
		}
	}
}

func TestDatagramsThatAreStoppedInOneNetworkDoNotFailInAnother(t *testing.T) {
	for network, want := range map[string]int{"east": 1, "west": 0} {
		caller, callee := newSeat("10.0.0.1/32", "172.17.0.0/24", ""), newSeat("10.0.0.2/32", "10.2.0.0/24", "")
		caller.audit.Scope, callee.audit.Scope = api.Scope{Network: network, Local: prefixes("10.0.0.0/8")}, api.Scope{Network: "east", Local: prefixes("10.0.0.0/8")}
		to, exit, at := socket("10.2.0.2:8125"), socket("10.0.0.1:40000"), ago(30).UnixNano()
		caller.records(call{opener: socket("172.17.0.2"), dialled: to, callee: to, exit: exit, link: guestLink, nanos: at, protocol: protoUDP})
		callee.records(call{opener: exit, dialled: to, callee: to, link: uplink, nanos: at, protocol: protoUDP, failed: true, reach: stoppedHere})
		caller.audit.after(clusterOf(callee.audit.probe()))
		if got := caller.appendDropped(nil); len(got) != want {
			t.Errorf("%s has the failed witnesses %+v", network, got)
		}
	}
}

// Either probe may be away for up to 5 minutes, the callee may have no probe, and the fleet may be large.
func TestStoppedDatagramNeverLooksGoodInSilence(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			caller, router := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), newSeat("10.0.0.2/32", "", "")
			to, at := socket([]string{"10.0.0.2:8125", "203.0.113.2:8125"}[r.IntN(2)]), time.Now().Add(time.Duration(r.Int64N(1e10)))
			sent := call{opener: socket("10.1.0.2:40000"), dialled: to, callee: to, link: guestLink, nanos: at.UnixNano(), protocol: protoUDP}
			masked, stopped, every := r.IntN(4) > 0, r.IntN(4) > 0, []time.Duration{probed.MaxEvery, probed.MinEvery}[min(r.IntN(5), 1)]
			if sent.exit = sent.opener; masked {
				sent.exit = socket("10.0.0.1:40000")
			}
			taken := call{opener: sent.exit, dialled: to, callee: to, link: uplink, nanos: sent.nanos, protocol: protoUDP, failed: stopped, reach: stoppedHere}
			seats, unread, back := [2]*seat{caller, router}, [2]*call{&sent, &taken}, [2]time.Time{at.Add(refusalWait), at.Add(passWait)}
			for i := range back {
				if seats[i].audit.every = every; r.IntN(2) == 0 {
					back[i] = back[i].Add(time.Duration(r.Int64N(int64(5 * time.Minute))))
				}
			}
			if every > probed.MinEvery { // There the router must know that the caller's machine masquerades.
				caller.askIfDropped(&sent, socket("10.0.0.3:123"))
			}
			witnessed, noticed := playAudits(seats, unread, back, every)
			hidden, prompt := masked && stopped, every == probed.MinEvery
			if witnessed != (hidden && prompt) || hidden && !prompt && !noticed || noticed && (!hidden || prompt && back[1].Sub(at) == passWait) {
				t.Errorf("seed %d: masqueraded %v, stopped %v, prompt %v: witnessed %v, noticed %v", seed, masked, stopped, prompt, witnessed, noticed)
			}
		})
	}
}

// playAudits has two probes each read a call once they are back, and ask as they would. It reports what came while the call's window was open.
func playAudits(seats [2]*seat, unread [2]*call, back [2]time.Time, every time.Duration) (witnessed, noticed bool) {
	at, closed := unread[0].time(), false
	for ; time.Since(at) < 6*time.Minute; time.Sleep(askGap) {
		for i, s := range seats {
			if time.Now().Before(back[i]) || unread[i] == nil && len(s.audit.changed) == 0 && time.Now().Unix()%10 != 0 {
				continue
			}
			if unread[i] != nil {
				s.records(*unread[i])
			}
			unread[i] = nil
			n := s.audit.after(fakeCluster{probes: []probed.Probe{seats[1-i].audit.probe()}, every: every})
			noticed = noticed || strings.Contains(n.reason, "may look good") && api.CheckBlind(n.reason) == nil && !closed
			witnessed = witnessed || len(s.appendDropped(nil)) > 0 && !closed
			s.witnesses.progress = s.audit.checkedBefore(time.Now())
		}
		closed = closed || seats[0].witnesses.progress.After(at) && seats[1].witnesses.progress.After(at)
	}
	return witnessed, noticed
}

func TestStoppedDatagramThatFindsNoRoomIsNoticed(t *testing.T) {
	for _, stopped := range []bool{true, false} {
		caller, router, at := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), newSeat("10.0.0.2/32", "", ""), ago(30).UnixNano()
		sent := call{opener: socket("10.1.0.2:40000"), exit: socket("10.0.0.1:40000"), link: guestLink, nanos: at, protocol: protoUDP}
		for port := range maxMasked + 1 {
			sent.callee = socket(fmt.Sprint("203.0.113.2:", 1000+port))
			caller.askIfDropped(&sent, sent.callee)
		}
		router.records(call{opener: sent.exit, dialled: sent.callee, callee: sent.callee, link: uplink, nanos: at, protocol: protoUDP, failed: stopped, reach: stoppedHere})
		if n := caller.audit.after(away, clusterOf(router.audit.probe())); strings.Contains(n.reason, "may look good") != stopped || api.CheckBlind(n.reason) != nil || len(caller.audit.drops.crowded) > 0 {
			t.Errorf("stopped: %v, and it says %+v", stopped, n)
		}
	}
}

// A post is a probe on a datagram's way, which reads its call once it is back.
type post struct {
	*seat
	unread         *call
	back, restarts time.Time
}

// restart keeps only the probe's directory.
func (s *post) restart(t *testing.T) {
	a := newAudit(s.audit.Config, time.Now())
	a.saver.write = os.WriteFile
	if err := a.resumeNames(); err != nil {
		t.Fatal(err)
	}
	a.ranges.setMachine(s.machine)
	s.audit, s.restarts = a, time.Time{}
}

// stopOthers has a probe stop datagrams of a sender to so many further sockets.
func (s *post) stopOthers(sender string, sockets int) {
	for port := range sockets {
		to := socket(fmt.Sprint("10.2.0.9:", 1000+port))
		s.noteDropped(&call{opener: socket(sender), dialled: to, nanos: time.Now().UnixNano(), protocol: protoUDP, failed: true, reach: stoppedHere})
	}
}

// playPosts reports whether the first probe witnessed a failure, and whether any gave a notice. The first learns that its call went to backend.
func playPosts(t *testing.T, posts []*post, backend netip.AddrPort) (witnessed, noticed bool) {
	for end := posts[0].back.Add(time.Minute); time.Now().Before(end); time.Sleep(askGap) {
		for i, s := range posts {
			if time.Now().Before(s.back) || s.unread == nil && len(s.audit.changed) == 0 && time.Now().Unix()%10 != 0 {
				continue
			}
			switch {
			case s.unread != nil && i == 0:
				s.appendFollowed(nil, &followedCall{*s.unread, backend})
			case s.unread != nil:
				s.records(*s.unread)
			}
			var others fakeCluster
			for _, o := range posts {
				if o != s {
					others.probes = append(others.probes, o.audit.probe())
				}
			}
			n := s.audit.after(others)
			noticed = noticed || strings.Contains(n.reason, "may look good") && api.CheckBlind(n.reason) == nil
			s.unread, witnessed = nil, len(s.appendDropped(nil)) > 0 && i == 0 || witnessed
			if synctest.Wait(); !s.restarts.IsZero() && !time.Now().Before(s.restarts) {
				s.restart(t)
			}
		}
	}
	return witnessed, noticed
}

// A node port may lie on the way, with or without a masquerade. The last probe may restart or be short of room, and the first may be cut off.
func TestWordOfAStoppedDatagramGetsBackToItsSender(t *testing.T) {
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 1))
			at, backend := time.Now().Add(time.Duration(r.Int64N(1e10))), socket("10.2.0.2:8125")
			c := call{opener: socket("10.1.0.2:40000"), dialled: backend, callee: backend, exit: socket("10.0.0.1:40000"), link: guestLink, nanos: at.UnixNano(), protocol: protoUDP}
			first := &post{seat: newSeat("10.0.0.1/32", "10.1.0.0/24", ""), unread: new(c), back: at.Add(refusalWait + time.Duration(r.IntN(2)*r.IntN(280))*time.Second)}
			posts, way := []*post{first}, r.IntN(3)
			if c.opener, c.link = c.exit, uplink; way > 0 {
				c.dialled, c.exit = socket("10.0.0.2:30125"), socket(fmt.Sprintf("10.0.0.%d:40000", way))
				first.unread.dialled, first.unread.callee = c.dialled, c.dialled
				posts = append(posts, &post{seat: newSeat("10.0.0.2/32", "", ""), unread: new(c), back: at.Add(refusalWait)})
			}
			c.opener, c.dialled, c.failed, c.reach = c.exit, backend, r.IntN(4) > 0, stoppedHere
			last := &post{seat: newSeat("10.0.0.3/32", "10.2.0.0/24", ""), unread: &c, back: at.Add(passWait)}
			last.audit.NamesFile, last.audit.saver.write = filepath.Join(t.TempDir(), "names"), os.WriteFile
			if r.IntN(2) == 0 {
				last.restarts = last.back.Add(time.Duration(r.IntN(2)*r.IntN(200)) * time.Second)
			}
			crowd, crowder := []int{0, 0, maxDropNames / 3, maxDropNames}[r.IntN(4)], []string{"10.0.0.9", c.opener.Addr().String()}[r.IntN(2)]
			last.stopOthers(crowder, crowd)

			witnessed, noticed := playPosts(t, append(posts, last), backend)
			spared := crowd == 0 || crowder == "10.0.0.9"
			if c.failed && !witnessed && (!noticed || spared && crowd < maxDropNames) || !c.failed && (witnessed || noticed && spared) {
				t.Errorf("seed %d: way %d, stopped %v, beside %d sockets of %s: witnessed %v, noticed %v", seed, way, c.failed, crowd, crowder, witnessed, noticed)
			}
		})
	}
}

func TestProbeThatStopsBeforeItHasCheckedItsLastMasqueradedDatagramsSaysSo(t *testing.T) {
	caller, to := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), socket("203.0.113.2:8125")
	caller.records(call{opener: socket("10.1.0.2:40000"), dialled: to, callee: to, exit: socket("10.0.0.1:40000"), link: guestLink, nanos: time.Now().UnixNano(), protocol: protoUDP})
	var cluster noticeTaker
	if err := caller.audit.finish(t.Context(), &cluster); err != nil || !strings.Contains(cluster.reasons, "may look good") {
		t.Errorf("it says %q, %v", cluster.reasons, err)
	}
}

type noticeTaker struct {
	fakeCluster
	reasons string
}

func (c *noticeTaker) Probed(ctx context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	c.reasons += q.Reason
	return c.fakeCluster.Probed(ctx, q)
}

func TestProgressWaitsForANameToBeSavedButNotForAFrozenDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, thaw, at := &post{seat: newSeat("10.0.0.3/32", "10.2.0.0/24", "")}, make(chan error), time.Now()
		defer close(thaw)
		s.audit.NamesFile, s.audit.saver.write = "names", func(string, []byte, fs.FileMode) error { return <-thaw }
		s.stopOthers("10.0.0.1", 1)
		if s.audit.after(clusterOf()); !s.audit.holdsAt(at) {
			t.Error("progress passes a name that a kill would lose")
		}
		if s.audit.awaitSaved(t.Context()); s.audit.holdsAt(at) || time.Since(at) > 2*saveWithin {
			t.Errorf("it still waits after %v", time.Since(at))
		}
	})
}
