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

// Save durably replaces a file with an archive, unless that fails its checks. A symbolic link stays, and its target is replaced.
func Save(name string, archive io.Reader) (Summary, error) {
	name, err := followLinks(name)
	if err != nil {
		return Summary{}, err
	}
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

// followLinks is filepath.EvalSymlinks for a file that need not exist yet.
func followLinks(name string) (string, error) {
	const maxLinks = 40 // As in Linux.
	for range maxLinks {
		dir, base := filepath.Split(name)
		dir, err := filepath.EvalSymlinks(dir)
		if err != nil {
			return "", err
		}
		name = filepath.Join(dir, base)
		if info, _ := os.Lstat(name); info == nil || info.Mode()&os.ModeSymlink == 0 {
			return name, nil
		}
		if name, err = os.Readlink(name); err != nil {
			return "", err
		}
		if !filepath.IsAbs(name) { // Join would cancel a ".." against a link.
			name = dir + string(filepath.Separator) + name
		}
	}
	return "", fmt.Errorf("%s is in a loop of symbolic links", name)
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
