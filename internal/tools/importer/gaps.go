package importer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

func newGap(id string, g records.Gap) api.ImportGap {
	return api.ImportGap{Source: api.ImportPrefix + cmp.Or(id, "capture"), First: time.Unix(0, g.First), Last: time.Unix(0, g.Last), Lost: g.Lost, Blind: g.Blind}
}

// unverified is why a capture is no all-clear by itself.
const unverified = "a Hubble capture can't show that it has every node and no filter, nor that socket events were on, and its import had no --unfiltered"

// gapsOfFiles returns what the files may lack. A loss with no time may lie anywhere in its file's.
func (im *importer) gapsOfFiles() (gaps []api.ImportGap) {
	from := im.pendingFrom()
	for _, f := range im.set.Files {
		if f.LastSeen != 0 && !im.Unfiltered {
			im.result.Blind = true
			gaps = append(gaps, newGap("", records.Gap{First: f.FirstSeen, Last: f.LastSeen, Missed: records.Missed{Blind: unverified}}))
		}
		if len(f.Batches) > 0 && f.Missed != (records.Missed{}) {
			s := spanOf(f)
			if f.LastSeen != 0 {
				s = span{min(s.first, f.FirstSeen), max(s.last, f.LastSeen)}
			}
			gaps = append(gaps, newGap(f.ID, records.Gap{First: s.first, Last: s.last, Missed: f.Missed}))
		}
		for _, g := range f.Gaps {
			// Under More, the handshakes that reach beyond the last capture have failed or are held back.
			if g.Blind != records.CutHandshake || !im.More || slices.ContainsFunc(f.Pending, func(h records.Pending) bool { return h.Began < from }) {
				gaps = append(gaps, newGap(f.ID, g))
			}
		}
	}
	return gaps
}

// noteRefused makes a gap of a batch that history has overtaken since it was planned. Its caller holds mu.
func (im *importer) noteRefused(p *piece, flows []wire.Flow) {
	g := records.Gap{First: math.MaxInt64}
	for i := range flows {
		g.First, g.Last, g.Lost = min(g.First, flows[i].Time), max(g.Last, flows[i].Time), g.Lost+1
	}
	im.gaps = append(im.gaps, newGap(p.Name, g))
}
