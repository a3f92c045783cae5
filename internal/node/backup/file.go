package backup

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Save durably replaces a file with an archive, unless that fails its checks.
func Save(name string, archive io.Reader) (Summary, error) {
	dir, err := os.Open(filepath.Dir(name))
	if err != nil {
		return Summary{}, err
	}
	defer dir.Close()
	if old, err := os.Stat(name); err == nil && !old.Mode().IsRegular() {
		return Summary{}, fmt.Errorf("%s is not a regular file", name)
	}
	temp, err := renameio.NewPendingFile(name, renameio.WithTempDir(dir.Name()), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = temp.Cleanup() }() // It does nothing once the file is in place.
	summary, err := Copy(temp, archive)
	if err != nil {
		return summary, err
	}
	return summary, errors.Join(temp.CloseAtomicallyReplace(), dir.Sync())
}

// Copy writes an archive as it checks it.
func Copy(w io.Writer, archive io.Reader) (Summary, error) {
	out := bufio.NewWriterSize(w, pieceBytes)
	summary, err := Verify(io.TeeReader(archive, out))
	if err == nil {
		_, err = io.Copy(out, archive) // What ends a tar file.
	}
	return summary, cmp.Or(out.Flush(), err) // A failed write is no fault of the archive's.
}
