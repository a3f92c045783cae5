package stream

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// maxRequesters bounds the connections that are not streams, at up to 40 kB each. It fits a whole
// fleet of 20,000 probes on one node, with their readers.
const maxRequesters = 1 << 15

// turn is how long a new connection keeps its place while streams at work have all the others. It fits a handshake and a batch.
const turn = 250 * time.Millisecond

// The lines of a crowd.
const (
	idle    = iota // It is between requests, or has yet to send its first.
	asking         // Its request is being read or answered.
	resting        // It is a stream with no recent batch.
	lines
)

// A crowd keeps a node's connections within its files and memory, and always admits a new one.
// Each stands in a line, but for the streams at work. When there are too many, the first of the longest
// line is ended, so that a flood of one kind costs the other kinds nothing.
type crowd struct {
	// files has one for each connection. Some are spare, for those that were ended and have yet to close.
	files chan struct{}
	// Streams at work leave as many again to the lines, so a health check finds room.
	maxOpen, maxWorking, maxRequesters int

	mu          sync.Mutex
	lines       [lines]line
	open, ended int
}

// A line is a list of sockets, in the order that they joined it.
type line struct {
	first, last *socket
	len         int
}

// A standing is a socket's place in the crowd, and is guarded by its mu.
type standing struct {
	line          *line
	ahead, behind *socket
	gone          bool
}

func newCrowd(files, requesters int) *crowd {
	spare := max(1, files/32)
	return &crowd{files: make(chan struct{}, files), maxOpen: files - spare, maxWorking: files - 2*spare, maxRequesters: max(1, requesters)}
}

// MaxWorking is how many streams may send batches to this process at once, by its limit on open files.
func MaxWorking() int { return newCrowd(platform.ClientFiles(), 0).maxWorking }

// Track is the ConnState of an http.Server that serves a listener from Listen.
func Track(conn net.Conn, state http.ConnState) {
	switch s := socketOf(conn); state {
	case http.StateIdle:
		s.crowd.move(s, idle)
	case http.StateActive:
		s.crowd.move(s, asking)
	case http.StateHijacked:
		s.crowd.move(s, resting)
	}
}

func (c *crowd) admit(s *socket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.isTakingTurnsLocked() { // The others wait in the kernel's queue, which takes no files.
		c.mu.Unlock()
		time.Sleep(time.Millisecond)
		c.mu.Lock()
	}
	s.admitted = time.Now()
	if tooManyRequesters := c.lines[idle].len+c.lines[asking].len >= c.maxRequesters; tooManyRequesters || c.open >= c.maxOpen {
		longest := c.longestLocked(resting)
		if tooManyRequesters {
			longest = c.longestLocked(asking)
		}
		longest.first.shutdown()
		c.removeLocked(longest.first)
		c.ended++
	}
	c.open++
	c.lines[idle].add(s)
}

func (c *crowd) move(s *socket, line int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.gone {
		s.leaveLine()
		c.lines[line].add(s)
	}
}

func (c *crowd) isFullOfWorkLocked() bool {
	return c.open-c.lines[idle].len-c.lines[asking].len-c.lines[resting].len >= c.maxWorking
}

// isTakingTurnsLocked reports whether all places are taken, by streams at work and by connections whose turn is not over.
func (c *crowd) isTakingTurnsLocked() bool {
	return c.open >= c.maxOpen && c.isFullOfWorkLocked() && time.Since(c.longestLocked(resting).first.admitted) < turn
}

// longestLocked returns the longest line up to a last one.
func (c *crowd) longestLocked(last int) *line {
	longest := &c.lines[idle]
	for i := asking; i <= last; i++ {
		if c.lines[i].len > longest.len {
			longest = &c.lines[i]
		}
	}
	return longest
}

// work takes a stream out of its line, unless too many are at work.
func (c *crowd) work(s *socket) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isFullOfWorkLocked() {
		c.ended++
		return false
	}
	s.leaveLine()
	return true
}

func (c *crowd) remove(s *socket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeLocked(s)
}

func (c *crowd) removeLocked(s *socket) {
	if !s.gone {
		s.leaveLine()
		s.gone = true
		c.open--
	}
}

// trouble says what the crowd has done since the last call, or is empty.
func (c *crowd) trouble() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	ended := c.ended
	if c.ended = 0; ended == 0 && c.open < c.maxOpen {
		return ""
	}
	return fmt.Sprintf("its files and memory allow %d connections, %d of them other than streams, so idle ones make way for new ones",
		c.maxOpen, min(c.maxOpen, c.maxRequesters))
}

func (l *line) add(s *socket) {
	if s.line, s.ahead = l, l.last; l.last == nil {
		l.first = s
	} else {
		l.last.behind = s
	}
	l.last = s
	l.len++
}

func (s *socket) leaveLine() {
	l := s.line
	if l == nil {
		return
	}
	if s.ahead == nil {
		l.first = s.behind
	} else {
		s.ahead.behind = s.behind
	}
	if s.behind == nil {
		l.last = s.ahead
	} else {
		s.behind.ahead = s.ahead
	}
	l.len--
	s.standing = standing{}
}
