package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
)

// wantStale asks every node. A stale one must blame the clocks.
func (j *jobs) wantStale(when string, want bool) {
	j.t.Helper()
	for _, m := range j.members {
		var a *api.HopsAnswer
		query.New(query.Config{Node: m.node, Host: m.node.Host(), Now: j.Now}).Hops(query.Filter{}, func(got *api.HopsAnswer, _ *api.Error) { a = got })
		j.RunUntil(time.Minute, func() bool { return a != nil })
		health := fmt.Sprint(m.node.Host().Health())
		if blamed := strings.Contains(health, "clock") || strings.Contains(fmt.Sprint(a.Warnings), "set back"); a.Stale != want || blamed != want {
			j.t.Fatalf("%s, the answer of %s is %v old, stale: %v, and the problems are %s", when, m.Addr, j.Now().Sub(a.AsOf), a.Stale, health)
		}
	}
}

func TestNoAnswerIsFreshWhileMostClocksAreBehindAfterASuspension(t *testing.T) {
	for i, lost := range []time.Duration{10 * time.Second, 70 * time.Second} {
		j := newJobs(t, uint64(i))
		j.Run(20 * time.Second)
		j.wantStale("at first", false)
		sleepers := j.members[i : i+2]
		sleepers[0].Pause()
		sleepers[1].Suspend(lost)
		sleepers[0].Leap(-lost)
		sleepers[0].Resume()
		j.Run(15 * time.Second)
		j.wantStale("once they have resumed", true)
		j.Run(time.Minute)
		for _, m := range j.members {
			m.Kill()
			j.boot(m)
		}
		j.Run(15 * time.Second)
		j.wantStale("after a restart", true)
		sleepers[0].SetClockSkew(0)
		j.Run(15 * time.Second)
		j.wantStale("with one wrong clock", false)
	}
}

func TestOneWrongClockAtATimeMakesNoAnswerStale(t *testing.T) {
	for seed := range uint64(2) {
		j := newJobs(t, seed)
		j.Run(20 * time.Second)
		for range 3 {
			m := j.members[j.Rand.IntN(len(j.members))]
			for range 2 {
				d := time.Duration(1+j.Rand.IntN(30)) * time.Second
				fault := j.Rand.IntN(4)
				[]func(time.Duration){m.SetClockSkew, func(d time.Duration) { m.SetClockSkew(-d) }, m.Leap, m.Suspend}[fault](d)
				j.Run(15 * time.Second)
				j.wantStale(fmt.Sprintf("seed %d: after fault %d of %v on %s", seed, fault, d, m.Addr), false)
			}
			m.SetClockSkew(0)
			j.Run(3 * time.Second)
		}
	}
}

func TestNoAnswerIsFreshWhileAllClocksAreSetBackIntoFixedTime(t *testing.T) {
	j := newJobs(t, 0)
	j.Run(20 * time.Second)
	j.sendLeases(api.LeaseRequest{Source: "scheduler", CompleteBefore: j.Now()})
	for _, m := range j.members {
		m.SetClockSkew(-90 * time.Second)
	}
	j.Run(15 * time.Second)
	j.wantStale("once they are set back", true)
	j.Run(90 * time.Second)
	j.wantStale("once they have passed the fixed time", false)
}
