package observe

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// A caller may keep a service's old address after another has taken it. Invariant: its failures there count for the old owner only at
// a port that the owner has answered and the tenant has not, and only if the owner held the address when the caller last got through to it.
// They stay the tenant's too. The judge weighs them as it does any calls to released addresses.

// An owner is sought for soughtFor windows after such failures begin, and for at most maxSought of them in a window.
const soughtFor, maxSought = 90, 64

// The tenant may be the successor of an owner that has no address left and no outage, and so gets startsWithin windows to listen.
const startsWithin = 6

// A tenancy is a lead that fails at an address of another service.
type tenancy struct {
	_      struct{} `cbor:",toarray"`
	Lead   lead
	Tenant Name
}

// followTenancies returns the state's after an input, and adds their failures to their owners' in more.
func (b *State) followTenancies(in *Input, more map[Name][]call) (all []tenancy) {
	if in.judged == outage.Open {
		return b.tenancies
	}
	var sought []tenancy
	var since []hop.Window
	var packer outage.Packer
	for _, s := range b.services {
		for _, v := range packer.AtClosedPorts(&s.State) {
			for _, port := range v.Ports {
				t := tenancy{Lead: lead{Dial: dial{Path: v.Path, Port: port}}, Tenant: s.Name}
				if at := slices.IndexFunc(b.tenancies, func(u tenancy) bool { return u.Tenant == t.Tenant && u.Lead.Dial == t.Lead.Dial }); at >= 0 {
					all = append(all, b.tenancies[at])
				} else if in.At < v.Since+soughtFor && len(sought) < maxSought && t.failures(in) > 0 {
					sought, since = append(sought, t), append(since, v.Since)
				}
			}
		}
	}
	all = append(all, b.findOwners(in, sought, since)...)
	for _, t := range all {
		if n := t.failures(in); n > 0 {
			more[t.Lead.Owner] = append(more[t.Lead.Owner], call{Row: outage.Row{Path: t.Lead.Dial.Path, Count: outage.Count{Calls: n, Bad: n}, Port: t.Lead.Dial.Port, Released: true}})
		}
	}
	return all
}

func (t *tenancy) failures(in *Input) (n int64) {
	own := in.shareOf(t.Tenant)
	for r := range own.rows.all {
		if r.signal == flows && r.port == t.Lead.Dial.Port && in.leadOf(&own.party, r).Dial == t.Lead.Dial {
			n += r.Bad
		}
	}
	return n
}

// findOwners returns those of some tenancies that have one. Since has when each one's failures began.
func (b *State) findOwners(in *Input, sought []tenancy, since []hop.Window) (found []tenancy) {
	var packer outage.Packer
	for _, s := range b.services {
		if !slices.ContainsFunc(sought, func(t tenancy) bool {
			return s.State.Live != nil || strings.Contains(s.State.Text, t.Lead.Dial.Path.Caller)
		}) {
			continue
		}
		state := packer.Unpack(&s.State)
		for i := range sought {
			t := &sought[i]
			last := state.LastThrough(t.Lead.Dial.Path, t.Lead.Dial.Port)
			if last == 0 || last > since[i] || t.Lead.Owner != (Name{}) || !t.wasHeld(in, s.Name, last) {
				continue
			}
			if state.GoesOn() || in.At >= since[i]+startsWithin || len(roster{in, s.Name}.Workloads(in.At.Start(), in.At.End(), false)) > 0 {
				t.Lead.Owner = s.Name
				found = append(found, *t)
			}
		}
	}
	return found
}

// wasHeld reports whether, in a window, a service held one of the tenant's addresses at which calls to the port fail.
func (t *tenancy) wasHeld(in *Input, by Name, at hop.Window) bool {
	hits := in.shareOf(t.Tenant).hits
	return by != t.Tenant && slices.ContainsFunc(roster{in, by}.Workloads(at.Start(), at.End(), false), func(w outage.Workload) bool {
		return slices.ContainsFunc(hits, func(h outage.Hit) bool {
			return h.Kind == outage.FailedFlows && h.IP == w.IP && h.Port == t.Lead.Dial.Port
		})
	})
}
