package ledger

import (
	"errors"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Much that gives an address its owner is in no list: an orphan's name, a virtual IP's last backends, when an address was given.
// So the copy of a source that waits for its turn watches too.
//
// Invariant: it sends nothing, and its state is whole from StoodBy on.

// standbyKeeps is how far that state reaches back. A takeover comes 90 s after the other copy's last progress.
const standbyKeeps = 5 * time.Minute

var errStandingBy = errors.New("it is the other copy's turn")

// standBy adds a round, and drops what the other copy has surely told the map.
func (s *source) standBy() error {
	snapshot, err := s.look()
	if err != nil {
		return err
	}
	b := s.state
	if b.Known == 0 { // It begins as one would that had lost its directory so long ago.
		b.Floor, b.lost = hop.At(snapshot.Taken).Add(-standbyKeeps), true
		b.StoodBy = b.Floor
	}
	b.update(snapshot, s.Delay)
	b.StoodBy = max(b.StoodBy, b.Floor, b.Dropped.Until, b.Complete.Add(-standbyKeeps))
	b.dropUnsentBefore(b.StoodBy)
	b.unsent, b.backlog, b.acknowledged, b.Unannounced = noParts(), 0, b.StoodBy, nil
	if err := s.store.save(b); err != nil {
		return err
	}
	return errStandingBy
}

func (b *state) dropUnsentBefore(at hop.Time) {
	b.pending = slices.DeleteFunc(b.pending, func(c statusChange) bool { return c.Since < at })
	b.Unwatched = b.Unwatched.within(Span{at, hop.Forever})
	b.dropUnreported(at)
}

// takeOver has a state that has stood by go on from the other copy's progress, and reports whether it reaches back so far.
func (s *source) takeOver(progress hop.Time) bool {
	b := s.state
	if b.StoodBy > progress || s.changed() {
		return false
	}
	s.Log.Info("taking over from the other copy", "source", s.Source, "progress", progress.UTC())
	b.dropUnsentBefore(progress)
	for service, own := range b.statuses {
		if own.Since < progress { // The other copy has dated it.
			b.statuses[service], b.unsaved.services[service] = status{own.Readiness, progress}, true
		}
	}
	b.Forgotten, b.Dropped = Span{}, Span{1, progress}
	b.claimAnewFrom(progress)
	return true
}
