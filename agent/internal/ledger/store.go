package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/leasemap/leasemap/api"
)

// See docs/formats/agent-state.md.
const (
	headerFile    = "leases.json"
	logFile       = "leases.log"
	formatVersion = 3
	// minLogBytes keeps a small log from being written anew every few rounds.
	minLogBytes = 1 << 20
)

// A record is a line of the log. It replaces one part of the book.
type record struct {
	Address   netip.Prefix    `json:"address,omitzero"`
	Tenancies tenancies       `json:"tenancies,omitempty"`
	Service   string          `json:"service,omitempty"`
	Status    status          `json:"status,omitzero"`
	Routes    *[]storedRoute  `json:"routes,omitempty"`
	Changes   []storedChanges `json:"route_changes,omitempty"`
	Event     *api.Event      `json:"event,omitempty"`
	// Commit ends a round. Records count only once one follows them.
	Commit *summary `json:"commit,omitempty"`
}

type storedRoute struct {
	From Listener `json:"from"`
	To   Backend  `json:"to"`
}

type storedChanges struct {
	From Listener      `json:"from"`
	Past []routeChange `json:"past"`
}

// A store is the directory of one source's book. A round appends only what it changed.
type store struct {
	dir string
	// limit is the size at which the log is written anew: twice what that last took.
	// It is zero while the log can't be trusted to end with a commit.
	size, limit int64
}

func (s *store) path(name string) string { return filepath.Join(s.dir, name) }

func damaged(path string) error {
	return fmt.Errorf("%s is damaged; empty its directory to start afresh", path)
}

// load returns an empty book if the directory has none.
func (s *store) load() (*book, error) {
	data, err := os.ReadFile(s.path(headerFile))
	if errors.Is(err, fs.ErrNotExist) {
		return newBook(), nil
	} else if err != nil {
		return nil, err
	}
	var header struct{ Version int }
	switch err := json.Unmarshal(data, &header); {
	case err != nil || header.Version < 1:
		return nil, damaged(s.path(headerFile))
	case header.Version == 1:
		return s.loadVersion1(data)
	case header.Version > formatVersion:
		return nil, fmt.Errorf("%s has format version %d, and this program reads up to %d", s.path(headerFile), header.Version, formatVersion)
	}
	return s.replay()
}

// replay reads the log up to its last commit. What follows that is a torn round.
func (s *store) replay() (*book, error) {
	path := s.path(logFile)
	var lastRound, end int // Line numbers.
	if err := eachLine(path, func(n int, line []byte) error {
		if bytes.HasPrefix(line, []byte(`{"commit":`)) && json.Valid(line) {
			lastRound, end = end, n+1
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if end == 0 {
		return nil, damaged(path)
	}
	b := newBook()
	return b, eachLine(path, func(n int, line []byte) error {
		// A round is begun only once the last one's events are acknowledged, or repeats them.
		if n >= end || n < lastRound && bytes.HasPrefix(line, []byte(`{"event":`)) {
			return nil
		}
		var r record
		if json.Unmarshal(line, &r) != nil || slices.Contains(r.Tenancies, nil) {
			return damaged(path)
		}
		b.apply(r)
		return nil
	})
}

// eachLine leaves out a last line that has no end.
func eachLine(path string, f func(n int, line []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for n, lines := 0, bufio.NewReader(file); ; n++ {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := f(n, line); err != nil {
			return err
		}
	}
}

func (b *book) apply(r record) {
	switch {
	case r.Address.IsValid() && len(r.Tenancies) == 0:
		delete(b.addresses, r.Address)
	case r.Address.IsValid():
		b.addresses[r.Address] = r.Tenancies
	case r.Service != "" && r.Status == status{}:
		delete(b.statuses, r.Service)
	case r.Service != "":
		b.statuses[r.Service] = r.Status
	case r.Routes != nil:
		b.routes = routesOf(*r.Routes)
		for _, c := range r.Changes {
			if len(c.Past) > 0 {
				b.routes[c.From] = c.Past
			}
		}
	case r.Event != nil:
		b.pending = append(b.pending, *r.Event)
	case r.Commit != nil:
		b.summary = *r.Commit
	}
}

// routesOf returns the routes of an earlier release, which dateRoutes has yet to date.
func routesOf(stored []storedRoute) map[Listener][]routeChange {
	routes := map[Listener][]routeChange{}
	for _, r := range stored {
		routes[r.From] = []routeChange{{To: r.To}}
	}
	return routes
}

// dateRoutes gives the routes of an earlier release a time since which they have surely held.
func (b *book) dateRoutes() {
	for _, past := range b.routes {
		if past[0].At == 0 && past[0].routed() {
			past[0].At = max(1, min(cmp.Or(b.RoutesSince, b.Known), endOf(past, 0)-1))
		}
	}
	b.RoutesSince = 0
}

// save returns once the book is on disk.
func (s *store) save(b *book) error {
	write := s.append
	if s.size >= s.limit {
		write = s.rewrite
	}
	if err := write(b); err != nil {
		s.limit = 0
		return err
	}
	b.unsaved = noChanges()
	return nil
}

func (s *store) append(b *book) error {
	file, err := os.OpenFile(s.path(logFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := s.writeRound(file, b, maps.Keys(b.unsaved.addresses), maps.Keys(b.unsaved.services), b.unsaved.routes); err != nil {
		return err
	}
	return file.Sync()
}

// rewrite replaces the log by one round that holds the whole book. The header comes
// last, so a directory of an older version stays whole until then.
func (s *store) rewrite(b *book) error {
	if err := s.replace(logFile, func(file *os.File) error {
		return s.writeRound(file, b, maps.Keys(b.addresses), maps.Keys(b.statuses), true)
	}); err != nil {
		return err
	}
	s.limit = max(2*s.size, minLogBytes)
	if err := s.replace(headerFile, func(file *os.File) error {
		_, err := fmt.Fprintf(file, "{\"version\": %d}\n", formatVersion)
		return err
	}); err != nil {
		return err
	}
	if err := os.Remove(s.path(progressFileV1)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replace puts a new file in the place of the old, by a synced rename.
func (s *store) replace(name string, write func(*os.File) error) error {
	file, err := renameio.NewPendingFile(s.path(name), renameio.WithTempDir(s.dir), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file.File); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	dir, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// writeRound writes some parts of the book, and then its pending events and a commit.
func (s *store) writeRound(file *os.File, b *book, addresses iter.Seq[netip.Prefix], services iter.Seq[string], withRoutes bool) (err error) {
	buffer := bufio.NewWriterSize(file, 64<<10)
	encoder := json.NewEncoder(buffer)
	write := func(r record) {
		if err == nil {
			err = encoder.Encode(r)
		}
	}
	for address := range addresses {
		write(record{Address: address, Tenancies: b.addresses[address]})
	}
	for service := range services {
		write(record{Service: service, Status: b.statuses[service]})
	}
	if withRoutes {
		var changes []storedChanges
		for from, past := range b.routes {
			changes = append(changes, storedChanges{from, past})
		}
		write(record{Routes: &[]storedRoute{}, Changes: changes})
	}
	for i := range b.pending {
		write(record{Event: &b.pending[i]})
	}
	write(record{Commit: &b.summary})
	if err := errors.Join(err, buffer.Flush()); err != nil {
		return err
	}
	s.size, err = file.Seek(0, io.SeekCurrent)
	return err
}
