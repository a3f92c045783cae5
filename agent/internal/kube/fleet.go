package kube

import (
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/agent/internal/ledger"
)

// A fleet is a snapshot in the making.
type fleet struct {
	ledger.Snapshot
	namer
	controllersKnown time.Time
	// unreachable holds the names of the nodes that have stopped reporting.
	unreachable map[string]bool
	// live holds the pods that have an address and have not finished.
	live []*pod
}

func (f *fleet) addNodes(nodes [][]*ledger.Holder) {
	f.unreachable = map[string]bool{}
	for _, holders := range nodes {
		f.Holders = append(f.Holders, holders...)
		if holders[0].Unreachable {
			f.unreachable[holders[0].Node] = true
		}
	}
}

// addPods names the pods and adds them. It returns the deleted ones that it can't name yet.
func (f *fleet) addPods(pods, deleted []*pod) (unnamed []*pod) {
	// A pod that has gone unfinished was last there in an earlier snapshot.
	deleted = slices.DeleteFunc(deleted, func(p *pod) bool { return !p.finished })
	all := slices.Concat(pods, deleted)
	for _, p := range all {
		top, _ := f.programOf(p)
		f.note(top)
	}
	for _, p := range all {
		f.addPod(p)
	}
	return slices.DeleteFunc(deleted, func(p *pod) bool { return !p.Wait })
}

func (f *fleet) addPod(p *pod) {
	top, sure := f.programOf(p)
	p.Service, p.Unsure, p.Unreachable = f.name(top), !sure, f.unreachable[p.Node]
	// A controller is made before its pods, so one that is missing is either deleted,
	// or on its way through another watch.
	p.Wait = !sure && f.controllersKnown.UnixNano() < int64(p.seen)
	if !p.finished && p.attached {
		f.live = append(f.live, p)
	}
	f.Holders = append(f.Holders, &p.Holder)
}

// addServices gives each Service's addresses to the service behind it, and starts the routes.
func (f *fleet) addServices(services []*service, outside []*endpoints) {
	labelled := map[label][]*pod{}
	for _, s := range services {
		for _, l := range s.selector {
			labelled[l] = nil
		}
	}
	for _, p := range f.live {
		for _, l := range p.labels {
			if pods, used := labelled[l]; used {
				labelled[l] = append(pods, p)
			}
		}
	}
	behind := map[qualifiedName][]*endpoints{}
	for _, e := range outside {
		behind[e.service] = append(behind[e.service], e)
	}
	f.Routes = map[ledger.Listener]ledger.Backend{}
	for _, s := range services {
		pods := s.selected(labelled)
		f.Holders = append(f.Holders, s.holder(pods, behind[s.qualifiedName]))
		s.addFronts(f.Routes, pods)
	}
}

// addRoutes adds the routes on which all the live pods of a middlebox agree.
func (f *fleet) addRoutes() {
	agreed := map[string]map[uint16]ledger.Backend{}
	for _, p := range f.live {
		if routes, ok := agreed[p.Service]; ok {
			maps.DeleteFunc(routes, func(port uint16, to ledger.Backend) bool { return p.routes[port] != to })
		} else if !p.Unsure {
			agreed[p.Service] = maps.Clone(p.routes)
		}
	}
	for service, routes := range agreed {
		for port, to := range routes {
			f.Routes[ledger.Listener{Service: service, Port: port}] = to
		}
	}
}
