package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAZoneIsReadFromAFileHoweverItWasSaved(t *testing.T) {
	const refused = "refused"
	path := filepath.Join(t.TempDir(), "zone")
	if _, err := zoneOf("@" + path); err == nil {
		t.Error("a missing file passes for no zone")
	}
	for saved, want := range map[string]string{
		"e1": "e1", "e1\n": "e1", "\xef\xbb\xbfe1 \r\n": "e1", "\xff\xfee\x001\x00": "e1", "": "", "\n": "", "e1\ne2\n": refused, "e\x001\x00": refused,
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := zoneOf("@" + path); (err != nil) != (want == refused) || err == nil && got != want {
			t.Errorf("%q gives %q, %v", saved, got, err)
		}
	}
}
