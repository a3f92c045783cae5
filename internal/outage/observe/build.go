package observe

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// dnsPort has a proxy's own calls, and scanned stands for the ports that were too many to keep.
const dnsPort, scanned = 53, unfollowedPort

// Relays that fail at over maxRefusedPorts of a middlebox in one window are a scan, and one path.
const maxRefusedPorts = 16

// A builder makes one input. Until it finishes, its rows have service ids for indexes.
type builder struct {
	*Input
	*router
	facts *facts
	vias  map[collapse.Via]index
	// These test who holds an address as the window begins, and as it ends.
	heldAtStart, holding func() func(hop.ServiceID) bool
	lostAddress          hop.PerService[bool]
	// byPort means that the window has relays by port, and portless that it has some whose own rows lack one. Earlier releases stored only those.
	byPort, portless bool
	// sends and receives have the services that are at those ends of a flow, and relays each middlebox's callees, with whether it reached them.
	sends, receives hop.PerService[bool]
	// reaches has the services with a flow that got through.
	reaches hop.PerService[bool]
	relays  map[[2]hop.ServiceID]bool
	// ports has those at which each middlebox has called another, and entered those at which it got in.
	ports, entered map[[2]hop.ServiceID][]uint16
	// refusedPorts counts, for each such pair, the ports with no route at which every flow failed.
	refusedPorts map[[2]hop.ServiceID]int
	// dialled counts the flows of each proxy that has no route, by the service that they were to reach. It leaves out lookups.
	dialled map[hop.ServiceID]map[hop.ServiceID]int64
	// beyond has, for such a proxy, the course of its flows that ended at a front. It is empty if they have several.
	beyond   map[hop.ServiceID]course
	doorways map[hop.ServiceID]*doorway
}

// build fills in an input from the shards' rows. It reports whether some middlebox may have had calls, and has made no flow.
func build(in *Input, f *facts, windows []shard.WindowRows) (silentBox bool) {
	if len(windows) == 0 {
		return false
	}
	b := &builder{
		Input: in, router: newRouter(f.table, in.At, in.End), facts: f, vias: map[collapse.Via]index{"": 0},
		relays: map[[2]hop.ServiceID]bool{}, refusedPorts: map[[2]hop.ServiceID]int{}, dialled: map[hop.ServiceID]map[hop.ServiceID]int64{}, doorways: map[hop.ServiceID]*doorway{},
		ports: map[[2]hop.ServiceID][]uint16{}, entered: map[[2]hop.ServiceID][]uint16{}, beyond: map[hop.ServiceID]course{},
		heldAtStart: sync.OnceValue(func() func(hop.ServiceID) bool { return f.table.Holding(in.At.Start()) }),
		holding:     sync.OnceValue(func() func(hop.ServiceID) bool { return f.table.Holding(in.End.Start() - 1) }),
	}
	rows := 0
	for _, w := range windows {
		rows += len(w.Rows)
		b.survey(w)
	}
	in.rows = make([]row, 0, rows)
	for _, w := range windows {
		courses := make([]*course, len(w.Paths))
		for _, r := range w.Rows {
			if p := &w.Paths[r.Path]; !p.Parked && r.Flows > 0 {
				if courses[r.Path] == nil {
					c := b.course(p)
					courses[r.Path] = &c
				}
				b.add(p, courses[r.Path], r.Caller, outage.Count{Calls: r.Flows, Bad: r.Failed})
			}
		}
	}
	silentBox = slices.ContainsFunc(in.rows, func(r row) bool { return r.signal == entries && !*b.sends.At(hop.ServiceID(r.caller)) }) ||
		slices.ContainsFunc(in.Stops, func(s stop) bool { return !s.BoxSends })
	b.finish()
	return silentBox
}

