package records

import (
	"math"
	"regexp"
	"strings"
)

// doubtfulRank is that of a name which no field has, but whose words suggest one. A row may have several.
const doubtfulRank = math.MaxUint8

var (
	wordStart  = regexp.MustCompile(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z])`)
	notLetters = regexp.MustCompile(`[^a-z]+`)

	endWord     = regexp.MustCompile(` (end(s|ed|ing|time|date|ts)?|expir\w*|until|till|thru|to|stop\w*|terminat\w*|finish\w*|releas\w*|delet\w*|remov\w*|dealloc\w*|freed|closed|destroyed) `)
	backendWord = regexp.MustCompile(` (dnat\w*|backend\w*|upstream\w*|realserver|rs) `)
	natWord     = regexp.MustCompile(` (\w*nat|nat(ed|ted|dst|dest)\w*|x?lat\w*ed|xlat\w*|trans(lat\w*)?|rewrit\w*|mapped|real|final|actual|new|post) `)
	earlierWord = regexp.MustCompile(` (pre\w*|orig\w*|before) `)
	calleeWord  = regexp.MustCompile(`dst|dest|daddr| (server|target|to|resp) `)
)

// doubtfulField returns the field that a name's words suggest, if that would change what a row means.
//
// Invariant: such a column is never read as that field. A row is refused if its value would matter.
func doubtfulField(name string) (field, bool) {
	words := " " + notLetters.ReplaceAllString(strings.ToLower(wordStart.ReplaceAllString(name, "$1$3 $2$4")), " ") + " "
	if backendWord.MatchString(words) || natWord.MatchString(words) && calleeWord.MatchString(words) && !earlierWord.MatchString(words) {
		return fieldTrueDst, true
	}
	return fieldMaybeEnd, endWord.MatchString(words)
}
