package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestZoneFileMustHoldOneName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "zone")
	if zone, err := readZone("@" + path); err == nil {
		t.Errorf("a missing file gives the zone %q", zone)
	}
	for text, want := range map[string]string{"east-a": "east-a", "east-a\r\n": "east-a", "": "", "\n": "", "east-a\neast-b\n": ""} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if zone, err := readZone("@" + path); zone != want || (err != nil) != (want == "") {
			t.Errorf("%q gives %q and %v, want %q", text, zone, err, want)
		}
	}
}