// survey notes what the rows say together.
func (b *builder) survey(w shard.WindowRows) {
	for _, r := range w.Rows {
		p, caller := &w.Paths[r.Path], r.Caller.Service()
		if r.Caller.Middlebox() && !b.routed[caller] && p.Callee != hop.Unattributed && b.table.HasBeenProxy(caller) {
			b.noteDialled(caller, p, r.Flows)
		}
		if r.Caller.Middlebox() && (p.Kind == hop.Relayed || p.Kind == hop.Flow && p.Entry.KeepsPort()) {
			b.notePort(caller, p, r.Failed < r.Flows)
		}
		if b.byPort = b.byPort || p.Kind == hop.Relayed; p.Kind != hop.Flow {
			continue
		}
		if entry := p.Entry.Service(); p.Entry.Role() == hop.Proxy && !b.routed[entry] {
			d := b.doorwayOf(entry)
			d.byPort[p.Port] = d.byPort[p.Port].Plus(r.Count)
		}
		if r.Caller.Role() == hop.Proxy && r.Failed > 0 {
			b.doorwayOf(caller).failing = true
		}
		*b.sends.At(caller), *b.receives.At(p.Entry.Service()) = true, true
		*b.reaches.At(caller) = *b.reaches.At(caller) || r.Failed < r.Flows
		if r.Caller.Middlebox() && p.Callee != hop.Unattributed {
			pair := [2]hop.ServiceID{caller, p.Callee}
			if r.Failed == r.Flows && !b.hasRoute(p.Callee, p.Port) {
				b.refusedPorts[pair]++
			}
			b.relays[pair], b.portless = b.relays[pair] || r.Failed < r.Flows, b.portless || p.Port == 0
		}
	}
}

func (b *builder) notePort(box hop.ServiceID, p *collapse.Path, entered bool) {
	if c := b.course(p); len(c.boxes) > 0 && p.Port != dnsPort {
		pair := [2]hop.ServiceID{box, c.boxes[0]}
		if addPort(b.ports, pair, c.port); entered {
			addPort(b.entered, pair, c.port)
		}
	}
}

func (b *builder) noteDialled(proxy hop.ServiceID, p *collapse.Path, flows int64) {
	switch lookup := p.Port == dnsPort; {
	case p.Kind == hop.Relayed && lookup: // The row with no port has these.
		flows = -flows
	case p.Kind != hop.Flow && p.Kind != hop.Relayed || lookup:
		return
	}
	if b.dialled[proxy] == nil {
		b.dialled[proxy] = map[hop.ServiceID]int64{}
	}
	add := func(s hop.ServiceID, flows int64) {
		if b.dialled[proxy][s] += flows; b.dialled[proxy][s] == 0 {
			delete(b.dialled[proxy], s)
		}
	}
	c := b.course(p)
	for _, s := range c.dialled() {
		add(s, flows)
	}
	if p.Kind == hop.Relayed && flows > 0 { // Its port may show a front that lacks the role.
		add(p.Callee, -flows)
	}
	if c.front == 0 {
		return
	}
	if other, has := b.beyond[proxy]; has && (other.front != c.front || !slices.Equal(other.boxes, c.boxes) || !slices.Equal(other.ends, c.ends)) {
		c = course{}
	}
	b.beyond[proxy] = c
}

func (b *builder) add(p *collapse.Path, c *course, caller hop.Party, n outage.Count) {
	switch p.Kind {
	case hop.Flow:
		b.addFlows(p, c, caller, n)
	case hop.Failure, hop.Relayed: // These give a port to flows that are counted without one.
		if caller.Middlebox() == (p.Kind == hop.Relayed) {
			b.addByPort(p, c, caller, n)
		}
	case hop.Witness: // A relay that only its callee's probe saw has not stopped.
		if caller.Middlebox() && n.Bad < n.Calls {
			b.addFlows(p, c, caller, outage.Count{Calls: n.Calls - n.Bad})
		} else if n.Bad < n.Calls && b.entersFromAfar(caller.Service(), c) { // The region that counts these sees no relay.
			b.addOnward(p, c, caller.Service(), outage.Count{Calls: n.Calls - n.Bad})
		}
	case hop.Released:
		b.addReleased(p, caller, n.Calls)
	case hop.Answered:
		b.rows = append(b.rows, row{service: index(p.Callee), caller: index(p.Callee), signal: answered, port: p.Port})
	case hop.Request:
		b.addRequests(p, caller, n)
	case hop.Served:
		b.addServed(p)
	case hop.Unserved:
		b.Unserved = append(b.Unserved, unserved{Upstream: upstream{Box: b.name(p.Callee), ID: []byte(p.Target)}, Caller: b.name(caller.Service()), Relay: caller.Middlebox(), Errors: n.Calls})
	case hop.Undirected, hop.Translated:
	}
}

