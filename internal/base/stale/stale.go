// Package stale relabels an encoded answer that has grown old since it was made.
package stale

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// After is the promise: a fresh answer covers all that was acknowledged this long ago.
const After = 5 * time.Second

// labelBytes at the start of an answer have its times and its label.
const labelBytes = 512

// No text in an answer can match these, since its quotes are escaped. An answer's own labels come before any others.
var (
	freshLabel   = []byte(`"stale":false`)
	asOfField    = []byte(`"as_of":"`)
	toField      = []byte(`"to":"`)
	finalField   = []byte(`"final_before":"`)
	warningsList = []byte(`"warnings":[`)
	latestField  = regexp.MustCompile(`,"latest":\{"rate":[^{}]*\}`)
)

// AsOf returns how far an answer reaches, if it says.
func AsOf(answer []byte) (time.Time, bool) { return timeAt(answer, asOfField) }

func timeAt(answer, field []byte) (time.Time, bool) {
	_, rest, _ := bytes.Cut(answer, field)
	text, _, _ := bytes.Cut(rest, []byte(`"`))
	at, err := time.Parse(time.RFC3339, string(text))
	return at, err == nil
}

// Ages reports whether an answer says that it is fresh, and is about a range that is not final.
func Ages(answer []byte) bool {
	labels := answer[:min(len(answer), labelBytes)]
	to, _ := timeAt(labels, toField)
	final, says := timeAt(labels, finalField)
	return says && final.Before(to) && bytes.Contains(labels, freshLabel)
}

// Mark returns, in two pieces, a fresh answer's JSON as a stale one's: with the label, a warning and no latest rates.
// It works on the JSON, since a whole graph takes seconds to encode, and its values take more memory than that.
func Mark(answer []byte, why api.Warning) (head, rest []byte) {
	head, rest, listed := bytes.Cut(answer, warningsList)
	if head = bytes.Replace(head, freshLabel, []byte(`"stale":true`), 1); !listed {
		return head, nil
	}
	warning, _ := json.Marshal(why) // Two strings always encode.
	if !bytes.HasPrefix(rest, []byte("]")) {
		warning = append(warning, ',')
	}
	if bytes.Contains(rest, []byte(`{"rate":`)) {
		rest = latestField.ReplaceAllLiteral(rest, nil)
	}
	return slices.Concat(head, warningsList, warning), rest
}
