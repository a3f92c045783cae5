package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

// runDir makes the directory for a run's record and logs. It is kept if the test fails, since a run can't be repeated.
func runDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", t.Name())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("The record and the logs are in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// summary names the broken promises on its first line, and then has two examples of each.
func (r report) summary() string {
	var names, examples []string
	for _, promise := range slices.Sorted(maps.Keys(r.breaches)) {
		all := r.breaches[promise]
		names = append(names, fmt.Sprintf("%s (%d)", promise, len(all)))
		for _, example := range all[:min(len(all), 2)] {
			examples = append(examples, fmt.Sprintf("%s: %.400s", promise, strings.Join(strings.Fields(example), " ")))
		}
	}
	return fmt.Sprintf("%v: %s\n%s", errBroken, strings.Join(names, ", "), strings.Join(examples, "\n"))
}
