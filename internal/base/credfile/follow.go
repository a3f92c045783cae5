package credfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"
)

// lookEvery is how often followed files are read. Comparing their contents works however they
// are replaced, even by a swap of links as in a Kubernetes volume.
const lookEvery = 500 * time.Millisecond

// Files holds contents by path.
type Files map[string][]byte

// Read reads all the files, or none.
func Read(paths ...string) (Files, error) {
	files := Files{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		files[path] = data
	}
	return files, nil
}

// ReadOptional adds a file, with nil contents if it does not exist. Follow then takes it up once it does.
func (f Files) ReadOptional(path string) (err error) {
	if f[path], err = os.ReadFile(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// A look is what reading a set of files gave.
type look struct {
	files Files
	err   error
}

func (l look) equal(other look) bool {
	return maps.EqualFunc(l.files, other.files, bytes.Equal) && fmt.Sprint(l.err) == fmt.Sprint(other.err)
}

func (f Files) again() look {
	files := maps.Clone(f)
	for _, path := range slices.Sorted(maps.Keys(f)) {
		info, err := os.Stat(path)
		if err == nil && info.Mode().IsRegular() { // A pipe can be read only once.
			files[path], err = os.ReadFile(path)
		}
		if err != nil && (f[path] != nil || !errors.Is(err, fs.ErrNotExist)) {
			return look{err: err}
		}
	}
	return look{files: files}
}

// Follow calls take each time that the files have changed and then stayed the same for two
// looks, so that it seldom sees them in the middle of a copy. A signal on now has it called at
// once. Follow returns when ctx ends.
func (f Files) Follow(ctx context.Context, now <-chan os.Signal, take func(Files, error)) {
	taken, last := look{files: f}, look{files: f}
	for ticks := time.Tick(lookEvery); ; {
		asked := false
		select {
		case <-ctx.Done():
			return
		case <-now:
			asked = true
		case <-ticks:
		}
		this := f.again()
		if asked || this.equal(last) && !this.equal(taken) {
			take(this.files, this.err)
			taken = this
		}
		last = this
	}
}
