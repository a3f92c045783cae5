package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestPublishedPortsAreParsed(t *testing.T) {
	for list, want := range map[string]string{
		"":                   "[] <nil>",
		"8080, 30000-32767,": "[{8080 8080} {30000 32767}] <nil>",
		"0":                  `"0" is not a port`,
		"65536":              `"65536" is not a port`,
		"90-80":              `"90-80" is not a port`,
		"80-":                `"80-" is not a port`,
		"8080:80":            `"8080:80" is not a port`,
	} {
		if got := fmt.Sprint(parsePublished(list)); !strings.Contains(got, want) {
			t.Errorf("--published %q gives %s, want %s", list, got, want)
		}
	}
}
