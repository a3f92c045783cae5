package probe

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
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
