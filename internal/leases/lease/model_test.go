package lease

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// model is the rules, written slowly and obviously over a plain list of events.
type model []*modelEvent

// An identity is what copies of one event share.
type identity struct {
	api.Event
	network string
}

type modelEvent struct {
	identity
	sent       api.Event
	source     string
	promised   bool
	name, node string
	// from is the verdict that the event was given.
	from hop.Time
	at   Position
	// retirements are those of its source since it was first sent.
	retirements []retirement
}

type retirement struct {
	from hop.Time
	at   Position
}

func newModelEvent(source string, scope api.Scope, e api.Event, at Position) *modelEvent {
	m := &modelEvent{sent: e, promised: e.UntilReleased, name: e.Name, node: e.Node, at: at}
	if e.Kind == api.Acquire {
		m.source = source
	}
	if e.Kind != api.Route {
		e.Address, e.Prefix = netip.Addr{}, e.Range()
		m.network = scope.Normal().NetworkOf(e.Prefix)
	}
	if e.Role == api.RoleService || e.Service == api.Unattributed {
		e.Role = ""
	}
	e.UntilReleased, e.Name, e.Node = false, "", ""
	m.Event = e
	return m
}

func (m model) where(match func(*modelEvent) bool) model {
	return slices.DeleteFunc(slices.Clone(m), func(e *modelEvent) bool { return !match(e) })
}

// verdicts returns the verdict that a new event must get, and another that it may get
// instead: the first copy's, provided that no settled owner comes out differently.
func (m model) verdicts(e *modelEvent, fixedBefore hop.Time) (must, may hop.Time) {
	must = max(hop.At(e.Time), fixedBefore)
	copies := m.where(func(o *modelEvent) bool { return o.identity == e.identity })
	if len(copies) == 0 {
		return must, must
	}
	for _, c := range copies {
		if c.source == e.source && c.promised == e.promised {
			return c.from, c.from
		}
	}
	promises := m.where(func(o *modelEvent) bool { return o.promised && o.Prefix == e.Prefix && o.network == e.network })
	if len(promises) == 0 && !e.promised {
		return copies[0].from, copies[0].from
	}
	return must, copies[0].from
}

// add adds an event with its verdict.
func (m *model) add(e *modelEvent, verdict hop.Time) {
	e.from = verdict
	for _, o := range *m {
		if o.identity == e.identity && o.source == e.source && o.promised == e.promised {
			e.retirements = slices.Clone(o.retirements)
		}
	}
	*m = append(*m, e)
}

func (m model) retire(source string, from hop.Time, at Position) {
	for _, e := range m {
		if e.source == source {
			e.retirements = append(e.retirements, retirement{from, at})
		}
	}
}

// counting returns the events of one kind that count at t, as of position v.
func (m model) counting(kind api.EventKind, t hop.Time, v Position) model {
	return m.where(func(e *modelEvent) bool { return e.Kind == kind && e.from <= t && e.at <= v })
}

// holding returns the copies of the acquires that hold, in the model of one address.
func (m model) holding(t hop.Time, v Position) model {
	acquires, releases := m.counting(api.Acquire, t, v), m.counting(api.Release, t, v)
	return acquires.where(func(a *modelEvent) bool {
		sources, promised, kept := map[string]bool{}, false, false
		for _, c := range acquires {
			if c.identity == a.identity {
				sources[c.source] = c.source != ""
				retired := slices.ContainsFunc(c.retirements, func(r retirement) bool { return r.from <= t && r.at <= v })
				promised, kept = promised || c.promised, kept || c.promised && !retired
			}
		}
		isReleased := slices.ContainsFunc(releases, func(r *modelEvent) bool { return r.Workload == a.Workload && !r.Time.Before(a.Time) })
		isEnded := slices.ContainsFunc(acquires, func(b *modelEvent) bool { return b.Time.After(a.Time) && (!promised || sources[b.source]) })
		return !isReleased && !isEnded && promised == kept
	})
}

func (m model) of(network string, p netip.Prefix) model {
	return m.where(func(e *modelEvent) bool { return e.network == network && e.Prefix == p })
}

// own returns who holds the one address of the model, but for the span.
func (m model) own(t hop.Time, v Position) Holder {
	holding := m.holding(t, v)
	if len(holding) == 0 {
		if len(m.counting(api.Acquire, t, v)) == 0 {
			return Holder{Service: api.Unattributed, Reason: NeverLeased}
		}
		return Holder{Service: api.Unattributed, Reason: BetweenTenants}
	}
	latest := slices.MaxFunc(holding, func(a, b *modelEvent) int { return a.Time.Compare(b.Time) })
	for _, e := range holding {
		if e.Workload != latest.Workload || e.Time.Equal(latest.Time) && e.identity != latest.identity {
			return Holder{Service: api.Unattributed, Reason: TwoClaims}
		}
	}
	if latest.Service == api.Unattributed {
		return Holder{Service: api.Unattributed, Reason: Reserved}
	}
	h := Holder{Service: latest.Service, Workload: latest.Workload, Role: roleOf(latest.Role), Acquired: hop.At(latest.Time)}
	for _, e := range m {
		if e.identity == latest.identity {
			h.Name, h.Node = max(h.Name, e.name), max(h.Node, e.node)
		}
	}
	return h
}

func isVacant(h Holder) bool { return h.Reason == NeverLeased || h.Reason == BetweenTenants }

// around returns a model for each address or range over an IP, longest prefix first.
func (m model) around(network string, ip netip.Addr) (layers []model) {
	m = m.where(func(e *modelEvent) bool { return e.network == network && e.Prefix.Contains(ip) })
	for bits := ip.BitLen(); bits >= 0; bits-- {
		if slices.ContainsFunc(m, func(e *modelEvent) bool { return e.Prefix.Bits() == bits }) {
			layers = append(layers, m.of(network, netip.PrefixFrom(ip, bits).Masked()))
		}
	}
	return layers
}

// modelOwner searches the layers around an IP.
func modelOwner(layers []model, t hop.Time, v Position) Holder {
	vacant := Holder{Service: api.Unattributed, Reason: NeverLeased}
	for _, layer := range layers {
		h := layer.own(t, v)
		if h.Reason == BetweenTenants {
			vacant = h
		}
		if isVacant(h) {
			continue
		}
		if !layer[0].Prefix.IsSingleIP() {
			h.Prefix = layer[0].Prefix
		}
		if h.Reason == Reserved && vacant.Reason == BetweenTenants {
			h.Reason = BetweenTenants
		}
		return h
	}
	return vacant
}

func (m model) route(service string, port uint16, t hop.Time) (backend string) {
	var latest *modelEvent
	for _, e := range m.counting(api.Route, t, newest) {
		switch {
		case e.Service != service || e.Port != port:
		case latest == nil || e.Time.After(latest.Time):
			latest, backend = e, e.Backend
		case e.Time.Equal(latest.Time) && e.Backend != latest.Backend:
			backend = ""
		}
	}
	return backend
}

func (m model) role(service string, w hop.Window) hop.Role {
	role := hop.Plain
	for _, e := range m {
		if e.Kind == api.Acquire && e.Service == service && e.from < w.End() {
			role = max(role, roleOf(e.Role))
		}
	}
	return role
}

func roleOf(r api.Role) hop.Role {
	return map[api.Role]hop.Role{api.RoleProxy: hop.Proxy, api.RoleGateway: hop.Gateway}[r]
}
