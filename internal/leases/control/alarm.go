package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// alarmLasts is how long a notice counts as new, which is long enough for any scrape to see it.
const alarmLasts = 5 * time.Minute

// An Alarm is the newest notice of a code that raises an alert. Its windows may be of any age.
type Alarm struct {
	_      struct{} `cbor:",toarray"`
	Notice Notice
	// At is the cluster's clock when it was made.
	At hop.Time
}

func (s *state) note(n Notice) {
	before := s.Notices
	s.Notices = before.With(n)
	if (n.Code == LeaseTooLate || n.Code == ConflictingLeases || n.Code == OverlappingLeases || n.Code == FlowsLost) && !slices.Equal(before, s.Notices) {
		s.Alarms = slices.DeleteFunc(slices.Clone(s.Alarms), func(a Alarm) bool { return a.Notice.Code == n.Code })
		s.Alarms = append(s.Alarms, Alarm{Notice: n, At: s.Clock})
	}
}

// NewNotices returns the notices of the alarms that have not ended.
func (v *View) NewNotices() (notices []Notice) {
	for _, a := range v.Alarms {
		if v.Clock < a.At.Add(alarmLasts) {
			notices = append(notices, a.Notice)
		}
	}
	return notices
}
