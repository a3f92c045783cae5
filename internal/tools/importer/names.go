package importer

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// importName is the bare digest in the default feed, since releases up to 0.4.1 named their batches so.
func importName(feed, digest string) string {
	if feed == api.DefaultFeed {
		return digest
	}
	return nameAfter(feed, digest)
}

func nameAfter(feed, text string) string {
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte(feed+"\n"+text)))
}

// locate returns the machine and the path of a file, and whether those would mean the same file again, as a pipe's don't.
func locate(f *records.File) (place string, lasting bool) {
	host, _ := os.Hostname()
	path, _ := filepath.Abs(f.Name)
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || strings.HasPrefix(path, "/dev/") {
		return host + ":" + f.Name, false
	}
	return host + ":" + path, true
}

// label returns as much of a place's end as an import's File takes.
func label(place string) string {
	place = strings.ToValidUTF8(place[max(0, len(place)-api.MaxNameBytes):], "")
	return strings.Join(strings.FieldsFunc(place, unicode.IsControl), " ")
}

func title(i *api.Import) string {
	return fmt.Sprintf("%s (%s to %s)", i.File, stamp(i.First), stamp(i.Last))
}
