package main

import (
	"regexp"
	"strings"
	"testing"
)

// Hubble reports unreachable nodes on its standard error, so a capture without that passes for whole.
func TestExampleOfAnImportKeepsHubblesErrors(t *testing.T) {
	if observe := regexp.MustCompile(`hubble observe[^|]*`).FindString(newImportCommand().Example); !strings.Contains(observe, "2>&1") {
		t.Errorf("the example runs %q", observe)
	}
}
