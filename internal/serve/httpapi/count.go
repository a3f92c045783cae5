package httpapi

import (
	"bytes"

	"github.com/leasemap/leasemap/api"
)

const (
	// maxMembers bounds the members of an object and of those around it. The decoder remembers
	// their names, even unknown ones, to refuse a repeat.
	maxMembers = 10_000
	// maxDepth is far beyond any request, with whatever a sender may add to it.
	maxDepth = 1000
)

// countItems refuses a body that has a list of over limit items, or too many members. Decoding takes
// memory for each, up to a hundred times its bytes, and this takes none. It leaves syntax to the decoder.
func countItems(data []byte, limit int) *api.Error {
	type container struct {
		list   bool
		commas int
	}
	var (
		open    = make([]container, 0, 8)
		members int
		name    = []byte("the body") // Of the outermost member.
		text    []byte               // The last string.
	)
	for at := 0; at < len(data); at++ {
		switch c := data[at]; {
		case c == '"':
			end := stringEnd(data, at+1)
			text, at = data[at+1:end], end
		case c == '[' || c == '{':
			if open = append(open, container{list: c == '['}); len(open) > maxDepth {
				return api.Errorf(api.CodeInvalid, "%.60s: is nested over %d deep", bytes.ToValidUTF8(name, nil), maxDepth)
			}
		case len(open) == 0:
		case c == ':' && len(open) == 1:
			name = text[:min(len(text), 100)]
		case c == ']' || c == '}':
			if last := open[len(open)-1]; !last.list {
				members -= last.commas
			}
			open = open[:len(open)-1]
		case c == ',':
			last := &open[len(open)-1]
			if last.commas++; last.list && last.commas >= limit {
				return api.Errorf(api.CodeTooLarge, "%.60s: over %d records in one request; split it", bytes.ToValidUTF8(name, nil), limit)
			}
			if !last.list {
				if members++; members >= maxMembers {
					return api.Errorf(api.CodeTooLarge, "an object has over %d members", maxMembers)
				}
			}
		}
	}
	return nil
}

// stringEnd returns where a string's closing quote is, or the end of the data.
func stringEnd(data []byte, at int) int {
	for ; at < len(data) && data[at] != '"'; at++ {
		if data[at] == '\\' {
			at++
		}
	}
	return min(at, len(data))
}