// entersFromAfar reports whether another region's caller takes a course into one of this region's middleboxes, which has routes.
func (b *builder) entersFromAfar(caller hop.ServiceID, c *course) bool {
	own := b.facts.view.Regions.Name
	return own != "" && len(c.boxes) > 0 && b.routed[c.boxes[0]] && b.name(c.boxes[0]).Region == own && !slices.Contains([]string{own, api.UnknownRegion}, b.name(caller).Region)
}

// landings returns where a middlebox's relays to some services go. A route names no region, so that is to those of their namesakes
// that it has tried, or else to any.
func (b *builder) landings(box hop.ServiceID, services []hop.ServiceID) (all []hop.ServiceID) {
	if len(b.facts.view.Regions.Peers) == 0 {
		return services
	}
	for _, s := range services {
		namesakes := b.facts.namesakesOf(s)
		tried := slices.DeleteFunc(slices.Clone(namesakes), func(to hop.ServiceID) bool {
			_, tried := b.relays[[2]hop.ServiceID{box, to}]
			return !tried
		})
		if len(tried) == 0 {
			tried = namesakes
		}
		all = append(all, tried...)
	}
	return all
}

func (b *builder) name(s hop.ServiceID) Name { return b.facts.party(s).Name }

// pathRow returns a row of a caller's own path into a service.
func (b *builder) pathRow(service hop.ServiceID, caller hop.Party, port uint16, n outage.Count) row {
	r := row{Count: n, service: index(service), caller: index(caller.Service()), relay: caller.Middlebox(), port: port}
	if r.relay {
		r.relayPort = b.portOfRelay(caller.Service(), service, port)
		if b.refusedPorts[[2]hop.ServiceID{caller.Service(), service}] > maxRefusedPorts && n.Bad == n.Calls && !b.hasRoute(service, port) {
			r.relayPort = 0
		}
	}
	return r
}

func (b *builder) hasRoute(box hop.ServiceID, port uint16) bool {
	_, routed := b.middleboxes.Of(box, port)
	return routed
}

func (b *builder) portOfRelay(box, backend hop.ServiceID, port uint16) uint16 {
	if b.portless && !b.byPort && b.middleboxes.Role(backend) == hop.Plain {
		return 0
	}
	return b.relayPort(box, backend, port)
}

// addFlows counts flows for the service that they dialled, and for each that they were to go on to.
func (b *builder) addFlows(p *collapse.Path, c *course, caller hop.Party, n outage.Count) {
	if n.Calls == 0 {
		return
	}
	for _, service := range c.dialled() {
		port, _ := b.portAt(service, p.Entry.Service(), p.Port)
		r := b.pathRow(service, caller, port, n)
		if c.front != 0 { // Its route says that the port should answer.
			r.port, r.behind = 0, index(c.front)+1
		}
		if b.rows = append(b.rows, r); r.port != 0 && n.Bad < n.Calls && p.Entry.KeepsPort() {
			b.rows = append(b.rows, row{service: r.service, caller: r.service, signal: answered, port: r.port})
		}
	}
	// The calls of a gateway with no route are followed no further, so it stands for its own callers.
	if (!caller.Middlebox() || caller.Role() == hop.Gateway && !b.routed[caller.Service()]) && len(c.boxes) > 0 {
		b.addOnward(p, c, caller.Service(), n)
	} else if len(c.boxes) > 0 { // A port's refusals may be few of a middlebox's calls, and all of the service's beyond it.
		b.addRefusals(p, c, c.ends, row{Count: n, caller: index(caller.Service()), relay: true})
	}
}

