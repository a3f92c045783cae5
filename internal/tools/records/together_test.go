package records

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// readingTogether gives each flow of some files, or their error, and the IDs of those that have flows.
func readingTogether(t *testing.T, texts ...string) (_ string, ids []string) {
	t.Helper()
	var paths, lines []string
	for i, text := range texts {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint("file", i)))
		if err := os.WriteFile(paths[i], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	set, err := Load(t.Context(), paths, nil, Options{})
	if err != nil {
		return err.Error(), nil
	}
	defer set.Close()
	flows, _ := contents(t, set)
	for _, f := range flows {
		lines = append(lines, fmt.Sprint(f.Time.Second(), " ", f.Dst.Addr(), " ", f.Failed))
	}
	for _, f := range set.Files {
		if f.ID != "" {
			ids = append(ids, f.ID)
		}
	}
	return strings.Join(lines, "; "), ids
}

func TestAHandshakeThatIsCutAtAWindowsEdgeIsOneCall(t *testing.T) {
	syns := func(seconds ...int) (text string) {
		for _, second := range seconds {
			text += hubbleEvent(second, client, server, call, "SYN")
		}
		return text
	}
	for name, texts := range map[string][]string{
		"repeated":       {syns(8, 9), syns(11)},
		"in three files": {syns(4, 5, 7), syns(11, 19), syns(35)},
		"reset":          {syns(9), hubbleEvent(10, server, client, reply, "RST")},
	} {
		want, _ := readingTogether(t, strings.Join(texts, ""))
		if got, _ := readingTogether(t, texts...); got != want || strings.Contains(got, ";") || !strings.HasSuffix(got, "true") {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func TestCapturesOfOneTimeAreReadAsOne(t *testing.T) {
	syn, reset := hubbleEvent(1, client, server, call, "SYN"), hubbleEvent(2, server, client, reply, "RST")
	refused := hubbleEvent(5, side{"10.0.0.1:0", client.pod}, clusterIP, toCheckout+`,"sock_xlate_point":"SOCK_XLATE_POINT_PRE_DIRECTION_FWD"`)
	for name, texts := range map[string][]string{
		"one connection at two nodes": {syn, hubbleEvent(2, client, server, call, "SYN")},
		"only one saw the reset":      {syn, reset},
		"two sides of a NAT":          {hubbleEvent(1, client, clusterIP, toCheckout, "SYN"), syn},
		"linked by a third":           {syn, hubbleEvent(25, client, server, call), hubbleEvent(2, client, server, call) + hubbleEvent(26, client, server, call)},
	} {
		want, wantIDs := readingTogether(t, strings.Join(texts, ""))
		for range 2 {
			if got, ids := readingTogether(t, texts...); got != want || !slices.Equal(ids, wantIDs) {
				t.Errorf("%s: got %s in %v, want %s in %v", name, got, ids, want, wantIDs)
			}
			slices.Reverse(texts)
		}
	}
	if got, _ := readingTogether(t, syn+refused, refused+reset); got != "1 10.0.0.2 true; 5 10.96.0.9 false" {
		t.Errorf("a socket's event that two files have gives %s", got)
	}
	_, alone := readingTogether(t, syn)
	if _, ids := readingTogether(t, syn, hubbleEvent(30, client, server, call, "SYN")); len(ids) != 2 || ids[0] != alone[0] {
		t.Errorf("a capture of another time changed the ID %v to %v", alone, ids)
	}
	if got, _ := readingTogether(t, refused); got != "5 10.96.0.9 false" {
		t.Errorf("a capture that can't show a good call gives %s", got)
	}
}

func TestABatchInTwoFilesIsRefused(t *testing.T) {
	body := func(seq int) string {
		return fmt.Sprintf(`{"source":"p","run":"r","seq":%d,"flows":[{"time":%d,"src":"10.0.0.1:1","dst":"10.0.0.2:2"}]}`+"\n", seq, 1714532400+seq)
	}
	if got, _ := readingTogether(t, body(1)+body(2), body(2)+body(3)); !strings.Contains(got, `both have the batch of source "p", run "r" and seq 2`) {
		t.Errorf("got %s", got)
	}
	if got, _ := readingTogether(t, body(1), body(2), body(1)); got != "1 10.0.0.2 false; 2 10.0.0.2 false" {
		t.Errorf("distinct batches and a copy of a file give %s", got)
	}
}

func TestAFilteredCaptureShowsNoFailuresInCompany(t *testing.T) {
	filtered := hubbleEvent(5, side{"10.0.0.7:0", client.pod}, clusterIP, toCheckout+`,"sock_xlate_point":"SOCK_XLATE_POINT_PRE_DIRECTION_FWD"`)
	other := hubbleEvent(1, client, server, call, "SYN")
	for _, texts := range [][]string{{filtered, other}, {other, filtered}} {
		if got, _ := readingTogether(t, texts...); !strings.Contains(got, "1 10.0.0.2 false") || !strings.Contains(got, "5 10.96.0.9 false") || strings.Count(got, ";") != 1 {
			t.Errorf("got %s", got)
		}
	}
}
