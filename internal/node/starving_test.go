package node_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

func TestALeaseOutageThatFillsTheDisksEndsWithTheSourcesReturn(t *testing.T) {
	slowtest.SkipIfShort(t)
	outlastFullDisks(t, 2<<20, 5*time.Minute, false)
}

// Such events are taken for a while, so this reserve is a quarter of the real one.
func TestEventsWithoutProgressDoNotUseUpTheReserve(t *testing.T) {
	slowtest.SkipIfShort(t)
	outlastFullDisks(t, 8<<20, 25*time.Minute, true)
}

func outlastFullDisks(t *testing.T, segmentBytes int64, filling time.Duration, sendsEvents bool) {
	j := newJobsOn(t, 1, segmentBytes)
	leases := func(req api.LeaseRequest) func(*node.Node, func(bool)) {
		return func(n *node.Node, done func(bool)) {
			n.SubmitLeases(req, func(_ api.LeaseResponse, refusal *api.Error) { done(refusal == nil) })
		}
	}
	flows := func(req api.FlowRequest) func(*node.Node, func(bool)) {
		return func(n *node.Node, done func(bool)) {
			n.Ingest(new(wire.Encoder).AppendRequest(nil, &req), func(r wire.Reply) { done(r.Err == nil) })
		}
	}
	began, server := j.Now().Add(-10*time.Minute).Truncate(time.Minute), netip.MustParseAddrPort("10.9.9.9:80")
	pod := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }
	j.until(leases(api.LeaseRequest{Source: "away", CompleteBefore: began}))
	stranger := func() netip.AddrPort { // These make each log too large to be carried forward.
		ip := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 1<<61|j.Rand.Uint64()>>3), j.Rand.Uint64())
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte(ip)), 80)
	}
	batch := func(source int) api.FlowRequest {
		r := api.FlowRequest{Source: fmt.Sprint("probe-", source), Run: "1", Seq: 1}
		for i := range 1000 {
			at := began.Add(time.Duration(j.Rand.Int64N(int64(time.Second))))
			r.Flows = append(r.Flows, api.Flow{Time: at, Src: netip.AddrPortFrom(pod(source%2*1000+i), uint16(j.Rand.Uint64())), Dst: server})
			r.Flows = append(r.Flows, api.Flow{Time: at, Src: stranger(), Dst: stranger()})
		}
		return r
	}
	for source := range 400 {
		j.until(flows(batch(source)))
	}
	// Each disk is just short of exhausted, which is at four files of the log.
	for _, m := range j.members {
		m.Disk.SetCapacity(m.Disk.Used() + 5*j.segmentBytes)
	}
	// outage returns the most room that was free in it. Control's segments come and go.
	outage := func(d time.Duration) (room int64) {
		n := j.members[0].node
		for range d / time.Second {
			flows(api.FlowRequest{Source: "probe-0", CompleteBefore: j.Now()})(n, func(bool) {})
			leases(api.LeaseRequest{Source: "present", CompleteBefore: j.Now()})(n, func(bool) {})
			leases(api.LeaseRequest{Source: "away", CompleteBefore: began})(n, func(bool) {})
			leases(api.LeaseRequest{Source: "away"})(n, func(bool) {}) // As an agent that is stuck greets.
			leases(api.LeaseRequest{Source: "job", Run: "1", CompleteBefore: began, Last: true})(n, func(bool) {})
			news := wire.ProbedQuery{Source: "probe-0", WatchingSince: began.UnixNano(), Machine: wire.NewMachine("", nil), Restated: true}
			n.Probed(news.Append(nil), func(_ api.ProbedAnswer, refusal *api.Error) {
				if refusal != nil && refusal.Code == api.CodeInvalid {
					t.Error(refusal)
				}
			})
			if j.Elapsed()/time.Second%90 == 0 { // Two instances that take turns.
				leases(api.LeaseRequest{Source: "present", Instance: fmt.Sprint(j.Elapsed() / time.Second % 180)})(n, func(bool) {})
			}
			if sendsEvents {
				e := api.Event{Kind: api.Acquire, Time: j.Now(), Address: pod(5000), Workload: "job", Service: "job"}
				leases(api.LeaseRequest{Source: "away", Events: []api.Event{e}})(n, func(bool) {})
			}
			j.Run(time.Second)
			free := n.Host().Status().Disk.Free
			if room = max(room, free); free < j.segmentBytes {
				t.Fatal("the outage has taken all the room")
			}
		}
		return room
	}
	outage(filling) // This uses up the spare log, too.
	before := outage(2 * time.Minute)
	for _, m := range j.members[1:] { // New leaders write an entry each, and no more.
		m.Kill()
		j.boot(m)
		outage(time.Minute)
	}
	// A whole file of the log may have been begun just now. Small ones follow once it is full, at about 1 MiB a minute.
	for range 1 + j.segmentBytes>>21 {
		if taken := before - outage(2*time.Minute); taken > 3*j.segmentBytes/2 {
			t.Fatalf("two restarts take %d bytes", taken)
		}
	}
	before = outage(2 * time.Minute)
	outage(11 * time.Minute)
	if taken := before - outage(2*time.Minute); taken > 32<<10 {
		t.Fatalf("the outage takes %d bytes in a quarter of an hour", taken)
	}
	j.until(leases(api.LeaseRequest{Source: "away", CompleteBefore: began})) // A sender retries until it is answered.

	back := api.LeaseRequest{Source: "away", CompleteBefore: j.Now()}
	for i := range 2000 {
		back.Events = append(back.Events, api.Event{Kind: api.Acquire, Time: began, Address: pod(i), Workload: fmt.Sprint("w", i), Service: fmt.Sprint("s", i)})
	}
	j.until(leases(back))
	j.Run(time.Minute)
	if view := j.members[0].node.View(); view.SettledBefore <= hop.At(began) {
		t.Fatalf("nothing has settled: %q", j.members[0].node.Host().Health())
	}
	j.until(leases(api.LeaseRequest{Source: "present", CompleteBefore: j.Now()}))
	j.until(flows(api.FlowRequest{Source: "probe-0", Run: "1", Seq: 2, Flows: []api.Flow{{Time: j.Now(), Src: server, Dst: server}}}))
}