// addByPort moves some flows from the row that has no port. Those to a port with a route were rejected by a front that lacks the role.
func (b *builder) addByPort(p *collapse.Path, c *course, caller hop.Party, n outage.Count) {
	port := *p
	port.Port = cmp.Or(p.Port, scanned)
	b.rows = append(b.rows, b.pathRow(p.Callee, caller, 0, outage.Count{Calls: -n.Calls, Bad: -n.Bad}))
	b.addFlows(&port, c, caller, n)
}

// completed returns a course whose last proxy has called only a front, or a service and that one's front, as far as it then goes.
func (b *builder) completed(c *course, accepted bool) *course {
	last := c.boxes[len(c.boxes)-1]
	all, on, lost := b.dialled[last], b.beyond[last], len(c.ends) == 0 && accepted
	if on.front != 0 && len(all) == len(on.dialled()) && (lost || slices.Equal(c.ends, []hop.ServiceID{on.front})) {
		return &course{c.front, slices.Concat(c.boxes, on.boxes), on.ends, c.port}
	}
	if lost && len(all) == 1 {
		if only := slices.Collect(maps.Keys(all)); b.middleboxes.Role(only[0]) == hop.Plain {
			return &course{c.front, c.boxes, only, c.port}
		}
	}
	return c
}

// addOnward counts a caller's flows into a middlebox for the relays that carry them on, and for the service at their end.
func (b *builder) addOnward(p *collapse.Path, c *course, caller hop.ServiceID, n outage.Count) {
	c = b.completed(c, n.Bad < n.Calls)
	last := c.boxes[len(c.boxes)-1]
	ends := c.ends
	if reached := func(end hop.ServiceID) bool { return b.relays[[2]hop.ServiceID{last, end}] }; len(ends) > 1 && slices.ContainsFunc(ends, reached) {
		ends = slices.DeleteFunc(slices.Clone(ends), func(end hop.ServiceID) bool { return !reached(end) }) // Any of a front's backends will do.
	}
	var legs []leg
	port, entered := c.port, true // A middlebox that gets no call has not stopped relaying.
	for i, box := range c.boxes {
		next, beyond := ends, []hop.ServiceID(nil)
		if i+1 < len(c.boxes) {
			next, beyond = c.boxes[i+1:i+2], slices.Concat(c.boxes[i+2:], c.ends)
		}
		var ports []uint16
		next = b.landings(box, next)
		for _, to := range next {
			ports = b.portsOnward(box, port, to, beyond)
			_, tried := b.relays[[2]hop.ServiceID{box, to}]
			for k := 0; k < len(ports) && n.Bad < n.Calls && (tried || entered); k++ {
				r := row{
					Count: outage.Count{Calls: n.Calls - n.Bad}, signal: entries, service: index(to), caller: index(box), relay: true,
					relayPort: b.portOfRelay(box, to, ports[k]), behind: index(caller), via: b.via(c.boxes),
				}
				if i+1 < len(c.boxes) {
					r.port, r.via = uint16(i+1), b.via(slices.Concat(c.boxes, ends))
					legs = append(legs, leg{From: b.name(box), To: b.name(to), Port: r.relayPort, Stops: i + 1})
				}
				b.rows = append(b.rows, r)
			}
		}
		if b.table.HasBeenProxy(box) {
			b.addLoose(p, c, i, legs, entered, caller, n)
		}
		if port = 0; len(ports) == 1 {
			port = ports[0]
		}
		if i+1 < len(c.boxes) {
			got := b.entered[[2]hop.ServiceID{box, next[0]}]
			entered = len(got) > 0 && (port == 0 || slices.Contains(got, port) || slices.Contains(got, 0))
		}
	}
	b.addRefusals(p, c, ends, row{Count: n, caller: index(caller)})
}

