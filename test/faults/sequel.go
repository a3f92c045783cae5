package main

import (
	"fmt"
	"net/http"
	"net/netip"
	"time"
)

// A sequel carries on in the restored cluster. Two lease sources are at work in the last backup.
// Afterwards one lists its leases but for one, and the other is retired. Each of their tenants makes a call.
type sequel struct {
	*trial
	kept []event
}

// A stage says how far the sources of a sequel have come.
type stage string

const (
	unlisted stage = "unlisted" // The answer to a source that has yet to list.
	waiting  stage = "waiting"  // The calls' edges, while a source has neither listed nor been retired.
	relisted stage = "relisted" // The same, once they have settled.
)

// The sequel's names, after the run's prefix.
const lister, retiree, keptTenant, sequelCallee = "lister", "retiree", "kept", "called"

// tenantsGone is how many of the callers no source vouches for after the restore.
const tenantsGone = 2

func sequelAddress(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 1, byte(100 + i)}) }

// beginSequel leases the addresses, in the cluster that is about to be backed up.
func (t *trial) beginSequel() *sequel {
	f, at := t.work.fleet, later(now(), t.work.finalBefore.get())
	var events []event
	for i, name := range []string{sequelCallee, keptTenant, "left-out", "retired"} {
		events = append(events, f.acquire(at, sequelAddress(i), f.Prefix+name, ""))
	}
	s := &sequel{t, events[:2]}
	s.insist("/v1/leases", leaseRequest{Source: f.Prefix + lister, CompleteBefore: at, Events: events[:3]})
	s.insist("/v1/leases", leaseRequest{Source: f.Prefix + retiree, CompleteBefore: at, Events: events[3:]})
	time.Sleep(time.Until(at))
	return s
}

func (t *trial) insist(path string, body any) (e entry) {
	t.await("an answer to "+path, func() (bool, string) {
		e = t.do(t.anyNode(), path, body, writeTimeout)
		return e.Status == http.StatusOK, fmt.Sprint(e.Status, e.Failure, e.Reply.Error)
	})
	return e
}

func (s *sequel) note(at stage, e entry) {
	e.Sequel, e.Question = at, nil // The rules on the fleet's answers don't apply.
	s.log.add(e)
}

func (s *sequel) play() {
	prefix, called := s.work.Prefix, now()
	calls := batch{Source: prefix + "sequel", Run: "1", Seq: 1, CompleteBefore: called}
	for i := range 1 + tenantsGone {
		calls.Flows = append(calls.Flows, flow{Time: called, Src: endpoint(sequelAddress(1+i), 40000), Dst: endpoint(sequelAddress(0), 80)})
	}
	s.insist("/v1/flows", calls)
	q := question{Path: "edges", Callee: prefix + sequelCallee, From: windowOf(called), To: windowOf(called).Add(windowLength)}
	time.Sleep(time.Until(q.To))

	// The sources' progress would let the calls settle, if it counted.
	state := func(name string) time.Time {
		e := s.insist("/v1/leases", leaseRequest{Source: prefix + name, CompleteBefore: now(), Events: []event{}})
		s.note(unlisted, e)
		return e.Reply.RestoredAt
	}
	watch := func() {
		for range 10 {
			time.Sleep(readEvery)
			if e := s.ask(s.anyNode(), q); e.Status == http.StatusOK {
				s.note(waiting, e)
			}
		}
	}
	state(retiree)
	s.insist("/v1/leases", leaseRequest{Source: prefix + lister, CompleteBefore: now(), Listed: state(lister), Events: s.kept})
	watch()
	for _, n := range s.nodes {
		n.kill()
	}
	if !s.awaitHealth() {
		return
	}
	state(retiree)
	watch()

	s.insist("/v1/sources", map[string]string{"name": prefix + retiree, "kind": "leases", "action": "retire"})
	for _, node := range s.allNodes() {
		s.await("settling after the restore", func() (bool, string) {
			e := s.ask(node, q)
			settled := !e.Reply.SettledBefore.Before(q.To) && !e.Reply.Stale
			if settled {
				s.note(relisted, e)
			}
			return settled, fmt.Sprint(e.Status, e.Reply.Warnings)
		})
	}
}
