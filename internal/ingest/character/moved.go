package character

// roundsPerDrop makes dropMoved run about once a second.
const roundsPerDrop = 4

// dropMoved takes back what was explained by the suspects whose late leases have come. Their flows
// have moved to other pairs, and the flows that a pair has left, or has gained, are no ghost's for that.
// A pair knows only its last suspect, so it loses all of its count, and other suspects build that anew.
func (j *Judge) dropMoved() {
	var moved []bool
	for id, from := range j.suspectFrom {
		if from == 0 || j.standing(&j.tenants[id], j.latest) != ended {
			continue
		}
		if moved == nil {
			moved = make([]bool, len(j.suspectFrom))
		}
		moved[id] = true
	}
	for i := 0; moved != nil && i < len(j.pairs.places); i++ {
		if p := &j.pairs.places[i]; moved[p.suspect] {
			p.explained, p.suspect = 0, untracked
			j.notice(p)
		}
	}
}
