package accesslog

import (
	"net/http"
	"regexp"
	"strings"
	"time"
)

const haproxyRemedy = `In each HTTP frontend, put this line in place of "option httplog". In defaults, it would stop a TCP frontend from starting:
log-format '%ci:%cp [%tr] %ft %b/%s %TR/%Tw/%Tc/%Tr/%Ta %ST %B %CC %CS %tsc %ac/%fc/%bc/%sc/%rc %sq/%bq leasemap="%Ts.%ms %Tt %Ta %ci %fi %fp %ST %si %sp %b" %hr %hs %{+Q}r'`

var (
	// isTCPLine matches that of "option tcplog", which has three timers and a state of two letters.
	isTCPLine = regexp.MustCompile(`^[^"]* -?\d+/-?\d+/\+?\d+ \+?\d+ \S\S \d+/\d+/\d+/\d+/\+?\d+ \d+/\d+`)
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
		e.takeTermination(state[0], state[1], head, line)
	}
	return fromNetwork(e, r.err)
}

// takeTermination goes by who ended a request, and in what phase. Head is the line up to there.
func (e *entry) takeTermination(by, phase byte, head, line string) {
	switch {
	case phase == 'T': // A tarpit's status is 500 by default.
		e.endBy(byRule)
	case by == 'C' && strings.IndexByte("QCH", phase) >= 0: // A client that gave up on the headers is logged with 400.
		e.status = noReply
	case by == 'C' && phase == 'D' && !isUpload.MatchString(line): // With no status it gave up too, by a reset or by cancelling a stream of HTTP/2.
	case by == 'C', by == 'c':
		e.endBy(byClient)
	case by == 'S' && phase == 'C' && !e.backend.IsValid() && strings.Contains(head, " "+e.upstream+"/<NOSRV> -1/"): // No backend took the request.
		e.endBy(noRoute)
	case by == 'S', by == 's', by == 'D':
		e.endBy(upstreamFailed)
	case by == 'P':
		e.endBy(blockedIn(phase, e.status))
	case by == 'R', by == 'I': // It ran out of something, or has a bug.
		e.endBy(proxyFailed)
	case by == 'L' && phase == 'H': // A rule replaced the server's reply, as with an error page.
	case by == 'L', by == 'K', by == 'U': // It replied itself, or was told to end the stream.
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
