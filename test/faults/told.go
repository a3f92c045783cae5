package main

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// readTold turns a file about faults that were injected from outside into remarks. Each line is
// "KIND FROM TO [HOST:PORT]", with times in Unix seconds or RFC 3339.
func readTold(path string) (remarks []entry, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		words = append(words, "", "", "")
		e := entry{Sent: parseTime(words[1]), Done: parseTime(words[2]), Node: words[3]}
		switch kind := span(words[0]); kind {
		case slowNode, brokenLink, restarted:
			e.Span = kind
		case "cut":
			e.CutOff = true
		case "calm":
			e.Calm = true
		default:
			return nil, fmt.Errorf("%s: %q is not slow, link, restart, cut or calm", path, kind)
		}
		if e.Sent.IsZero() || !e.Done.After(e.Sent) || e.Node == "" && !e.Calm {
			return nil, fmt.Errorf("%s: %q is not KIND FROM TO HOST:PORT", path, strings.TrimSpace(line))
		}
		remarks = append(remarks, e)
	}
	return remarks, nil
}

// parseTime gives the zero time for a word that is none.
func parseTime(word string) time.Time {
	if sinceEpoch, err := time.ParseDuration(word + "s"); err == nil {
		return time.Unix(0, int64(sinceEpoch)).UTC()
	}
	at, _ := time.Parse(time.RFC3339, word)
	return at.UTC()
}
