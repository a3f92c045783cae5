// Package static reads leases from a file, for machines that have no scheduler.
package static

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"github.com/leasemap/leasemap/agent/internal/ledger"
)

// A Source follows one file, and the host names in it.
type Source struct {
	path  string
	hosts *hosts
	// good is the file as it last was with no mistake, at goodAt.
	good   []byte
	goodAt time.Time
	// disowned has the good lines that it has contradicted since goodAt, by workload.
	disowned map[string]bool
}

// New returns a source, or what is wrong with the file.
func New(path string, resolver *net.Resolver, log *slog.Logger) (*Source, error) {
	s := &Source{path: path, hosts: newHosts(resolver, log), disowned: map[string]bool{}}
	_, _, err := s.read()
	return s, err
}

// Run sends the file's leases until ctx ends.
func (s *Source) Run(ctx context.Context, cfg ledger.Config) error {
	if err := s.hosts.load(cfg.Dir); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var resolving sync.WaitGroup
	defer resolving.Wait()
	defer cancel()
	resolving.Go(func() { s.hosts.run(ctx) })
	return ledger.Run(ctx, cfg, func() (ledger.Snapshot, error) {
		snapshot, err := s.snapshot(ctx)
		if err != nil {
			return snapshot, err
		}
		return snapshot, s.hosts.save(cfg.Dir)
	})
}

func (s *Source) read() (*file, []byte, error) {
	data, err := os.ReadFile(s.path)
	if err != nil {
		return nil, nil, err
	}
	f, err := parse(data)
	if err != nil {
		return f, nil, fmt.Errorf("%s: %w", s.path, err)
	}
	return f, data, nil
}

func (s *Source) snapshot(ctx context.Context) (ledger.Snapshot, error) {
	began := time.Now()
	f, data, mistake := s.read()
	switch {
	case mistake == nil:
		s.good, s.goodAt = data, began
	case s.good == nil:
		return ledger.Snapshot{}, mistake
	default: // The last good lines' hosts go on changing their addresses.
		flawed := f
		f, _ = parse(s.good)
		s.noteContradictions(f, flawed)
	}
	var names []string
	for _, h := range f.holders {
		if h.Name != "" {
			names, h.Resolved = append(names, h.Name), true
		}
	}
	resolved := s.hosts.addresses(ctx, names)
	for _, h := range f.holders {
		for _, a := range resolved[h.Name] {
			if f.lines[a.Range] == 0 { // An address that is written out is not a host's to claim.
				h.Addresses = append(h.Addresses, a)
			}
		}
	}
	if mistake == nil {
		s.dateContradicted(f, began)
	}
	return ledger.Snapshot{Known: s.goodAt, Taken: time.Now(), Holders: f.holders, Routes: f.routes, Stale: mistake}, nil
}
