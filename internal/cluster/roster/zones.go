package roster

import (
	"fmt"
	"maps"
	"slices"
)

// VitalZone returns a zone without which the voters would have no quorum, or "".
func (v *View) VitalZone(voters []StoreID) string {
	votes := map[string]int{}
	for _, store := range voters {
		m, _ := v.Holder(store)
		if votes[m.Zone]++; m.Zone != "" && 2*votes[m.Zone] >= len(voters) {
			return m.Zone
		}
	}
	return ""
}

// CanSpareAZone reports whether the serving members are in so many zones that none need be vital.
func (v *View) CanSpareAZone() bool { return v.inEnoughZones(false) }

// MustStaySpread reports whether no zone is vital to a group's voters, and none may become so. A silent
// member's zone counts until it is down, so that a restart costs no group its spread.
func (v *View) MustStaySpread(voters []StoreID) bool {
	zoned := slices.ContainsFunc(v.Members, func(m Member) bool { return m.Zone != "" })
	return zoned && v.VitalZone(voters) == "" && v.inEnoughZones(true)
}

// inEnoughZones goes by the active members. One without a zone shares it with nobody.
func (v *View) inEnoughZones(silentToo bool) bool {
	seen, zones := map[string]bool{}, 0
	for _, m := range v.Members {
		if m.State == Active && (silentToo || !m.Silent) && (m.Zone == "" || !seen[m.Zone]) {
			seen[m.Zone] = true
			zones++
		}
	}
	return zones >= Copies
}

// zoneProblems goes by the groups' own voters, since a placement protects nothing until its copies have moved.
func (v *View) zoneProblems() (problems []string) {
	if !v.CanSpareAZone() {
		return nil
	}
	groups := map[string]int{}
	for _, p := range v.Groups {
		if zone := v.VitalZone(p.Voters); zone != "" && len(p.Voters) >= Copies {
			groups[zone]++
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(groups)) {
		problems = append(problems, fmt.Sprintf("the loss of zone %s would stop %d of %d groups, until their copies have moved", zone, groups[zone], len(v.Groups)))
	}
	return problems
}
