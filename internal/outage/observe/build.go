package observe

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// dnsPort has a proxy's own calls, and scanned stands for the ports that were too many to keep.
const dnsPort, scanned = outage.DNSPort, unfollowedPort

// Relays that fail at over maxRefusedPorts of a middlebox in one window are a scan, and one path.
const maxRefusedPorts = 16

// lists are the memory that a builder works in.
type lists struct {
	spareRows []row
	// direct has the runs of the paths that go straight to a service, and byIP those of such rows. The plain callers of the first have no rows.
	direct, byIP []run
	order        [2][]uint32
}

var spareLists spares[lists]

// A run has some of a shard's rows that share their path.
type run struct {
	path *collapse.Path
	rows []shard.WindowRow
}

// runsOf yields all rows.
func runsOf(windows []shard.WindowRows) iter.Seq[run] {
	return func(yield func(run) bool) {
		for _, w := range windows {
			for rows, n := w.Rows, 1; len(rows) > 0; rows, n = rows[n:], 1 {
				for n < len(rows) && rows[n].Path == rows[0].Path {
					n++
				}
				if !yield(run{&w.Paths[rows[0].Path], rows[:n]}) {
					return
				}
			}
		}
	}
}

// A builder makes one input. Until it finishes, its rows have service ids for indexes.
type builder struct {
	*Input
	*router
	lists
	// The input gets these packed.
	rows        []row
	facts       *facts
	vias        map[collapse.Via]index
	lostAddress hop.PerService[bool]
	// byPort means that the window has relays by port, and portless that it has some whose own rows lack one. Earlier releases stored only those.
	byPort, portless bool
	// sends and receives have the services that are at those ends of a flow, and relays each middlebox's callees, with whether it reached them.
	sends, receives hop.PerService[bool]
	// reaches has the services with a flow that got through, and named those that some row or direct run names.
	reaches, named hop.PerService[bool]
	// reachesParked is reaches for middleboxes' parked flows.
	reachesParked hop.PerService[bool]
	// unrouted has, for each service, the last port that was found to have no route of a virtual IP.
	unrouted hop.PerService[uint16]
	// logs has the middleboxes whose logs have lines.
	logs   hop.PerService[bool]
	relays map[[2]hop.ServiceID]bool
	// ports has those at which each middlebox has called another, and entered those at which it got in.
	ports, entered map[[2]hop.ServiceID][]uint16
	// refusedPorts counts, for each such pair, the ports with no route at which every flow failed.
	refusedPorts map[[2]hop.ServiceID]int
	// dialled counts the flows of each proxy that has no route, by the service that they were to reach. It leaves out lookups.
	dialled map[hop.ServiceID]map[hop.ServiceID]int64
	// beyond has, for such a proxy, the intended path of its flows that ended at a virtual IP. It is empty if they have several.
	beyond   map[hop.ServiceID]intendedPath
	doorways map[hop.ServiceID]*doorway
	// onward has the rows [from, to) of a path's first caller.
	onward map[collapse.Path][2]int
	// erred has each client's paths with errors, and called the id of each unserved row's box.
	erred  map[Name][]erredPath
	called map[Name]hop.ServiceID
}

