package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestAddCASaysWhenItMakesNoNewKey(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "creds")
	for i, args := range [][]string{{dir, "a.example"}, {"add-ca", dir}, {"add-ca", dir}, {"switch-ca", dir}, {"remove-ca", dir}, {"add-ca", dir}} {
		_, out, err := runAgainst(t, nil, append([]string{"credentials"}, args...)...)
		if err != nil || strings.Contains(out, "No new key") != (i == 2) {
			t.Errorf("step %d printed %q: %v", i, out, err)
		}
	}
}
