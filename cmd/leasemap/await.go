package main

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// awaited returns the senders that a new or restored cluster waits for. Later starts need no list, so
// a bad one is an error here only for a founder with no data.
func (o *serveOptions) awaited() (*control.Expected, error) {
	expected, err := awaitedSenders(o.awaitLeases, o.awaitFlows)
	if stored, _ := os.ReadDir(o.data); err != nil && (len(stored) > 0 || !o.create) {
		return &control.Expected{Unread: err}, nil
	}
	if o.replacing && err == nil {
		expected = cmp.Or(expected, &control.Expected{})
		expected.Replacing = true
	}
	return expected, err
}

// awaitedSenders reads --await-leases and --await-flows.
func awaitedSenders(leases, flows string) (*control.Expected, error) {
	leaseSources, err := sourceNames(leases, control.MaxExpectedLeaseSources)
	if err != nil {
		return nil, fmt.Errorf("--await-leases: %w", err)
	}
	names, err := sourceNames(flows, api.MaxExpectedProbes)
	if err != nil {
		return nil, fmt.Errorf("--await-flows: %w", err)
	}
	probes := make([]api.ExpectedProbe, len(names))
	for i, name := range names {
		probes[i].Source = name
	}
	return control.Expect(leaseSources, probes), nil
}

// sourceNames reads a list of names, or "@FILE", with commas or line ends between the names.
func sourceNames(list string, limit int) (names []string, err error) {
	if list, err = flagText(list); err != nil {
		return nil, err
	}
	for name := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == '\n' || r == '\r' }) {
		if name = strings.TrimSpace(name); name == "" {
			continue
		}
		if err := api.CheckName("source", name); err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	if len(names) > limit {
		return nil, fmt.Errorf("%d sources are named; the limit is %d", len(names), limit)
	}
	return names, nil
}