// build fills in an input from the shards' rows. It reports whether some middlebox may have had calls, and has made no flow.
func build(in *Input, f *facts, windows []shard.WindowRows) (silentBox bool) {
	if in.directory = (directory{f.table, f.view.Regions}); len(windows) == 0 {
		return false
	}
	b := &builder{
		Input: in, router: newRouter(f.table, in.At, in.End), facts: f, vias: map[collapse.Via]index{"": 0},
		relays: map[[2]hop.ServiceID]bool{}, refusedPorts: map[[2]hop.ServiceID]int{}, dialled: map[hop.ServiceID]map[hop.ServiceID]int64{}, doorways: map[hop.ServiceID]*doorway{},
		ports: map[[2]hop.ServiceID][]uint16{}, entered: map[[2]hop.ServiceID][]uint16{}, beyond: map[hop.ServiceID]intendedPath{}, onward: map[collapse.Path][2]int{},
		erred: map[Name][]erredPath{}, called: map[Name]hop.ServiceID{},
	}
	spare := spareLists.get()
	b.lists, b.rows = *spare, spare.spareRows
	for own := range runsOf(windows) {
		b.survey(own)
	}
	for own := range runsOf(windows) {
		b.addRun(own)
	}
	silentBox = slices.ContainsFunc(b.rows, func(r row) bool { return r.signal == entries && !*b.sends.At(hop.ServiceID(r.caller)) }) ||
		slices.ContainsFunc(in.Stops, func(s stop) bool { return !s.BoxSends })
	b.finish()
	clear(b.direct)
	clear(b.byIP)
	*spare = lists{b.rows[:0], b.direct[:0], b.byIP[:0], b.order}
	spareLists.put(spare)
	return silentBox
}

// survey notes what the rows say together.
func (b *builder) survey(own run) {
	p := own.path
	b.noteLogged(p)
	if b.byPort = b.byPort || p.Kind == hop.Relayed; p.Kind != hop.Flow && p.Kind != hop.Relayed {
		return
	}
	for _, r := range own.rows {
		if r.Caller.Middlebox() {
			b.surveyRelay(p, r)
		}
	}
	if p.Kind != hop.Flow {
		return
	}
	var all hop.Count
	for _, r := range own.rows {
		reaches := b.reaches.At(r.Caller.Service())
		all, *b.sends.At(r.Caller.Service()), *reaches = all.Plus(r.Count), true, *reaches || r.Failed < r.Flows
	}
	entry := p.Entry.Service()
	if *b.receives.At(entry) = true; p.Entry.Role() == hop.Proxy && !b.routed[entry] {
		d := b.doorwayOf(entry)
		d.byPort[p.Port] = d.byPort[p.Port].Plus(all)
	}
}

// surveyRelay takes a middlebox's row of flows, or of those by port.
func (b *builder) surveyRelay(p *collapse.Path, r shard.WindowRow) {
	box := r.Caller.Service()
	if !b.routed[box] && p.Callee != hop.Unattributed && b.table.HasBeenProxy(box) {
		b.noteDialled(box, p, r.Flows)
	}
	if p.Kind == hop.Relayed || p.Entry.KeepsPort() {
		b.notePort(box, p, r.Failed < r.Flows)
	}
	if p.Kind != hop.Flow {
		return
	}
	if p.Parked && r.Failed < r.Flows {
		*b.reachesParked.At(box) = true
	}
	if r.Caller.Role() == hop.Proxy && r.Failed > 0 {
		b.doorwayOf(box).failing = true
	}
	if p.Callee != hop.Unattributed {
		pair := [2]hop.ServiceID{box, p.Callee}
		if r.Failed == r.Flows && !b.hasRoute(p.Callee, p.Port) {
			b.refusedPorts[pair]++
		}
		b.relays[pair], b.portless = b.relays[pair] || r.Failed < r.Flows, b.portless || p.Port == 0
	}
}

// addRun makes the rows of a run, or keeps it until its service is packed.
func (b *builder) addRun(own run) {
	p := own.path
	if p.Kind.ByIP() {
		b.byIP = append(b.byIP, own)
		return
	}
	var c intendedPath
	direct, kept := b.isDirect(p), false
	for _, r := range own.rows {
		if r.Flows <= 0 {
			continue
		}
		if direct && !r.Caller.Middlebox() {
			*b.named.At(r.Caller.Service()), kept = true, true
			continue
		}
		if c.boxes == nil && c.ends == nil {
			c = b.intendedPath(p)
		}
		if cap(b.rows)-len(b.rows) < len(b.rows)/16 { // Append would copy them five times over.
			b.rows = slices.Grow(b.rows, len(b.rows))
		}
		if n := (outage.Count{Calls: r.Flows, Bad: r.Failed}); p.Parked {
			b.addParked(p, &c, r.Caller, n)
		} else {
			b.add(p, &c, r.Caller, n)
		}
	}
	if kept && len(b.direct) == cap(b.direct) {
		b.direct = slices.Grow(b.direct, len(b.direct))
	}
	if kept {
		b.direct, *b.named.At(p.Callee) = append(b.direct, own), true
	}
}