// addRefusals counts a caller's flows into a course's first middlebox for the services at its end.
func (b *builder) addRefusals(p *collapse.Path, c *course, ends []hop.ServiceID, r row) {
	for _, end := range ends {
		if end != hop.Unattributed && p.Kind != hop.Witness && !b.isOwnPort(p) {
			r.signal, r.service, r.via, r.behind = refusals, index(end), b.via(c.boxes), index(cmp.Or(c.front, c.boxes[0]))+1
			b.rows = append(b.rows, r)
		}
	}
}

// maxDialled bounds the services among which a refusing proxy's backend is sought.
const maxDialled = 8

// A doorway has a window's flows into a proxy that has no route.
type doorway struct {
	byPort map[uint16]hop.Count
	// failing means that some of its own flows failed.
	failing bool
}

func (b *builder) doorwayOf(proxy hop.ServiceID) *doorway {
	if b.doorways[proxy] == nil {
		b.doorways[proxy] = &doorway{byPort: map[uint16]hop.Count{}}
	}
	return b.doorways[proxy]
}

// isOwnPort reports whether the refusals at a path's first stop say nothing of a backend, as those of a proxy's metrics
// don't: it has no route and no failed relay, and it took as many calls at a port that refused none.
func (b *builder) isOwnPort(p *collapse.Path) bool {
	d := b.doorways[p.Entry.Service()]
	if d == nil || d.failing || d.byPort[p.Port].Failed == 0 {
		return false
	}
	for _, c := range d.byPort {
		if c.Failed == 0 && c.Flows >= d.byPort[p.Port].Flows {
			return true
		}
	}
	return false
}

// portsOnward returns those by which a middlebox takes the calls to one of its ports on to the next stop. Without a route, that is any at
// which it has called that stop and which does not lead away from the stops beyond.
func (b *builder) portsOnward(box hop.ServiceID, port uint16, next hop.ServiceID, beyond []hop.ServiceID) []uint16 {
	route, routed := b.middleboxes.Of(box, port)
	dialled := b.ports[[2]hop.ServiceID{box, next}]
	if routed || len(dialled) == 0 {
		port, _ = b.portAt(next, route.Backend, route.BackendPort)
		return []uint16{port}
	}
	if b.relayPort(box, next, scanned) == 0 {
		return []uint16{0}
	}
	return slices.DeleteFunc(slices.Clone(dialled), func(port uint16) bool {
		route, routed := b.middleboxes.Of(next, port)
		return routed && len(beyond) > 0 && !slices.ContainsFunc(beyond, func(s hop.ServiceID) bool {
			_, arrives := b.portAt(s, route.Backend, route.BackendPort)
			return arrives
		})
	})
}

