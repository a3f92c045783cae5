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

// summary names the broken promises.
func (r report) summary() string {
	return fmt.Sprintf("%v: %s", errBroken, strings.Join(slices.Sorted(maps.Keys(r.breaches)), ", "))
}
