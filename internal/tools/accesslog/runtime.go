package accesslog

import (
	"cmp"
	"fmt"
	"strings"
)

// MaxLine is the most bytes in a line. A longer one is unreadable.
const MaxLine = 256 << 10

// ErrLong is for a line over MaxLine.
var ErrLong = fmt.Errorf("the line has over %d KiB", MaxLine>>10)

const standardOutput, standardError = "stdout", "stderr"

var dockerNames = map[string]int{"log": 0, "stream": 1}

// unwrap returns what the container wrote, if a runtime has put that in a line of its own: CRI's "TIME STREAM
// F|P TEXT", or Docker's JSON. For all but the last piece of a split line it returns nothing. Any other line has no stream.
func (p *Parser) unwrap(line string) (text, stream string, err error) {
	var whole bool
	if strings.HasPrefix(line, `{"log":`) {
		var values [2]string
		if err := members(line, dockerNames, values[:]); err != nil {
			return "", stream, err
		}
		text, stream, whole = values[0], cmp.Or(values[1], standardOutput), strings.HasSuffix(values[0], "\n")
	} else {
		var tag string
		_, text, _ = strings.Cut(line, " ")
		stream, text, _ = strings.Cut(text, " ")
		if tag, text, _ = strings.Cut(text, " "); stream != standardOutput && stream != standardError || tag != "F" && tag != "P" {
			return line, "", nil
		}
		text, whole = strings.TrimSuffix(text, "\n"), tag == "F"
	}
	start := &p.Pieces[0]
	if stream == standardError {
		start = &p.Pieces[1]
	}
	if whole && len(*start) == 0 {
		return text, stream, nil
	}
	if len(*start) <= MaxLine {
		*start = append(*start, text...)
	}
	if !whole {
		return "", stream, nil
	}
	if text, *start = string(*start), nil; len(text) > MaxLine {
		return "", stream, ErrLong
	}
	return text, stream, nil
}
