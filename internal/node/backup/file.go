package backup

import (
	"bufio"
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
	out := bufio.NewWriterSize(temp, pieceBytes)
	summary, err := Verify(io.TeeReader(archive, out))
	if err != nil {
		return summary, err
	}
	_, err = io.Copy(out, archive) // What ends a tar file.
	if err = errors.Join(err, out.Flush()); err != nil {
		return summary, err
	}
	return summary, errors.Join(temp.CloseAtomicallyReplace(), dir.Sync())
}

// VerifyFile checks the archive in a file.
func VerifyFile(name string) (Summary, error) {
	f, err := os.Open(name)
	if err != nil {
		return Summary{}, err
	}
	defer f.Close()
	summary, err := Verify(f)
	if err != nil {
		return summary, fmt.Errorf("%s: %w", name, err)
	}
	return summary, nil
}
