package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/leasemap/leasemap/api"
)

// The book is kept in two files, since progress changes far more often than leases.
// Leases are written first: progress that is too old only shortens a lease.
const (
	leasesFile    = "leases.json"
	progressFile  = "progress.json"
	formatVersion = 1
)

type stored[T any] struct {
	Version int    `json:"version"`
	Source  string `json:"source"`
	State   T      `json:"state"`
}

type storedLeases struct {
	Leases  map[string][]lease `json:"leases"`
	Routes  []storedRoute      `json:"routes"`
	Pending []api.Event        `json:"pending"`
}

type storedRoute struct {
	From Listener `json:"from"`
	To   Backend  `json:"to"`
}

// A store is the directory of one source's book.
type store struct{ dir, source string }

func (s store) load() (*book, error) {
	leases, err := read[storedLeases](s, leasesFile)
	if err != nil {
		return nil, err
	}
	b := &book{leases: leases.Leases, routes: map[Listener]Backend{}, pending: leases.Pending}
	if b.leases == nil {
		b.leases = map[string][]lease{}
	}
	for _, r := range leases.Routes {
		b.routes[r.From] = r.To
	}
	b.progress, err = read[progress](s, progressFile)
	return b, err
}

func (s store) save(b *book) error {
	if b.changed {
		leases := storedLeases{Leases: b.leases, Pending: b.pending}
		for from, to := range b.routes {
			leases.Routes = append(leases.Routes, storedRoute{from, to})
		}
		if err := write(s, leasesFile, leases); err != nil {
			return err
		}
		b.changed = false
	}
	return write(s, progressFile, b.progress)
}

// read returns the zero state if the file does not exist.
func read[T any](s store, name string) (T, error) {
	var file stored[T]
	path := filepath.Join(s.dir, name)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file.State, nil
	} else if err != nil {
		return file.State, err
	}
	switch err = json.Unmarshal(data, &file); {
	case file.Version > formatVersion:
		err = fmt.Errorf("%s has format version %d, and this program reads only %d", path, file.Version, formatVersion)
	case err != nil || file.Version != formatVersion:
		err = fmt.Errorf("%s is damaged; empty its directory to start afresh", path)
	case file.Source != s.source:
		err = fmt.Errorf("%s belongs to the source %q, not %q", path, file.Source, s.source)
	}
	return file.State, err
}

func write[T any](s store, name string, state T) error {
	data, err := json.Marshal(stored[T]{formatVersion, s.source, state})
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(s.dir, name), data, 0o600, renameio.WithTempDir(s.dir)); err != nil {
		return err
	}
	dir, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
