package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// build returns an archive of one shard, whose members hold their own names.
func build(tb testing.TB, formatVersion int, names ...string) []byte {
	tb.Helper()
	var out bytes.Buffer
	w, err := newWriter(&out, Manifest{Version: formatVersion, Shards: 1, Position: 7})
	for _, name := range names {
		err = errors.Join(err, w.addBytes(name, []byte(name)))
	}
	if err := errors.Join(err, w.close()); err != nil {
		tb.Fatal(err)
	}
	return out.Bytes()
}

func sample(tb testing.TB) []byte {
	return build(tb, version, "control/state", "control/files/leases-1", "shard-0/state", "shard-0/files/a.hist")
}

func contents(archive []byte) (map[Item]string, Summary, error) {
	items := map[Item]string{}
	summary, err := Read(bytes.NewReader(archive), func(item Item, r io.Reader) error {
		data, err := io.ReadAll(r)
		items[item] = string(data)
		return err
	})
	return items, summary, err
}

func TestNoDamageChangesWhatIsRead(t *testing.T) {
	archive := sample(t)
	want, summary, err := contents(archive)
	if err != nil || len(want) != 4 || want[Item{0, "a.hist"}] != "shard-0/files/a.hist" || summary.Position != 7 {
		t.Fatalf("the archive reads as %v, %+v, %v", want, summary, err)
	}
	refused := 0
	for i := range archive {
		flipped := bytes.Clone(archive)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, archive[:i]} {
			if got, found, err := contents(bad); err != nil {
				refused++
				if _, err = Verify(bytes.NewReader(bad)); !errors.Is(err, ErrDamaged) && !strings.Contains(err.Error(), "use a newer leasemap") {
					t.Fatalf("damage at byte %d is not called that: %v", i, err)
				}
			} else if !maps.Equal(got, want) || found != summary { // Only padding may differ.
				t.Fatalf("damage at byte %d passed, and gave %v", i, got)
			}
		}
	}
	if refused < len(archive) {
		t.Errorf("only %d of %d damaged archives were refused", refused, 2*len(archive))
	}
}

func TestRefusalsSayWhy(t *testing.T) {
	for want, archive := range map[string][]byte{
		fmt.Sprint("format version ", version+1): build(t, version+1, "novelty"),
		"not a leasemap backup":                  []byte("time,src,dst\n"),
		"cut short":                              sample(t)[:2048],
		`"SHA256SUMS" is out of place`:           build(t, version, "control/state"),
		`"shard-1/state" is out of place`:        build(t, version, "control/state", "shard-1/state"),
		`"control/state" is out of place`:        build(t, version, "control/state", "control/state"),
		`"control/files/../x" is out of place`:   build(t, version, "control/state", "control/files/../x"),
		`"shard-0/files/early" is out of place`:  build(t, version, "shard-0/files/early"),
	} {
		if _, err := Verify(bytes.NewReader(archive)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestBrokenDownloadLeavesTheEarlierBackup(t *testing.T) {
	archive, dir := sample(t), t.TempDir()
	name := filepath.Join(dir, "backup.tar")
	if _, err := Save(name, bytes.NewReader(archive)); err != nil {
		t.Fatal(err)
	}
	if _, err := Save(name, bytes.NewReader(archive[:3000])); !errors.Is(err, ErrDamaged) {
		t.Errorf("a part of a backup gave %v", err)
	}
	saved, _ := os.ReadFile(name)
	if files, _ := os.ReadDir(dir); !bytes.Equal(saved, archive) || len(files) != 1 {
		t.Errorf("%d bytes of %d are saved, in a directory of %v", len(saved), len(archive), files)
	}
}

func TestABackupToALinkReplacesItsTarget(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	if err := errors.Join(os.MkdirAll("disk/links", 0o700), os.Symlink("disk/links", "links"), os.Symlink("../real.tar", "links/second"),
		os.Symlink("links/second", "first"), os.Symlink("loop", "loop")); err != nil {
		t.Fatal(err)
	}
	for _, archive := range [][]byte{sample(t), build(t, version, "control/state", "shard-0/state")} { // The first makes the target.
		_, err := Save("first", bytes.NewReader(archive))
		saved, _ := os.ReadFile("disk/real.tar")
		if _, linkErr := os.Readlink("first"); err != nil || linkErr != nil || !bytes.Equal(saved, archive) {
			t.Errorf("the target has %d bytes of %d, with the errors %v and %v", len(saved), len(archive), err, linkErr)
		}
	}
	if _, err := Save("loop", bytes.NewReader(sample(t))); err == nil {
		t.Error("a link to itself was replaced")
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, archive []byte) {
		items, summary, _ := contents(archive)
		for item := range items {
			if int(item.Part) >= summary.Shards && summary.Shards > 0 || item.File != "" && !filepath.IsLocal(item.File) {
				t.Errorf("%+v was passed on", item)
			}
		}
	})
}
