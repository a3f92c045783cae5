package lease

import (
	"errors"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// Releases up to 0.2.0 did not record until when each name is in the archive. Applying an
// entry reads no file, so one replica reads the archive once, and logs what it found.

// Upgrade forgets what the replay of an earlier release's entries has learnt of that, since
// replicas began it at different snapshots. No name is freed until TakeSurvey.
func (t *Table) Upgrade() {
	clear(t.services.archived)
	if t.cuts > 0 {
		t.unsurveyed, t.firstHorizon = true, t.horizon
	}
}

// NeedsSurvey reports whether names are kept for want of TakeSurvey.
func (t *Table) NeedsSurvey() bool { return t.unsurveyed }

// Survey returns a function that reads the archive, from any goroutine but not during a
// Chore, and returns what TakeSurvey takes.
func (t *Table) Survey() func() ([]byte, error) {
	segments, before, until := t.segments, t.expired.Add(-forgetGrace), make([]hour, len(t.services.archived))
	return func() ([]byte, error) {
		for _, s := range segments {
			if s.Horizon <= before {
				continue
			}
			if err := t.surveySegment(s, until); err != nil {
				return nil, err
			}
		}
		return packHours(until), nil
	}
}

// surveySegment goes by the leases' own ends, since a file of a fast replay may span all history.
func (t *Table) surveySegment(s *segment, until []hour) error {
	var group []record
	note := func(r *record, end hop.Time) {
		if id := int(r.party.Service()); id < len(until) {
			until[id] = max(until[id], hourAfter(min(end, s.Horizon)))
		}
	}
	flush := func() {
		for _, c := range appendTenures(nil, group) {
			note(&group[c.first], c.until)
		}
		group = group[:0]
	}
	for r, err := range t.records(s, nil) {
		if err != nil {
			return err
		}
		if len(group) > 0 && group[0].addr != r.addr {
			flush()
		}
		note(&r, r.from)
		group = append(group, r)
	}
	flush()
	return nil
}

// packHours codes each run of equal hours as its length and the hour. Ids were given in
// order of time, so runs are long.
func packHours(hours []hour) (dst []byte) {
	for len(hours) > 0 {
		n := slices.IndexFunc(hours, func(h hour) bool { return h != hours[0] })
		if n < 0 {
			n = len(hours)
		}
		dst, hours = packed.Append(dst, uint64(n), uint64(hours[0])), hours[n:]
	}
	return dst
}

// raiseHours raises each of hours to what packHours packed for it.
func raiseHours(hours []hour, data []byte) error {
	in := packed.Reader{Rest: data}
	for len(in.Rest) > 0 {
		n, h := in.Uint(), hour(in.Uint())
		if in.Failed || n > uint64(len(hours)) {
			return errors.New("the list of the archive's names is malformed")
		}
		for i := range n {
			hours[i] = max(hours[i], h)
		}
		hours = hours[n:]
	}
	return nil
}

// TakeSurvey lets names be freed. Only the first counts.
func (t *Table) TakeSurvey(survey []byte) error {
	if !t.unsurveyed {
		return nil
	}
	t.unsurveyed = false
	return raiseHours(t.services.archived, survey)
}
