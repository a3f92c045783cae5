package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

func TestANodeThatWasSuspendedDoesNotCallThePresentTheFuture(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, cutOff := range []bool{false, true} {
		j := newJobs(t, 1)
		j.sendFlows(api.FlowRequest{Source: "probe", CompleteBefore: j.Now()})
		j.Run(5 * time.Second)
		m := j.members[0]
		m.Suspend(2 * time.Minute)
		if cutOff {
			j.Partition([]string{"a"}, []string{"b", "c", "d"})
		}
		send := func(at time.Time) (refusals []*api.Error) {
			m.node.Ingest(new(wire.Encoder).AppendRequest(nil, &api.FlowRequest{Source: "probe", CompleteBefore: at}), func(r wire.Reply) { refusals = append(refusals, r.Err) })
			m.node.SubmitLeases(api.LeaseRequest{Source: "scheduler", CompleteBefore: at}, func(_ api.LeaseResponse, e *api.Error) { refusals = append(refusals, e) })
			if !j.RunUntil(time.Minute, func() bool { return len(refusals) == 2 }) {
				t.Fatal("a request was not answered")
			}
			return refusals
		}
		for _, refusal := range send(j.Now()) {
			if refusal != nil && refusal.Code == api.CodeFutureTime {
				t.Error(refusal)
			}
		}
		j.Heal()
		j.Run(10 * time.Second)
		for _, refusal := range send(j.Now().Add(time.Hour)) {
			if refusal == nil || refusal.Code != api.CodeFutureTime {
				t.Error("a time an hour ahead got", refusal)
			}
		}
	}
}

func TestAStatusKeepsItsWatermarksAcrossAPowerCut(t *testing.T) {
	j := newJobs(t, 1)
	j.play(0)
	j.Run(time.Minute)
	m := j.members[0]
	marks := func() (text string, final time.Time) {
		host := m.node.Host()
		query.New(query.Config{Node: m.node, Host: host, Notes: host, Now: j.Now}).Status(func(s *api.Status, _ *api.Error) {
			text, final = fmt.Sprint(s.SettledBefore, s.FinalBefore), s.FinalBefore
		})
		j.RunUntil(time.Minute, func() bool { return text != "" })
		return text, final
	}
	before, final := marks()
	for _, m := range j.members {
		m.Crash()
	}
	j.boot(m)
	if after, _ := marks(); after != before || final.Unix() == 0 {
		t.Errorf("they went from %s to %s", before, after)
	}
}
