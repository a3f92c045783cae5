package piece

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEntryTakesEffectWholeAtItsLastPiece(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	entries, pieces := map[byte][]byte{}, map[byte][][]byte{}
	for _, e := range []struct {
		name   byte
		sender uint16
		size   int
	}{{'a', 1, 2*maxBytes + 1}, {'b', 1, 2 * maxBytes}, {'c', 2, maxBytes + 1}, {'s', 1, maxBytes}} {
		entry := make([]byte, e.size)
		_, _ = random.Read(entry)
		entry[0] = e.name
		entries[e.name], pieces[e.name] = entry, Split(e.sender, entry)
	}
	// A log lists pieces by entry and index. A "!" follows each that takes effect.
	for name, log := range map[string]string{
		"a small entry is stored as it is":     "s0!",
		"in order":                             "a0 a1 a2! b0 b1!",
		"repeats":                              "a0 a0 a1 a0 a1 a2! a2",
		"a gap, then a new start":              "a0 a2 a0 a1 a2!",
		"no beginning":                         "a1 a2",
		"two senders":                          "a0 c0 a1 s0! c1! a2!",
		"a sender goes on to another entry":    "a0 a1 b0 a2 b1!",
		"a stray piece does not end the entry": "a0 b1 a1 a2!",
	} {
		var j Joiner
		for event := range bytes.FieldsSeq([]byte(log)) {
			var want []byte
			if slices.Contains(event, '!') {
				want = entries[event[0]]
			}
			if got, err := j.Add(pieces[event[0]][event[1]-'0']); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s: %s gave %d bytes, not %d: %v", name, event, len(got), len(want), err)
			}
		}
		if len(j) > 0 {
			t.Errorf("%s: pieces are left over", name)
		}
	}
}

func TestMalformedPieceIsAnError(t *testing.T) {
	for name, entry := range map[string][]byte{
		"empty":          {},
		"cut short":      {marker, 1, 2},
		"past the count": {marker, 1, 2, 3, 3, 'x'},
		"a wrong sum":    {marker, 1, 2, 0, 1, 'x'},
	} {
		if _, err := new(Joiner).Add(entry); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}
