// Package observe turns the shards' rows and the lease table's facts into what the judge takes, and keeps the judge's state of every service.
package observe

import (
	"errors"
	"io"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// A Source is a node's data.
type Source interface {
	View() *control.View
	Leases() *lease.Table
	ReadShard(shard int, q shard.Question, done func(shard.Part, error))
}

// A Reading has the inputs of some windows, in order and without gaps, up to To.
type Reading struct {
	Inputs []*Input
	To     hop.Window
	AsOf   hop.Time
}

// An Input has the counts and facts of the windows [At, End). It is longer than one only if they are empty, or are kept by the hour.
type Input struct {
	At, End  hop.Window
	Finality outage.Finality
}

// A Book is all services' state after some window. It is immutable. A nil Book knows nothing.
type Book struct{}

var errUnwritten = errors.New("the judge's inputs are not read yet")

// Read reads the windows from one on, up to another or a bounded amount.
func Read(_ Source, _, _ hop.Window, done func(Reading, error)) { done(Reading{}, errUnwritten) }

// Append appends the input's encoding to dst.
func (in *Input) Append(dst []byte) []byte { return dst }

// DecodeInput reads what Append wrote.
func DecodeInput([]byte) (*Input, error) { return nil, errUnwritten }

// Step returns the book after an input.
func (b *Book) Step(*Input, *Book) *Book { return b }

// End returns the first window that the book has not judged.
func (b *Book) End() hop.Window { return 0 }

// Ongoing returns the outages that go on.
func (b *Book) Ongoing() []outage.Record { return nil }

// Ended returns the outages that the last step showed to have ended.
func (b *Book) Ended() []outage.Record { return nil }

// Encode writes the book.
func (b *Book) Encode(io.Writer) error { return errUnwritten }

// DecodeBook reads what Encode wrote.
func DecodeBook(io.Reader) (*Book, error) { return nil, errUnwritten }
