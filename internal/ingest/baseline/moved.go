package baseline

import "github.com/leasemap/leasemap/internal/base/hop"

// tenantBits has a bit for each of some tenants. Others share those bits, which can only cost a ghost its label.
type tenantBits uint64

func bitOf(id tenantID) tenantBits { return 1 << (id % 64) }

// roundsPerDrop makes dropMoved run about once a second.
const roundsPerDrop = 4

// dropMoved takes back what was explained by the suspects whose late leases have come. Their flows
// have moved to other pairs, and the flows that a pair has left, or has gained, are no ghost's for that.
// A pair does not know each suspect's share, so it loses all of its count, and other suspects build that anew.
func (j *Judge) dropMoved() {
	var moved []bool
	var byOwner hop.PerService[tenantBits]
	for id, from := range j.suspectFrom {
		if from == 0 || j.standing(&j.tenants[id], j.latest) != ended {
			continue
		}
		if moved == nil {
			moved = make([]bool, len(j.suspectFrom))
		}
		moved[id] = true
		*byOwner.At(j.tenants[id].owner.Service()) |= bitOf(tenantID(id))
	}
	for i := 0; moved != nil && i < len(j.pairs.places); i++ {
		if p := &j.pairs.places[i]; moved[p.suspect] || p.earlier != 0 && p.earlier&(byOwner.Get(p.caller)|byOwner.Get(p.entry)) != 0 {
			p.explained, p.suspect = 0, untracked
			j.notice(p)
		}
	}
}
