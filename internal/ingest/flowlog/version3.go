package flowlog

// Releases 0.3.0 and 0.4.0 wrote versions 2 and 3, which share their rules. Senders have had
// the verdicts of those entries, so they are replayed by those rules.
const version3 = 3

// meet moves on to the rules of an entry's kind, before the entry is applied.
func (s *state) meet(kind byte) {
	if kind >= batchesEntryV2 {
		s.upgrade()
	}
	if kind >= commandEntry && s.replaying() {
		s.adoptRules()
	}
}

// replaying reports whether the entry that is being applied is an earlier release's.
func (s *state) replaying() bool { return s.Version < version }

// adoptRules ends the replay. Replicas began it at different snapshots, so whatever
// version 3 did not store is worked out here from what it did, alike on all of them.
func (s *state) adoptRules() {
	s.Version = version
}
