package accesslog

import (
	"net/http"
	"strings"
	"time"
)

const haproxyRemedy = `In each HTTP frontend, put this line in place of "option httplog". In defaults, it would stop a TCP frontend from starting:
log-format '%ci:%cp [%tr] %ft %b/%s %TR/%Tw/%Tc/%Tr/%Ta %ST %B %CC %CS %tsc %ac/%fc/%bc/%sc/%rc %sq/%bq leasemap="%Ts.%ms %Tt %Ta %ci %fi %fp %ST %si %sp %b" %hr %hs %{+Q}r'`

// haproxyText reads the marked field, since HAProxy's own line has a time with no zone, and only a server's name.
// %Ts is when HAProxy began to wait for the request, and %Tt runs from then. %Ta runs from the request's first byte.
func (p *Parser) haproxyText(line string) (entry, error) {
	var f [10]string
	if err := marked(line, f[:]); err != nil {
		return entry{}, err
	}
	var r reader
	e := entry{
		end: r.unix(f[0]).Add(r.milliseconds(f[1])), took: max(0, r.milliseconds(f[2])), precision: 2 * time.Millisecond, client: r.optional(f[3]),
		middlebox: p.given(r.withPort(r.optional(f[4]), f[5])), backend: r.withPort(r.optional(f[7]), f[8]), upstream: f[9],
	}
	head, _ := cutLast(line, " "+marker)
	head, _ = cutLast(head, " ")
	head, _ = cutLast(head, " ")
	_, state := cutLast(head, " ")
	e.status, e.unanswered = haproxyOutcome(r.number(f[6]), state), !strings.HasPrefix(state, "--")
	return fromNetwork(e, r.err)
}

// haproxyOutcome goes by the termination state, whose first letter says who ended a request, and whose second says in what phase.
func haproxyOutcome(status int64, state string) int64 {
	if len(state) != len("----") {
		state = "----"
	}
	switch by, phase := state[0], state[1]; {
	case phase == 'T':
		return http.StatusTooManyRequests // A tarpit's status is 500 by default.
	case by == 'P' && phase == 'R' && status > http.StatusInternalServerError:
		return http.StatusTooManyRequests // A rule denied it, as one for a rate does. 500 is for a rewrite that failed.
	case by == 'C' && phase == 'R', by == 'c' && (phase == 'R' || phase == 'H'):
		return http.StatusBadRequest // The client never finished its request.
	case by == 'C' && strings.IndexByte("QCH", phase) >= 0, status == -1:
		return noReply // A client that gave up on the headers is logged with 400.
	case strings.IndexByte("SsDRI", by) >= 0:
		return broken(status)
	}
	return status
}
