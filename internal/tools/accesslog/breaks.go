package accesslog

import (
	"cmp"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/wire"
)

// nginx's access log has a reply that broke off at the backend as it has a whole one. Only its error log tells, in a line just before.
// A container runtime may write the two in either order. An error that no later request takes then goes to the one before it.

const (
	// breakLasts is how long a break waits for a request. nginx may first pass on what it has buffered.
	breakLasts = time.Minute
	maxBreaks  = 1024
	// LateBy is how many requests may come between one and its error.
	LateBy = 256
	// nginx cuts an error off at 2,048 bytes with its line end. One of cutOff bytes may have lost its backend, as after a long URL.
	cutOff = 2040
	// Any two time zones are a multiple of zoneStep apart.
	zoneStep = 15 * time.Minute
)

// A replyBreak is an error of a backend whose status had been passed on. Its Backend is invalid if that was cut off.
type replyBreak struct {
	Connection string         `json:"connection"`
	Client     netip.Addr     `json:"client"`
	Backend    netip.AddrPort `json:"backend"`
	// Long is from [hashOfLong], if its backend was cut off.
	Long uint64 `json:"long,omitempty"`
	// Late says that its connection's request may have been read already.
	Late bool `json:"late,omitempty"`
	// Unsure says that a read failed, as it also may after a whole reply.
	Unsure bool `json:"unsure,omitempty"`
	// Until is set by the next request, since an error's time has no zone.
	Until time.Time `json:"until,omitzero"`
	// earlier is the number of a request that has been read and may be its own, or 0.
	earlier int
}

// mayBeOf reports whether it may be of a request to a backend. Only its connection or its request line can stand in for that.
func (b *replyBreak) mayBeOf(backend netip.AddrPort, sameConnection bool, long uint64) bool {
	if b.Backend.IsValid() {
		return b.Backend == backend
	}
	return (sameConnection || long != 0 && long == b.Long) && backend.IsValid()
}

// hashOfLong returns that of the start of a request line that may have an error cut off, and otherwise 0.
func hashOfLong(request string) uint64 {
	const kept = 1024
	if len(request) < kept {
		return 0
	}
	return xxhash.Sum64String(request[:kept])
}

func (e *entry) clientInErrors() netip.Addr { return cmp.Or(e.forwarded, e.client.Addr()) }

// A served is what is kept of a request. Its connection is 0 if its line names none.
type served struct {
	connection uint64
	long       uint64
	client     netip.Addr
	backend    netip.AddrPort
	end        time.Time
	// number counts from 1, and is 0 if no break can make it an error.
	number int
}

const failedRead = `(?:recv|readv|SSL_read)\(\) failed`

var isFailedRead = regexp.MustCompile(`^(?:\S+ ){5}` + failedRead)

// breakLine has no text of a client's before the backend but the request line, in which nginx allows no further space.
var breakLine = regexp.MustCompile(`^\S+ \S+ \[error\] \S+ (\*\d+) (?:[^"]* while reading upstream|(?:upstream|` + failedRead + `) [^"]* while sending to client), ` +
	`client: ([^,]+),(?:.*?, upstream: "\w+://([^/"]+)[/"])?`)