// isDirect reports whether a path's flows, or its failures by port, are only its callee's. Nearly all are.
func (b *builder) isDirect(p *collapse.Path) bool {
	if *p != (collapse.Path{Callee: p.Callee, Entry: hop.NewParty(p.Callee, hop.Plain), Port: p.Port, Kind: p.Kind}) {
		return false
	}
	if p.Kind != hop.Failure {
		return p.Kind == hop.Flow && p.Port == 0
	}
	unrouted := b.unrouted.At(p.Callee)
	if *unrouted != p.Port && len(b.virtualIPRoutes(p.Callee, p.Port)) > 0 {
		return false
	}
	*unrouted = p.Port
	return true
}

func (b *builder) noteLogged(p *collapse.Path) {
	if p.Kind == hop.Request && p.Via != "" {
		*b.logs.At(p.Via.At(0)) = true
	}
}

func (b *builder) notePort(box hop.ServiceID, p *collapse.Path, entered bool) {
	if c := b.intendedPath(p); len(c.boxes) > 0 && p.Port != dnsPort {
		pair := [2]hop.ServiceID{box, c.boxes[0]}
		if addPort(b.ports, pair, c.port); entered {
			addPort(b.entered, pair, c.port)
		}
	}
}

func (b *builder) noteDialled(proxy hop.ServiceID, p *collapse.Path, flows int64) {
	if p.Port == dnsPort && p.Kind != hop.Relayed {
		return
	} else if p.Port == dnsPort { // The row with no port has these.
		flows = -flows
	}
	if b.dialled[proxy] == nil {
		b.dialled[proxy] = map[hop.ServiceID]int64{}
	}
	add := func(s hop.ServiceID, flows int64) {
		if b.dialled[proxy][s] += flows; b.dialled[proxy][s] == 0 {
			delete(b.dialled[proxy], s)
		}
	}
	c := b.intendedPath(p)
	for _, s := range c.dialled() {
		add(s, flows)
	}
	if p.Kind == hop.Relayed && flows > 0 { // Its port may show a virtual IP that lacks the role.
		add(p.Callee, -flows)
	}
	if c.virtualIP == 0 {
		return
	}
	if other, has := b.beyond[proxy]; has && (other.virtualIP != c.virtualIP || !slices.Equal(other.boxes, c.boxes) || !slices.Equal(other.ends, c.ends)) {
		c = intendedPath{}
	}
	b.beyond[proxy] = c
}

func (b *builder) add(p *collapse.Path, c *intendedPath, caller hop.Party, n outage.Count) {
	switch p.Kind {
	case hop.Flow:
		b.addFlows(p, c, caller, n)
	case hop.Failure, hop.Relayed: // These give a port to flows that are counted without one.
		if caller.Middlebox() == (p.Kind == hop.Relayed) {
			b.addByPort(p, c, caller, n)
		}
	case hop.Witness: // A relay that only its callee's probe saw has not stopped.
		if _, counted := b.relays[[2]hop.ServiceID{caller.Service(), p.Callee}]; counted && n.Bad > 0 {
			return // Flows match its good witnesses, and only the failed ones have kept the row.
		}
		if caller.Middlebox() && n.Bad < n.Calls {
			b.addFlows(p, c, caller, outage.Count{Calls: n.Calls - n.Bad})
		} else if n.Bad < n.Calls && b.entersFromAfar(caller.Service(), c) { // The region that counts these sees no relay.
			b.addOnward(p, c, caller.Service(), outage.Count{Calls: n.Calls - n.Bad})
		}
	case hop.Released:
		b.addReleased(p, caller, n.Calls)
	case hop.Answered:
		b.addOpenPort(p.Callee, p.Port)
	case hop.Request:
		b.addRequests(p, caller, n)
	case hop.Served:
		b.addServed(p)
	case hop.Unserved:
		b.called[b.name(p.Callee)] = p.Callee
		b.Unserved = append(b.Unserved, unserved{Upstream: upstream{Box: b.name(p.Callee), ID: []byte(p.Target)}, Caller: b.name(caller.Service()), Relay: caller.Middlebox(), Errors: n.Calls})
	case hop.Undirected, hop.Translated, hop.FailedAt, hop.ErredAt:
	}
}

