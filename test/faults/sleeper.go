package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A sleeper is a paused node. Requests and orders wait in its sockets, while their senders turn
// to the other nodes and then take back what they did. None of them may take effect as it wakes.
// Its sources send no flows or leases, and the checker does not know them.
type sleeper struct {
	*trial
	paused *node
	tag    string
	copies sync.WaitGroup
	// want has the value or state that each setting, source and node must keep.
	want map[string]string
}

type fields = map[string]any

// oldRequests leaves orders at the node in three ways: by the command, with a ticket, and without one.
func oldRequests(t *trial, n *node) {
	s := &sleeper{trial: t, paused: n, tag: fmt.Sprintf("sleeper%x-", rand.Uint32()), want: map[string]string{}}
	n.signal(syscall.SIGSTOP)
	for _, kind := range []string{"leases", "flows"} {
		s.endAndReturn(kind)
	}
	for way, give := range map[string]func(what string, order fields){"command": s.command, "ticket": s.withTicket, "bare": s.bare} {
		for _, kind := range []string{"leases", "flows"} {
			s.retireAndReturn(way, kind, give)
			s.declareAndEnd(way, kind, give)
		}
		give("setting", fields{"name": "retention", "value": "40d", "yes": true})
		if len(t.nodes) > founders {
			other := pick(t.others(n)).name
			give("node", fields{"name": other, "action": "drain"})
			s.send("/v1/nodes", fields{"name": other, "action": "resume"})
			s.want["node "+other] = "active"
		}
	}
	s.send("/v1/settings", fields{"name": "retention", "value": "50d"})
	s.want["setting retention"] = "50d"

	t.hold()
	n.signal(syscall.SIGCONT)
	s.copies.Wait()
	time.Sleep(freshness) // For the copies whose senders have gone.
	s.check()
}

// send repeats a request at the other nodes until it succeeds.
func (s *sleeper) send(path string, body fields) {
	s.await("an answer to "+path, func() (bool, string) { return s.try(path, body) })
}

func (s *sleeper) try(path string, body fields) (bool, string) {
	e := s.do(pick(s.others(s.paused)).address, path, body, readTimeout)
	return e.Status == http.StatusOK, fmt.Sprint(e.Status, e.Failure, e.Reply.Error)
}

// leave puts a copy in the paused node's socket, and keeps the connection open.
func (s *sleeper) leave(path string, body fields) {
	s.copies.Go(func() { s.do(s.paused.address, path, body, s.patience) })
}

func (s *sleeper) bare(what string, order fields) {
	s.leave("/v1/"+what+"s", order)
	s.send("/v1/"+what+"s", order)
}

// withTicket does without one in a release that has none.
func (s *sleeper) withTicket(what string, order fields) {
	s.await("an order with a ticket", func() (bool, string) {
		var answer struct{ Ticket string }
		e, order := s.do(pick(s.others(s.paused)).address, "/v1/tickets", fields{what: order}, readTimeout), maps.Clone(order)
		switch {
		case e.Status == http.StatusOK && json.Unmarshal(e.text, &answer) == nil:
			order["ticket"] = answer.Ticket
		case e.Status != http.StatusNotFound:
			return false, fmt.Sprint(e.Status, e.Failure, e.Reply.Error)
		}
		s.leave("/v1/"+what+"s", order)
		return s.try("/v1/"+what+"s", order)
	})
}

// command names the paused node first. A drain would wait for that node, so it goes bare.
func (s *sleeper) command(what string, order fields) {
	args := fmt.Sprint("settings set ", order["name"], " ", order["value"], " --yes")
	switch what {
	case "node":
		s.bare(what, order)
		return
	case "source":
		args = fmt.Sprint("sources ", order["action"], " ", order["name"], " --kind ", order["kind"])
	}
	to := []string{s.paused.address}
	for _, n := range s.others(s.paused) {
		to = append(to, n.address)
	}
	s.await(args, func() (bool, string) {
		out, err := s.clientOf(context.Background(), to, strings.Fields(args)...).CombinedOutput()
		return err == nil, string(out)
	})
}

func heartbeat(source string, last bool) fields {
	return fields{"source": source, "complete_before": now(), "last": last}
}

func (s *sleeper) endAndReturn(kind string) {
	name := s.tag + "returner"
	last := heartbeat(name, true)
	s.leave("/v1/"+kind, last)
	s.send("/v1/"+kind, last)
	s.comeBack(kind, name)
}

func (s *sleeper) retireAndReturn(way, kind string, give func(string, fields)) {
	name := s.tag + "retired-by-" + way
	s.send("/v1/"+kind, heartbeat(name, false))
	give("source", fields{"name": name, "kind": kind, "action": "retire"})
	s.comeBack(kind, name)
}

// comeBack states progress past the end of the window, which a "last" had already vouched for.
func (s *sleeper) comeBack(kind, name string) {
	s.send("/v1/"+kind, fields{"source": name, "complete_before": windowOf(now()).Add(windowLength + time.Millisecond)})
	s.want[kind+" "+name] = "active"
}

func (s *sleeper) declareAndEnd(way, kind string, give func(string, fields)) {
	name := s.tag + "declared-by-" + way
	give("source", fields{"name": name, "kind": kind, "action": "declare"})
	s.send("/v1/"+kind, heartbeat(name, true))
	s.want[kind+" "+name] = "ended"
}

// check compares what the cluster lists with what was last done, and then retires the sources.
func (s *sleeper) check() {
	var lists struct {
		Sources, Settings, Nodes []struct{ Name, Kind, State, Value string }
	}
	for _, path := range []string{"/v1/sources?limit=0", "/v1/settings", "/v1/status"} {
		s.await("an answer to "+path, func() (bool, string) {
			e := s.do(pick(s.others(s.paused)).address, path, nil, readTimeout)
			return e.Status == http.StatusOK && json.Unmarshal(e.text, &lists) == nil, fmt.Sprint(e.Status, e.Failure)
		})
	}
	got := map[string]string{}
	for _, source := range lists.Sources {
		// A source that is back has stood still since, which a short --silence shows.
		got[source.Kind+" "+source.Name] = strings.Replace(source.State, "silent", "active", 1)
		if strings.HasPrefix(source.Name, s.tag) {
			s.send("/v1/sources", fields{"name": source.Name, "kind": source.Kind, "action": "retire"})
		}
	}
	for _, setting := range lists.Settings {
		got["setting "+setting.Name] = setting.Value
	}
	for _, n := range lists.Nodes {
		got["node "+n.Name] = n.State
	}
	for subject, want := range s.want {
		if got[subject] != want {
			s.log.broken("no-old-order", "after %s woke, %s is %q and not %q", s.paused.name, subject, got[subject], want)
		}
	}
}