// noteBreak reports whether a line tells of one.
func (p *Parser) noteBreak(line string) bool {
	if !strings.Contains(line[:min(len(line), len("2006/01/02 15:04:05 [error]"))], "[error]") {
		return false
	}
	m := breakLine.FindStringSubmatch(line)
	if m == nil {
		return false
	}
	client, _ := parseAddress(m[2])
	if backend, ok := parseAddress(m[3]); ok || m[3] == "" && len(line) >= cutOff {
		b, connection := replyBreak{Connection: strings.Clone(m[1]), Client: client.Addr(), Backend: backend, Unsure: isFailedRead.MatchString(line)}, xxhash.Sum64String(m[1])
		if i := slices.IndexFunc(p.served, func(s served) bool { return s.connection == connection }); i >= 0 {
			b.Client, b.Late = p.served[i].client, true // The error's own client may be a forwarded one.
		}
		if _, request, _ := strings.Cut(line, `, request: "`); !ok {
			b.Long = hashOfLong(request)
		}
		at, _ := time.Parse("2006/01/02 15:04:05", line[:len("2006/01/02 15:04:05")])
		for i := len(p.served) - 1; i >= 0 && b.earlier == 0; i-- {
			s := &p.served[i]
			endedSince := (s.end.Sub(at)%zoneStep+zoneStep)%zoneStep <= breakLasts
			taken := func(other replyBreak) bool { return other.earlier == s.number }
			if b.mayBeOf(s.backend, s.connection == connection, s.long) && s.client == b.Client && endedSince && (s.connection == 0 || s.connection == connection) && !slices.ContainsFunc(p.Breaks, taken) {
				b.earlier = s.number
			}
		}
		p.Breaks = append(slices.Clip(p.Breaks[max(0, len(p.Breaks)+1-maxBreaks):]), b)
		// Later requests go first to those that can have no earlier one.
		slices.SortStableFunc(p.Breaks, func(a, b replyBreak) int { return min(1, a.earlier) - min(1, b.earlier) })
	}
	return true
}

// takeBreak fails a request that has one, or marks it as interrupted. The list is replaced and never changed, since checkpoints share it.
func (p *Parser) takeBreak(e *entry) {
	var rest []replyBreak
	found, good := false, broken(e.status) != e.status
	for _, b := range p.Breaks {
		if b.Until.IsZero() {
			b.Until = e.end.Add(breakLasts)
		}
		switch over := e.end.After(b.Until); {
		case over && b.earlier == 0:
		case !over && !found && b.mayBeOf(e.backend, b.Connection == e.connection, e.long) && (b.Connection == e.connection || (e.connection == "" || b.Late && b.earlier == 0 && good) && b.Client == e.clientInErrors()):
			if found = true; b.Unsure {
				e.interrupted = good && !e.whole
			} else {
				e.status = broken(e.status)
			}
		default:
			rest = append(rest, b)
		}
	}
	p.Breaks = rest
}

// noteServed keeps a request that is about to be returned.
func (p *Parser) noteServed(e *entry, wrapped bool) {
	if p.returned += 1 + len(p.Earlier); p.Format != "nginx" || !wrapped && e.connection == "" {
		return
	}
	s := served{client: e.clientInErrors(), backend: e.backend, end: e.end, long: e.long}
	if e.connection != "" {
		s.connection = xxhash.Sum64String(e.connection)
	}
	if wrapped && broken(e.status) != e.status { // nginx itself writes the two in order.
		s.number = p.returned
	}
	p.served = append(p.served[max(0, len(p.served)+1-LateBy):], s)
}

// MayAmend reports whether a later line may tell that one of the latest requests has failed.
func (p *Parser) MayAmend() bool {
	return slices.ContainsFunc(p.served, func(s served) bool { return s.number != 0 })
}

// ErrLateBreak is for an error that [Parser.Amend] can't give to its request.
var ErrLateBreak = errors.New("nginx told of a reply that broke off after its request had been sent as good")

// Amend fails the requests whose errors came after them. It takes the last ones that Parse has returned, as far as they are yet to be sent.
// Call it after every LateBy requests, and before any is sent.
func (p *Parser) Amend(unsent []wire.Request) (err error) {
	var rest []replyBreak
	for _, b := range p.Breaks {
		i := len(unsent) - 1 - (p.returned - b.earlier)
		if b.earlier != 0 && i >= 0 {
			if b.Unsure {
				unsent[i].Interrupted = true
			} else {
				unsent[i].Status = noReply
			}
			if at := slices.IndexFunc(p.served, func(s served) bool { return s.number == b.earlier }); at >= 0 {
				p.served[at].number = 0
			}
			continue
		}
		if b.earlier != 0 {
			b.earlier, b.Late, err = 0, false, ErrLateBreak
		}
		rest = append(rest, b)
	}
	p.Breaks = rest
	return err
}