// addParked counts calls as an open window would, since passing a source over must tell the judge no less than waiting did. They show no new way to a backend.
func (b *builder) addParked(p *collapse.Path, c *intendedPath, caller hop.Party, n outage.Count) {
	rows, had := len(b.rows), b.loose
	b.add(p, c, caller, n)
	b.Ways, b.Served = had.Ways, had.Served
	for i := rows; i < len(b.rows); i++ {
		b.rows[i].parked = true
	}
	for i := len(had.Stops); i < len(b.Stops); i++ {
		b.Stops[i].Parked = true
	}
	for i := len(had.Unserved); i < len(b.Unserved); i++ {
		b.Unserved[i].Parked = true
	}
}

// entersFromAfar reports whether another region's caller takes an intended path into one of this region's middleboxes, which has routes.
func (b *builder) entersFromAfar(caller hop.ServiceID, c *intendedPath) bool {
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
func (b *builder) addFlows(p *collapse.Path, c *intendedPath, caller hop.Party, n outage.Count) {
	if n.Calls == 0 {
		return
	}
	for _, service := range c.dialled() {
		port, _ := b.portAt(service, p.Entry.Service(), p.Port)
		r := b.pathRow(service, caller, port, n)
		if c.virtualIP != 0 {
			r.port, r.behind = cmp.Or(port, p.Port), index(c.virtualIP)+1
		}
		isOpen := n.Bad < n.Calls && !c.answered || r.port != scanned && b.leadsNowhere(p.Entry)
		if b.rows = append(b.rows, r); r.port != 0 && r.behind == 0 && p.Entry.KeepsPort() && isOpen {
			b.addOpenPort(service, r.port)
		}
	}
	c.answered = c.answered || n.Bad < n.Calls
	switch {
	// The calls of a gateway with no route are followed no further, so it stands for its own callers.
	case (!caller.Middlebox() || caller.Role() == hop.Gateway && !b.routed[caller.Service()]) && len(c.boxes) > 0:
		b.addOnward(p, c, caller.Service(), n)
	case len(c.boxes) > 0: // A port's refusals may be few of a middlebox's calls, and all of the service's beyond it.
		b.addRefusals(p, c, c.ends, row{Count: n, caller: index(caller.Service()), relay: true})
	case c.virtualIP != 0:
		for _, branch := range b.branches(c, p.Port) {
			b.addRefusals(p, &branch, branch.ends, row{Count: n, caller: index(caller.Service()), relay: caller.Middlebox()})
		}
	}
}

func (b *builder) addOpenPort(service hop.ServiceID, port uint16) {
	b.rows = append(b.rows, row{service: index(service), caller: index(service), signal: answered, port: port})
}

// addByPort moves some flows from the row that has no port. Those to a port with a route were rejected by a virtual IP that lacks the role.
func (b *builder) addByPort(p *collapse.Path, c *intendedPath, caller hop.Party, n outage.Count) {
	port := *p
	port.Port = cmp.Or(p.Port, scanned)
	b.rows = append(b.rows, b.pathRow(p.Callee, caller, 0, outage.Count{Calls: -n.Calls, Bad: -n.Bad}))
	b.addFlows(&port, c, caller, n)
}

// completed returns an intended path whose last proxy has called only a virtual IP, or a service and that one's virtual IP, as far as it then goes.
func (b *builder) completed(c *intendedPath, accepted bool) *intendedPath {
	last := c.boxes[len(c.boxes)-1]
	all, on, lost := b.dialled[last], b.beyond[last], len(c.ends) == 0 && accepted
	if on.virtualIP != 0 && len(all) == len(on.dialled()) && (lost || slices.Equal(c.ends, []hop.ServiceID{on.virtualIP})) {
		return &intendedPath{virtualIP: c.virtualIP, boxes: slices.Concat(c.boxes, on.boxes), ends: on.ends, port: c.port}
	}
	if lost && len(all) == 1 {
		if only := slices.Collect(maps.Keys(all)); b.middleboxes.Role(only[0]) == hop.Plain {
			return &intendedPath{virtualIP: c.virtualIP, boxes: c.boxes, ends: only, port: c.port}
		}
	}
	return c
}

// addOnward counts a caller's flows into a middlebox for the relays that carry them on, and for the service at their end.
// Where there is no proxy on the way, all callers that get in have like rows, so the first one's are copied.
func (b *builder) addOnward(p *collapse.Path, c *intendedPath, caller hop.ServiceID, n outage.Count) {
	if n.Bad >= n.Calls {
		b.followOnward(p, c, caller, n)
		return
	}
	first, known := c.onward, c.onward[1] > 0
	if !known {
		first, known = b.onward[*p]
	}
	if c.onward = first; !known {
		from := len(b.rows)
		if b.followOnward(p, c, caller, n); !slices.ContainsFunc(c.boxes, b.table.HasBeenProxy) {
			b.onward[*p] = [2]int{from, len(b.rows)}
		}
	}
	for _, r := range b.rows[first[0]:first[1]] {
		if r.signal == entries {
			r.behind, r.Calls = index(caller), n.Calls-n.Bad
		} else {
			r.caller, r.Count = index(caller), n
		}
		b.rows = append(b.rows, r)
	}
}

func (b *builder) followOnward(p *collapse.Path, c *intendedPath, caller hop.ServiceID, n outage.Count) {
	c = b.completed(c, n.Bad < n.Calls)
	last := c.boxes[len(c.boxes)-1]
	ends := c.ends
	if reached := func(end hop.ServiceID) bool { return b.relays[[2]hop.ServiceID{last, end}] }; len(ends) > 1 && slices.ContainsFunc(ends, reached) {
		ends = slices.DeleteFunc(slices.Clone(ends), func(end hop.ServiceID) bool { return !reached(end) }) // Any of a virtual IP's backends will do.
	}
	var relayHops []relayHop
	port, entered := c.port, true // A middlebox that gets no call has not stopped relaying.
	for i, box := range c.boxes {
		next, beyond := ends, []hop.ServiceID(nil)
		if i+1 < len(c.boxes) {
			next, beyond = c.boxes[i+1:i+2], slices.Concat(c.boxes[i+2:], c.ends)
		}
		var ports []uint16
		way := b.via(c.boxes)
		next = b.landings(box, next)
		for _, to := range next {
			ports = b.portsOnward(box, port, to, beyond)
			_, tried := b.relays[[2]hop.ServiceID{box, to}]
			for k := 0; k < len(ports) && n.Bad < n.Calls && (tried || entered); k++ {
				r := row{
					Count: outage.Count{Calls: n.Calls - n.Bad}, signal: entries, service: index(to), caller: index(box), relay: true,
					relayPort: b.portOfRelay(box, to, ports[k]), behind: index(caller), via: way,
				}
				if i+1 < len(c.boxes) {
					r.port, r.via = uint16(i+1), b.via(slices.Concat(c.boxes, ends))
					relayHops = append(relayHops, relayHop{From: b.name(box), To: b.name(to), Port: r.relayPort, Stops: i + 1})
				}
				b.rows = append(b.rows, r)
			}
		}
		if b.table.HasBeenProxy(box) {
			b.addLoose(p, c, i, relayHops, entered, caller, n)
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

// addRefusals counts a caller's flows into an intended path's first middlebox for the services at its end.
func (b *builder) addRefusals(p *collapse.Path, c *intendedPath, ends []hop.ServiceID, r row) {
	for _, end := range ends {
		if end != hop.Unattributed && p.Kind != hop.Witness && !b.isOwnPort(p) {
			r.signal, r.service, r.via, r.behind = refusals, index(end), b.via(c.boxes), index(cmp.Or(c.virtualIP, c.boxes[0]))+1
			r.port = p.Port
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

// addLoose notes where an intended path's i'th middlebox, which is a proxy, sent a caller's flows, or that the window does not show it. Relay hops are those up to its own.
func (b *builder) addLoose(p *collapse.Path, c *intendedPath, i int, relayHops []relayHop, entered bool, caller hop.ServiceID, n outage.Count) {
	box, onward := c.boxes[i], slices.Concat(c.boxes[i+1:], c.ends)
	d := endpoint{Entry: b.name(c.boxes[0]), Port: c.port, Via: b.viaName(collapse.NewVia(c.boxes[:i+1]...))}
	anyPort := endpoint{Entry: d.Entry, Port: unfollowedPort, Via: d.Via}
	if c.virtualIP != 0 { // The calls that got through are seen at the proxy's own port.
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
			Caller: b.name(caller), At: b.name(p.Entry.Service()).Service, Count: n, Legs: relayHops,
		})
	case !lost && len(c.ends) <= 1 && n.Bad < n.Calls && b.relays[[2]hop.ServiceID{box, onward[0]}]:
		end := onward[len(onward)-1] // It may be a gateway, whose port has no route.
		if end == hop.Unattributed || len(c.ends) == 0 && b.table.HasBeenProxy(end) {
			return
		}
		w := backendPath{Door: d, Backend: b.name(end)}
		if i+1 < len(c.boxes) && len(relayHops) > 0 {
			w.By = detour{Leg: relayHops[len(relayHops)-1], Via: b.viaName(collapse.NewVia(c.boxes[:i+len(onward)]...))}
		}
		if len(b.Ways) == 0 || b.Ways[len(b.Ways)-1] != w {
			b.Ways = append(b.Ways, backendPath{Door: anyPort, Backend: w.Backend, By: w.By}, w)
		}
	}
}

// addReleased gives to a service the failed flows to the addresses that it last held. If it has others, such flows come with every
// redeploy, so they also count as calls to a port of nobody's that never answered.
func (b *builder) addReleased(p *collapse.Path, caller hop.Party, failed int64) {
	port, n := cmp.Or(p.Port, scanned), outage.Count{Calls: failed, Bad: failed}
	r, nobody := b.pathRow(p.Callee, caller, port, n), b.nobodyAfter(p.Callee)
	if r.released = true; b.hasAddress(p.Callee) && (!b.table.KnowsHoldersAt(b.At.Start()) || b.facts.holds(p.Callee, b.At.Start()) && b.facts.holds(p.Callee, b.End.Start()-1)) {
		b.rows = append(b.rows, b.pathRow(nobody, caller, scanned, n))
	} else {
		*b.lostAddress.At(p.Callee) = true
	}
	if p.Entry.Role() == hop.VirtualIP && port != scanned {
		b.addOpenPort(p.Callee, port)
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
	return !b.isIdle(s) || b.facts.holds(s, b.End.Start()-1)
}

func (b *builder) isIdle(s hop.ServiceID) bool {
	return s != hop.Unattributed && !b.receives.Get(s) && !b.sends.Get(s)
}

// addRequests counts requests for their backend, and as good ones for the middlebox that took them.
func (b *builder) addRequests(p *collapse.Path, caller hop.Party, n outage.Count) {
	r := row{Count: n, signal: requests, service: index(p.Callee), caller: index(caller.Service()), relay: caller.Middlebox(), via: b.viaIndex(p.Via), port: ownRequests}
	b.noteErred(p, caller, n.Bad)
	for _, end := range b.endsOf(p.Callee, p.Port) {
		r.service = index(end)
		b.rows = append(b.rows, r)
	}
	if p.Via != "" {
		b.rows = append(b.rows, row{Count: outage.Count{Calls: n.Calls}, signal: requests, service: index(p.Via.At(0)), caller: r.caller, relay: r.relay})
	}
}

// addServed notes a backend of an upstream. A virtual IP stands for the one service that all its ports lead to.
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
	if len(b.facts.summed) > 0 {
		b.rows = slices.DeleteFunc(b.rows, b.facts.hidesRelay)
	}
	places := b.listParties()
	b.starts = make([]struct{ rows, hits uint32 }, len(b.parties)+1)
	b.finishHits(places)
	viaPlaces := make([]index, len(b.vias))
	names := map[collapse.Via]string{}
	for v := range b.vias {
		names[v] = b.viaName(v)
	}
	b.Input.vias = slices.Compact(slices.Sorted(maps.Values(names)))
	for _, via := range b.Input.vias {
		b.viaKeys = append(b.viaKeys, outage.ViaKey(via))
	}
	for v, i := range b.vias {
		at, _ := slices.BinarySearch(b.Input.vias, names[v])
		viaPlaces[i] = index(at)
	}
	b.packRows(places, viaPlaces)
	b.sort()
	b.completeUnserved()
}

// partyBehind returns the service that a row has in behind, and what is added to that.
func (r *row) partyBehind() (_ hop.ServiceID, plus index, has bool) {
	if r.signal == entries {
		return hop.ServiceID(r.behind), 0, true
	}
	return hop.ServiceID(r.behind - 1), 1, r.behind > 0
}

// listParties lists the services that the rows name, and returns their places.
func (b *builder) listParties() (places *hop.PerService[index]) {
	for i := range b.rows {
		r := &b.rows[i]
		*b.named.At(hop.ServiceID(r.service)), *b.named.At(hop.ServiceID(r.caller)) = true, true
		if s, _, has := r.partyBehind(); has {
			*b.named.At(s) = true
		}
	}
	if len(b.Stops)+len(b.Unserved) > 0 { // Any service may be the one that those were meant for.
		for s := range hop.ServiceID(b.facts.names.Len()) {
			if !b.isIdle(s) {
				*b.named.At(s) = true
			}
		}
		f, at := &facts{view: b.facts.view, table: b.table, names: b.facts.names, ranges: b.facts.ranges}, b.At
		b.idle = func(s hop.ServiceID) party { return f.partyIn(s, at, true) }
	}
	var ids []hop.ServiceID
	for s, named := range b.named.All() {
		if named {
			ids = append(ids, s)
		}
	}
	all := make([]party, len(ids))
	for i, s := range ids {
		p := b.facts.partyIn(s, b.At, b.isIdle(s))
		p.NoAddress, p.Sends = p.Service != api.Unattributed && *b.lostAddress.At(s), *b.sends.At(s)
		p.Reaches, p.ReachesParked, p.Logs = *b.reaches.At(s), b.reachesParked.Get(s), *b.logs.At(s)
		all[i] = p
	}
	// Most names differ in their first bytes, which are here at hand.
	type place struct {
		first, second uint64
		i             int
	}
	order := make([]place, len(all))
	for i := range all {
		var first [16]byte
		copy(first[:], all[i].Service)
		order[i] = place{binary.BigEndian.Uint64(first[:]), binary.BigEndian.Uint64(first[8:]), i}
	}
	slices.SortFunc(order, func(a, b place) int {
		switch {
		case a.first != b.first:
			return cmp.Compare(a.first, b.first)
		case a.second != b.second:
			return cmp.Compare(a.second, b.second)
		}
		return all[a.i].compare(all[b.i].Name)
	})
	places = new(hop.PerService[index])
	b.parties, b.partyKeys = make([]party, 0, len(all)), make([]outage.PathKey, 0, len(all))
	for n, at := range order {
		i := at.i
		if n == 0 || all[order[n-1].i].Name != all[i].Name {
			b.parties, b.partyKeys = append(b.parties, all[i]), append(b.partyKeys, outage.CallerKey(all[i].Service, all[i].Region))
		}
		*places.At(ids[i]) = index(len(b.parties) - 1)
	}
	return places
}
