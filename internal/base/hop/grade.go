package hop

import (
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Grade divides the rows of Request, so that each request is in one. The zero Grade has the lines of access logs in
// the first bucket of durations, which are most. Stored data has these numbers.
type Grade uint8

const (
	// Interrupted stands in for the bucket of a request that either end may have broken off.
	Interrupted Grade = 14
	// streamBucket stands in for the bucket of a stream, whose duration says nothing of its callee.
	streamBucket Grade = 15
	// Sampled is set for spans, which may be only some of their path's calls.
	Sampled Grade = 16
)

// NewGrade returns that of a request.
func NewGrade(took time.Duration, stream, sampled bool) Grade {
	g := streamBucket
	if !stream {
		g = Grade(api.DurationBucket(took))
	}
	if sampled {
		g |= Sampled
	}
	return g
}

// Bucket returns the grade's place in [api.Durations], unless it is a stream's or Interrupted.
func (g Grade) Bucket() (bucket int, timed bool) {
	return int(g &^ Sampled), g&^Sampled < api.DurationBuckets
}

// IsSampled reports whether the requests are spans.
func (g Grade) IsSampled() bool { return g&Sampled != 0 }
