// Package wal is the write-ahead log that all replicated groups on a node share.
//
// It stores two things. Records are appended, read back by location, and dropped a
// whole segment at a time. Values are small named byte strings, such as a group's
// hard state or a peer's mark: the newest of each is kept for good, whatever
// segments are deleted. What one Append holds is saved wholly or not at all, and
// appends are saved in order. See docs/formats/wal.md.
package wal

import (
	"errors"
	"time"
)

// A Mark numbers the synced batches of a log, from 1. It never falls unless the
// disk has lost data, which is how peers notice an old disk.
type Mark uint64

// A Segment numbers the files of a log, from 1.
type Segment uint32

// A Label says what a record is. The log keeps it without interpreting it, so the
// caller decides what a repeated index or a special Type means.
type Label struct {
	Group       uint32
	Type        uint8
	Index, Term uint64
}

// A Record is a labelled payload, which may be empty.
type Record struct {
	Label
	Data []byte
}

// A Location says where a record's payload lies, and what its checksum is.
type Location struct {
	Segment           Segment
	Offset, Size, Sum uint32
}

// Stored is a record that is on disk.
type Stored struct {
	Label
	Location
}

// A Value replaces the last one with its Key. Empty Data deletes the key.
type Value struct {
	Key  string
	Data []byte
}

// Recovered is what Open found, all of it durable.
type Recovered struct {
	Mark    Mark     // of the last batch; 0 for a new log
	Records []Stored // of every segment still on disk, but for those that Free let go, in the order appended
	Values  map[string][]byte
}

// Options configure a log. Only Dir is required.
type Options struct {
	Dir string
	// SegmentBytes is the size of a file; the default is 32 MiB. Simulations should
	// use something like 64 KiB.
	SegmentBytes int64
	// MinFreeBytes is the free disk space below which Pressure reports ErrDiskFull.
	// The default is 8 segments.
	MinFreeBytes int64
	// Pace is the least time between the starts of batches, on average. It trades up
	// to that much delay for fewer syncs.
	Pace time.Duration
}

// Errors that callers branch on, with errors.Is.
var (
	// ErrCorrupt means that synced data is damaged or missing: a torn tail is not.
	ErrCorrupt = errors.New("the write-ahead log is damaged")
	// ErrDeleted means that a location's segment has been deleted.
	ErrDeleted = errors.New("the record has been deleted")
	// ErrDiskFull and ErrBehind are the causes of pressure.
	ErrDiskFull = errors.New("the disk is nearly full")
	ErrBehind   = errors.New("the disk is not keeping up with writes")
)

// Stats describe a log at one moment.
type Stats struct {
	First, Last  Segment // the oldest segment and the one being written; 0 if none
	DiskBytes    int64   // in segments First to Last, without the spares
	QueuedBytes  int64   // appended but not yet synced
	WrittenBytes int64   // since Open, padding included
	Syncs        int64   // since Open
}
