package ledger

import (
	"slices"

	"github.com/leasemap/leasemap/api"
)

// expect takes in a snapshot's probes. One that the fleet has had is announced even if it has gone by the time
// that the map answers: its machine's calls are missing all the same.
func (b *state) expect(probes []api.ExpectedProbe) {
	had := make(map[api.ExpectedProbe]bool, len(b.probes))
	for _, p := range slices.Concat(b.probes, b.Unannounced) {
		had[p] = true
	}
	for _, p := range probes {
		if !had[p] {
			b.Unannounced, had[p] = append(b.Unannounced, p), true
		}
	}
	clear(had)
	b.probes = nil
	for _, p := range slices.Concat(b.Unannounced, probes) {
		if !had[p] && len(b.probes) < api.MaxExpectedProbes {
			b.probes, had[p] = append(b.probes, p), true
		}
	}
}

// withdrawFormerProbes takes back what was announced with the state's Cluster. The probes get a new one first, so theirs will never report by those names.
func (s *source) withdrawFormerProbes(snapshot *Snapshot) {
	if s.state.Cluster == s.Cluster || snapshot.ProbesIn == nil {
		return
	}
	former := snapshot.ProbesIn(s.state.Cluster)
	for i := range former {
		former[i].Withdrawn = true
	}
	s.state.expect(slices.Concat(snapshot.Probes, former))
}

// forgetAnnounced drops the probes that the map has taken from those that are saved for it.
func (s *source) forgetAnnounced() {
	s.state.Unannounced = slices.DeleteFunc(s.state.Unannounced, func(p api.ExpectedProbe) bool { return s.announced[p] })
}
