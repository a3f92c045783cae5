package flowlog

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// undeclared returns the announced probes of this log's slots that the log has yet to take.
// It leaves out new sources beyond the limit, whose batches would be refused too.
func (s *state) undeclared(announcements []control.Announcement, limit int) (probes []control.ExpectedProbe) {
	for _, a := range announcements {
		for _, p := range a.Probes {
			src, known := s.byName[p.Source]
			if s.Owned[wire.Slot(p.Source)] && (known && p.Since > src.ExpectedSince || !known && len(s.Sources)+len(probes) < limit) {
				probes = append(probes, p)
			}
		}
	}
	return probes
}

// expect declares an announced probe, unless the probe is at work or has stopped since it was due.
func (s *state) expect(p control.ExpectedProbe) {
	_, known := s.byName[p.Source]
	src := s.source([]byte(p.Source))
	if src == nil || p.Since <= src.ExpectedSince {
		return
	}
	src.ExpectedSince = p.Since
	if known && (!src.Stopped() || src.reached() >= p.Since) {
		return
	}
	src.Declare(s.Uptime)
	// A probe that is older than this cluster may have spooled flows from before it was last started.
	if p.Since > max(1, s.StartedAt) {
		src.Progress = min(p.Since, s.Clock).Add(-s.Settings.ClockTolerance)
	}
}

// onlyAnnounced reports whether an announced probe has yet to report. Any absent node may be refusing it.
func (s *source) onlyAnnounced() bool { return s.State == api.SourceDeclared && s.ExpectedSince != 0 }