// addLoose notes where a course's i'th middlebox, which is a proxy, sent a caller's flows, or that the window does not show it. Legs are those up to its own.
func (b *builder) addLoose(p *collapse.Path, c *course, i int, legs []leg, entered bool, caller hop.ServiceID, n outage.Count) {
	box, onward := c.boxes[i], slices.Concat(c.boxes[i+1:], c.ends)
	d := door{Entry: b.name(c.boxes[0]), Port: c.port, Via: b.viaName(collapse.NewVia(c.boxes[:i+1]...))}
	anyPort := door{Entry: d.Entry, Port: unfollowedPort, Via: d.Via}
	if c.front != 0 { // The calls that got through are seen at the proxy's own port.
		d = anyPort
	}
	switch lost := len(onward) == 0 || onward[0] == hop.Unattributed; {
	case lost && !b.routed[box] && (len(b.dialled[box]) == 0 || (n.Bad == n.Calls || !entered) && len(b.dialled[box]) <= maxDialled):
		var dialled []Name
		for _, s := range slices.Sorted(maps.Keys(b.dialled[box])) {
			if len(b.dialled[box]) == 1 || !b.relays[[2]hop.ServiceID{box, s}] { // Among several, only one that fails is a suspect.
				dialled = append(dialled, b.name(s))
			}
		}
		if len(dialled) == 0 && len(b.dialled[box]) > 0 {
			return
		}
		b.Stops = append(b.Stops, stop{
			Dialled: dialled, OwnPort: b.isOwnPort(p), Door: d, Box: b.name(box), BoxSends: *b.sends.At(box), Entered: entered,
			Caller: b.name(caller), At: b.name(p.Entry.Service()).Service, Count: n, Legs: legs,
		})
	case !lost && len(c.ends) <= 1 && n.Bad < n.Calls && b.relays[[2]hop.ServiceID{box, onward[0]}]:
		end := onward[len(onward)-1] // It may be a gateway, whose port has no route.
		if end == hop.Unattributed || len(c.ends) == 0 && b.table.HasBeenProxy(end) {
			return
		}
		w := way{Door: d, Backend: b.name(end)}
		if i+1 < len(c.boxes) && len(legs) > 0 {
			w.By = detour{Leg: legs[len(legs)-1], Via: b.viaName(collapse.NewVia(c.boxes[:i+len(onward)]...))}
		}
		if len(b.Ways) == 0 || b.Ways[len(b.Ways)-1] != w {
			b.Ways = append(b.Ways, way{Door: anyPort, Backend: w.Backend, By: w.By}, w)
		}
	}
}

// addReleased gives to a service that has no address left the failed flows to those that it last held. Those to
// what any other has given up come with every redeploy, so they count as calls to a port that never answered.
func (b *builder) addReleased(p *collapse.Path, caller hop.Party, failed int64) {
	port, n := cmp.Or(p.Port, scanned), outage.Count{Calls: failed, Bad: failed}
	r, nobody := b.pathRow(p.Callee, caller, port, n), b.nobodyAfter(p.Callee)
	if r.released = true; b.hasAddress(p.Callee) && (b.At.Start() < b.table.Horizon() || b.heldAtStart()(p.Callee) && b.holding()(p.Callee)) {
		r = b.pathRow(nobody, caller, scanned, n)
	} else {
		*b.lostAddress.At(p.Callee) = true
	}
	b.rows = append(b.rows, r, b.pathRow(nobody, caller, port, outage.Count{Calls: -failed, Bad: -failed}))
}

// nobodyAfter returns the callee of the flows to what a service has released. Each other region's unowned addresses are one.
func (b *builder) nobodyAfter(s hop.ServiceID) hop.ServiceID {
	if region := b.name(s).Region; region != b.facts.view.Regions.Name {
		for _, id := range b.facts.named(api.Unattributed) {
			if *b.receives.At(id) && b.name(id).Region == region {
				return id
			}
		}
	}
	return hop.Unattributed
}

// hasAddress reports whether a service held one as the window ended.
func (b *builder) hasAddress(s hop.ServiceID) bool {
	return s == hop.Unattributed || *b.receives.At(s) || *b.sends.At(s) || b.holding()(s)
}

// addRequests counts requests for their backend, and as good ones for the middlebox that took them.
func (b *builder) addRequests(p *collapse.Path, caller hop.Party, n outage.Count) {
	r := row{Count: n, signal: requests, service: index(p.Callee), caller: index(caller.Service()), relay: caller.Middlebox(), via: b.viaIndex(p.Via)}
	ends := b.backends(p.Callee, p.Port)
	if len(ends) == 0 {
		b.rows = append(b.rows, r)
	}
	for _, end := range ends {
		r.service = index(end)
		b.rows = append(b.rows, r)
	}
	if p.Via != "" {
		b.rows = append(b.rows, row{Count: outage.Count{Calls: n.Calls}, signal: requests, service: index(p.Via.At(0)), caller: r.caller, relay: r.relay})
	}
}

