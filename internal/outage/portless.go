package outage

import "slices"

// withStrangersAtClosedPorts takes the failures of a caller that has never got through for those at a port that has never answered, if history
// lacks their port. They would otherwise page, and go on paging after the upgrade. Once flows have ports, one that does answer shows at once.
// A caller that is first seen while known ones fail is their fellow victim.
func (s *State) withStrangersAtClosedPorts(w *Window) *Window {
	if !w.Portless {
		return w
	}
	isKnown := func(r Row) bool { return find(s.Lanes[FailedFlows].Paths, r.Path) != nil }
	knownFail := slices.ContainsFunc(w.Flows.Rows, func(r Row) bool { return r.Bad > 0 && isKnown(r) })
	marked := *w
	marked.Flows.Rows = slices.Clone(w.Flows.Rows)
	for rows := range byPath(marked.Flows.Rows) {
		if isKnown(rows[0]) || slices.ContainsFunc(rows, func(r Row) bool { return r.Bad < r.Calls }) {
			continue
		}
		earlier := find(s.Lanes[ClosedPort].Paths, rows[0].Path)
		for i := range rows {
			if r := &rows[i]; r.Port == 0 && r.RejectedAt == "" && (!knownFail || earlier != nil) {
				r.Port = scanned
			}
		}
	}
	return &marked
}
