package kube

import (
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/kubename"
)

// maxNamedNodes bounds the nodes that one route names. A DaemonSet may be on 5,000.
const maxNamedNodes = 8

// maxBackends bounds the services that one port leads to, since the map keeps them all again for each one that
// comes or goes. A Service may select thousands of pods that have no controller. Past the bound, a port leads nowhere.
const maxBackends = 32

// everyNode stands for them all in a route.
var everyNode = kubename.Node(api.Wildcard)

// leads holds, for each port whose calls are counted under other names if they get through, those names.
type leads map[ledger.Listener]map[string]bool

// add with no backends keeps the route that is on record, unless another call gives some.
func (l leads) add(from ledger.Listener, backends ...string) {
	if l[from] == nil {
		l[from] = map[string]bool{}
	}
	for _, backend := range backends {
		l[from][backend] = true
	}
}

func (l leads) addShared(service, countedUnder string) {
	l.add(ledger.Listener{Service: service, Port: api.SharedPort}, countedUnder)
}

func (l leads) routes() map[ledger.Listener]ledger.Backend {
	for from, set := range l {
		if len(set) > maxBackends && from.Port != api.SharedPort {
			if delete(l, from); from.Service != everyNode {
				l.addShared(from.Service, api.Wildcard)
			}
		}
	}
	routes := make(map[ledger.Listener]ledger.Backend, len(l))
	for from, set := range l {
		backends := slices.Sorted(maps.Keys(set))
		others := slices.DeleteFunc(slices.Clone(backends), func(name string) bool { return strings.HasPrefix(name, kubename.Node("")) })
		if len(backends)-len(others) > maxNamedNodes {
			backends = slices.Concat(others, []string{everyNode})
		}
		if len(others) > maxBackends {
			backends = []string{api.Wildcard}
		}
		routes[from] = ledger.Backend{Service: strings.Join(backends, ",")}
	}
	return routes
}
