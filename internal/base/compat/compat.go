// Package compat says which builds can work together. journal/rolling-upgrades.md has the rules
// that each release must keep.
package compat

import "fmt"

// A Version is a cluster version: the set of formats and rules that a cluster uses.
// A data directory and a backup have the version of their cluster.
type Version uint8

const (
	// First is release 0.6.0's. What an earlier release stored opens as this one.
	First Version = 8
	// Second is release 0.6.1's. Whatever 0.6.0 would misread, drop or apply otherwise waits until the cluster has it.
	Second Version = 9
	// Oldest is the first version that this build runs.
	Oldest = First
	// Newest is the last. It rises when a release can write anything that the one before would misread.
	Newest = Second
)

// A Build is a program, with the versions that it runs. The zero Build is one from
// before there were any, and counts as running First.
type Build struct {
	Name   string  `cbor:"1,keyasint,omitempty"`
	Oldest Version `cbor:"2,keyasint,omitempty"`
	Newest Version `cbor:"3,keyasint,omitempty"`
}

// This returns the running build, under the given name.
func This(name string) Build { return Build{name, Oldest, Newest} }

// Check returns why the build can't run a version, or nil. The text follows a subject, such as "the cluster".
func (b Build) Check(v Version) error {
	switch oldest, newest := max(b.Oldest, First), max(b.Newest, First); {
	case v > newest:
		return fmt.Errorf("has cluster version %d, and %v runs none after %d: use a newer release", v, b, newest)
	case v < oldest:
		return fmt.Errorf("has cluster version %d, and %v runs none before %d: upgrade one release at a time, and finalize each", v, b, oldest)
	}
	return nil
}

func (b Build) String() string {
	if b.Name == "" {
		return "the build"
	}
	return "build " + b.Name
}
