package accesslog

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

const haproxyRemedy = `In each HTTP frontend, put this line in place of "option httplog". In defaults, it would stop a TCP frontend from starting:
log-format '%ci:%cp [%tr] %ft %b/%s %TR/%Tw/%Tc/%Tr/%Ta %ST %B %CC %CS %tsc %ac/%fc/%bc/%sc/%rc %sq/%bq leasemap="%Ts.%ms %Tt %Ta %ci %fi %fp %ST %si %sp %b" %hr %hs %{+Q}r'`

var (
	// isTCPLine matches that of "option tcplog", which has three timers and a state of two letters.
	isTCPLine = regexp.MustCompile(`^[^"]* -?\d+/-?\d+/\+?\d+ \+?\d+ \S\S \d+/\d+/\d+/\d+/\+?\d+ \d+/\d+`)
	// healthLine matches the messages for a backend that has lost its last server, and for a server that is back.
	healthLine = regexp.MustCompile(`(?:backend|proxy) '?([^\s']+)'? has no server available!|Server ([^\s/]+)/\S+ is UP`)
	// isUpload matches a request of HTTP/1 that has a body.
	isUpload = regexp.MustCompile(`"(POST|PUT|PATCH) \S+( HTTP/1\.\d)?"$`)
)

// haproxyText reads the marked field, since HAProxy's own line has a time with no zone, and only a server's name.
// %Ts is when HAProxy began to wait for the request, and %Tt runs from then. %Ta runs from the request's first byte.
func (p *Parser) haproxyText(line string) (entry, error) {
	var f [10]string
	if err := marked(line, f[:]); err != nil && isTCPLine.MatchString(line) {
		return entry{}, connection
	} else if err != nil {
		p.noteHealth(line)
		return entry{}, err
	}
	var r reader
	e := entry{
		end: r.unix(f[0]).Add(r.milliseconds(f[1])), took: max(0, r.milliseconds(f[2])), precision: 2 * time.Millisecond, client: r.optional(f[3]),
		middlebox: p.given(r.withPort(r.optional(f[4]), f[5])), backend: r.withPort(r.optional(f[7]), f[8]), upstream: f[9], status: r.number(f[6]),
	}
	if e.status == -1 {
		e.status = noReply
	}
	head, _ := cutLast(line, " "+marker)
	head, _ = cutLast(head, " ")
	head, _ = cutLast(head, " ")
	head, state := cutLast(head, " ")
	if e.unanswered = !strings.HasPrefix(state, "--"); len(state) == len("----") && e.unanswered {
		e.takeTermination(state[0], state[1], line)
	}
	// A rule may lead to a backend only while that has a server, so a request that none took is harmless only if all have one.
	if strings.HasPrefix(state, "SC") && len(p.Down) == 0 && strings.Contains(head, " "+e.upstream+"/<NOSRV> -1/") {
		e.endBy(noRoute)
	} else if e.backend.IsValid() && !e.failed() {
		p.setDown(e.upstream, false)
	}
	return fromNetwork(e, r.err)
}

// maxDown bounds the backends that are remembered to have no server. The earliest stay.
const maxDown = 64

func (p *Parser) noteHealth(line string) {
	if m := healthLine.FindStringSubmatch(line); m != nil {
		p.setDown(m[1]+m[2], m[1] != "")
	}
}

// setDown replaces the list and never changes it, since checkpoints share it.
func (p *Parser) setDown(backend string, down bool) {
	if i := slices.Index(p.Down, backend); i >= 0 && !down {
		p.Down = slices.Concat(p.Down[:i], p.Down[i+1:])
	} else if i < 0 && down && len(p.Down) < maxDown {
		p.Down = append(slices.Clip(p.Down), strings.Clone(backend))
	}
}

// takeTermination goes by who ended a request, and in what phase.
func (e *entry) takeTermination(by, phase byte, line string) {
	switch {
	case phase == 'T': // A tarpit's status is 500 by default.
		e.endBy(byRule)
	case by == 'C' && strings.IndexByte("QCH", phase) >= 0: // A client that gave up on the headers is logged with 400.
		e.status = noReply
	case (by == 'C' || by == 'c') && phase == 'R':
		e.endBy(byClient)
	case by == 'c' && (phase == 'H' || e.status == noReply): // It was ready for more of the body.
		e.endBy(byClient)
	case by == 'C' && e.status == noReply && isUpload.MatchString(line):
		e.endBy(midUpload)
	case by == 'C', by == 'c': // The status is the server's. With none the client gave up on it, by a reset or by cancelling a stream of HTTP/2.
	case by == 'S', by == 's', by == 'D':
		e.endBy(upstreamFailed)
	case by == 'P':
		e.endBy(blockedIn(phase, e.status))
	case by == 'R', by == 'I': // It ran out of something, or has a bug.
		e.endBy(proxyFailed)
	case by == 'L': // A backend's rule answers for it, as with a page for when it has no server.
	case by == 'K', by == 'U': // It was told to end the stream.
		e.endBy(byProxy)
	}
}

// blockedIn returns why HAProxy blocked a message in some phase. A rewrite that fails gives 500.
func blockedIn(phase byte, status int64) cause {
	switch {
	case phase == 'C', status == http.StatusInternalServerError && phase != 'D':
		return byProxy
	case phase == 'R':
		return byRule
	case phase == 'D' && status == noReply: // Only the request can have had a body yet.
		return byClient
	case phase == 'D':
		return upstreamFailed
	}
	return byUpstream
}
