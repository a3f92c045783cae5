package flowlog

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Invariant: windows that close without a source have a notice until it returns, an operator retires it, or it
// is overdue and the lease of its machine has ended. That lease alone would not do, since a cut-off machine may lose it.

const (
	// A look may read the lease archive on the group's executor. So each lookEvery goes through
	// only lookSources overdue sources, and lookAddresses of each one's addresses.
	lookEvery     = 10 * time.Second
	lookSources   = 8
	lookAddresses = 4
)

// overdue reports whether the windows of a mass silence period have closed without a source.
func (s *state) overdue(src *source) bool {
	return !src.Stopped() && src.RetireAt != 0 && src.RetireAt <= s.Closed
}

// released returns the next few overdue sources whose machines' leases have ended.
func (l *leader) released(leases join.Leases, doubts *lease.Doubts) (names []string) {
	s := l.m.state
	if l.now()-l.lookedAt < lookEvery {
		return nil
	}
	l.lookedAt = l.now()
	for left, rest := lookSources, len(s.Sources); left > 0 && rest > 0; rest-- {
		l.looked++
		if src := s.Sources[l.looked%len(s.Sources)]; s.overdue(src) && len(src.Machine)+len(src.ExpectedOn) > 0 {
			if left--; src.isReleased(leases, doubts, s.Closed) {
				names = append(names, src.Name)
			}
		}
	}
	return names
}

// isReleased reports whether an address of the source's machine has lost a lease since the probe began or was due, and has no tenant or another one by a time.
func (s *source) isReleased(leases join.Leases, doubts *lease.Doubts, by hop.Time) bool {
	machine, since := s.Machine, s.ProbedSince
	if len(machine) == 0 {
		machine, since = s.ExpectedOn, s.ExpectedSince
	}
	left := lookAddresses
	for r := range machine.Ranges() {
		if !r.Own || !r.Prefix.IsSingleIP() {
			continue
		}
		a := address.From(address.Shared, r.Prefix.Addr())
		if r.Local {
			a.Network = leases.Network(machine.Network())
		}
		switch now, err := leases.Holder(a, by); {
		case err != nil || now.From <= since:
		case doubts.From(a) <= by: // A source that is passed over may yet say that the machine came back.
		case now.Reason == lease.BetweenTenants:
			return true
		case now.Reason == lease.Owned:
			then, err := leases.Holder(a, max(s.Progress, since))
			if err == nil && then.Workload != now.Workload && (then.Reason == lease.Owned || then.Reason == lease.BetweenTenants) {
				return true
			}
		}
		if left--; left == 0 {
			break
		}
	}
	return false
}

// retireReleased retires those of some sources that are still overdue. If one returns, the windows since get its notice.
func (s *state) retireReleased(names []string) {
	for _, name := range names {
		if src, known := s.byName[name]; known && s.overdue(src.source) {
			src.State, src.RetireAt, src.Due = api.SourceRetired, s.Closed, false
		}
	}
}
