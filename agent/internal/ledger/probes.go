package ledger

import (
	"slices"

	"github.com/leasemap/leasemap/api"
)

// expect takes in a snapshot's probes. One that the fleet has had is announced even if it has gone by the time
// that the map answers: its machine's calls are missing all the same.
func (b *book) expect(probes []api.ExpectedProbe) {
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

// forgetAnnounced drops the probes that the map has taken from those that are saved for it.
func (s *source) forgetAnnounced() {
	s.book.Unannounced = slices.DeleteFunc(s.book.Unannounced, func(p api.ExpectedProbe) bool { return s.announced[p] })
}