// addServed notes a backend of an upstream. A front stands for the one service that all its ports lead to.
func (b *builder) addServed(p *collapse.Path) {
	backend, box := p.Callee, hop.Unattributed
	if p.Via != "" {
		box = p.Via.At(0)
	}
	if all := b.table.Backends(backend, b.At.Start(), b.End.Start()); len(all) == 1 && b.middleboxes.Role(backend) == hop.Plain {
		backend = all[0]
	}
	if backend != hop.Unattributed {
		b.Served = append(b.Served, served{Upstream: upstream{Box: b.name(box), ID: []byte(p.Target)}, Backend: b.name(backend)})
	}
}

func (b *builder) via(boxes []hop.ServiceID) index { return b.viaIndex(collapse.NewVia(boxes...)) }

func (b *builder) viaIndex(v collapse.Via) index {
	i, known := b.vias[v]
	if !known {
		i = index(len(b.vias))
		b.vias[v] = i
	}
	return i
}

func (b *builder) viaName(v collapse.Via) string {
	names := make([]string, v.Len())
	for i := range names {
		names[i] = b.name(v.At(i)).Service
	}
	return strings.Join(names, "\n")
}

// finish turns ids into indexes, and sorts the rows.
func (b *builder) finish() {
	places := b.listParties()
	viaPlaces := make([]index, len(b.vias))
	names := map[collapse.Via]string{}
	for v := range b.vias {
		names[v] = b.viaName(v)
	}
	b.Input.vias = slices.Compact(slices.Sorted(maps.Values(names)))
	for v, i := range b.vias {
		at, _ := slices.BinarySearch(b.Input.vias, names[v])
		viaPlaces[i] = index(at)
	}
	for i := range b.rows {
		r := &b.rows[i]
		r.eachParty(func(s *index) { *s = *places.At(hop.ServiceID(*s)) })
		r.via = viaPlaces[r.via]
	}
	b.rows = sortAndSum(b.rows, len(b.parties))
	b.rows = slices.Clone(slices.DeleteFunc(b.rows, func(r row) bool { return r.Calls <= 0 && r.signal != answered }))
	b.sort()
}

// eachParty passes on the row's indexes of parties.
func (r *row) eachParty(use func(*index)) {
	use(&r.service)
	use(&r.caller)
	switch {
	case r.signal == entries:
		use(&r.behind)
	case r.behind > 0:
		r.behind--
		use(&r.behind)
		r.behind++
	}
}

// listParties lists the services that the rows name, and returns their places.
func (b *builder) listParties() *hop.PerService[index] {
	var seen hop.PerService[bool]
	var ids []hop.ServiceID
	note := func(s hop.ServiceID) {
		if at := seen.At(s); !*at {
			*at, ids = true, append(ids, s)
		}
	}
	for i := range b.rows {
		b.rows[i].eachParty(func(s *index) { note(hop.ServiceID(*s)) })
	}
	if len(b.Stops)+len(b.Unserved) > 0 { // Any service may be the one that those were meant for.
		for s := range hop.ServiceID(b.facts.names.Len()) {
			if b.hasAddress(s) {
				note(s)
			}
		}
	}
	all := make([]party, len(ids))
	for i, s := range ids {
		p := b.facts.party(s)
		p.Unready, _ = b.table.UnreadyIn(s, b.At)
		p.NoAddress, p.Sends = p.Service != api.Unattributed && (*b.lostAddress.At(s) || !b.hasAddress(s)), *b.sends.At(s)
		p.Reaches = *b.reaches.At(s)
		all[i] = p
	}
	byName := func(p, q party) int { return p.compare(q.Name) }
	b.parties = slices.CompactFunc(slices.SortedFunc(slices.Values(all), byName), func(p, q party) bool { return p.Name == q.Name })
	places := new(hop.PerService[index])
	for i, s := range ids {
		at, _ := slices.BinarySearchFunc(b.parties, all[i], byName)
		*places.At(s) = index(at)
	}
	return places
}
