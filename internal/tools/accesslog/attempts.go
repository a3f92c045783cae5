package accesslog

import (
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// redirect parts the groups of attempts in nginx's lists. An error page, a fallback or X-Accel-Redirect starts a new one.
const redirect = " : "

// A group has nginx's attempts at one upstream: their servers, and the status of the last, which is empty if the line lacks it.
type group struct{ servers, end string }

// groupsOf appends those of $upstream_addr and $upstream_status.
func groupsOf(dst []group, servers, statuses string) []group {
	paired := strings.Count(servers, redirect) == strings.Count(statuses, redirect)
	for more := true; more; {
		var g group
		if g.servers, servers, more = strings.Cut(servers, redirect); paired {
			g.end, statuses, _ = strings.Cut(statuses, redirect)
			_, g.end = cutLast(g.end, ", ")
		}
		dst = append(dst, g)
	}
	return dst
}

// status returns that of the last attempt, or 0.
func (g group) status() int64 {
	if !isDigits(g.end) {
		return 0
	}
	n, _ := strconv.ParseInt(g.end, 10, 16)
	return n
}

func (g group) failed() bool { return g.status()/100 == 5 }

// placeholders has the address that ingress-nginx tries when its balancer has chosen no server.
var placeholders = netip.MustParsePrefix("0.0.0.0/8")

// backends yields the servers that were tried, from the last.
func (g group) backends(yield func(netip.AddrPort) bool) {
	for rest := g.servers; rest != ""; {
		var attempt string
		rest, attempt = cutLast(rest, ", ")
		if a, ok := parseAddress(attempt); ok && a.Port() != 0 && !placeholders.Contains(a.Addr()) && !yield(a) {
			return
		}
	}
}

func (g group) backend() netip.AddrPort {
	for a := range g.backends {
		return a
	}
	return netip.AddrPort{}
}

// name returns the upstream's if it had no live server, since nginx then logs that in a server's place. All of ingress-nginx's have one name.
func (g group) name() string {
	if _, last := cutLast(g.servers, " "); last != "" && !strings.Contains(last, ":") && last != "upstream_balancer" {
		return last
	}
	return none
}

// decisive returns the group that decided a request. Any after it only made a page for its error.
// It returns -1 if all succeeded, so that the error was nginx's own.
func decisive(status int64, groups []group) int {
	if i := slices.IndexFunc(groups, group.failed); i >= 0 {
		return i
	}
	if status < http.StatusBadRequest || status == clientClosed {
		return len(groups) - 1
	}
	if i := slices.IndexFunc(groups, func(g group) bool { return g.status()/100 == status/100 }); i >= 0 {
		return i
	}
	return slices.IndexFunc(groups, func(g group) bool { return g.status() == 0 || g.status() >= http.StatusBadRequest })
}

// takeAttempts finds the backend in $upstream_addr, with the help of $upstream_status if that is not empty.
// A request is a good one only if its backends' own statuses were, whatever an error page or a cache then gave the client.
func (e *entry) takeAttempts(servers, statuses string) {
	groups := groupsOf(make([]group, 0, 4), servers, statuses)
	if e.status == clientClosed || e.status == noReply {
		e.status = abandoned(servers != none)
	}
	i := decisive(e.status, groups)
	if i < 0 {
		e.upstream = none
		return
	}
	g := groups[i]
	if e.unnamed = i < len(groups)-1 || e.upstream == none || e.upstream == ""; e.unnamed { // $proxy_host is the last group's, and only proxy_pass sets it.
		e.upstream = g.name()
	}
	e.attempts, e.backend, e.covered = g, g.backend(), e.covered || isGateways(g.status())
	if g.failed() && e.status >= http.StatusOK && e.status < http.StatusInternalServerError {
		e.status = g.status()
	}
	for _, before := range groups[:i] {
		if before.status() != 0 && before.backend().IsValid() {
			e.earlier = append(e.earlier, before)
		}
	}
	switch {
	case e.backend.IsValid() && g.end != none, g.failed():
	case e.status == http.StatusInternalServerError: // It ran out of something, or could not ask an auth service. With no server it gives 502 or 503.
		e.endBy(byProxy)
	case servers == none && (e.status == http.StatusNotImplemented || e.status == http.StatusHTTPVersionNotSupported):
		e.endBy(byClient)
	}
}

// Good lines of grpc_pass, fastcgi_pass and uwsgi_pass name no upstream, and those with no live server name only that.
// nginx gives up on a server only when an attempt at it fails, so the servers that have just failed together are the upstream's.

const (
	// downFor bounds the time from a server's failure to the lines that it causes. It is six times nginx's default fail_timeout.
	downFor     = time.Minute
	maxOutcasts = 64
)

// An outcast has servers that all failed one request whose line named no upstream, and have not answered since.
type outcast struct {
	servers []netip.AddrPort
	// upstream is set once a line has been tied to them.
	upstream uint32
	last     time.Time
}

// tieToServers gives a server to the first line of an upstream with no live one, if only one set can be meant. The later lines then follow it.
func (p *Parser) tieToServers(e *entry) {
	if e.attempts.servers == "" || len(p.outcasts) == 0 && !e.covered {
		return
	}
	p.outcasts = slices.DeleteFunc(p.outcasts, func(o outcast) bool {
		return e.end.Sub(o.last) > downFor || slices.Contains(o.servers, e.backend)
	})
	name := e.attempts.name()
	switch {
	case !e.covered || !e.unnamed:
	case e.backend.IsValid():
		o := outcast{servers: slices.Collect(e.attempts.backends), last: e.end}
		if name != none {
			o.upstream = wire.UpstreamID([]byte(name))
		}
		p.outcasts = append(p.outcasts[max(0, len(p.outcasts)+1-maxOutcasts):], o)
	case name != none:
		upstream := wire.UpstreamID([]byte(name))
		if i := slices.IndexFunc(p.outcasts, func(o outcast) bool { return o.upstream == upstream }); i >= 0 {
			p.outcasts[i].last = e.end
		} else if o := p.soleOutcast(); o != nil {
			o.upstream, e.backend = upstream, o.servers[0]
		}
	}
}

// soleOutcast returns the only one that has no upstream, or nil.
func (p *Parser) soleOutcast() (sole *outcast) {
	for i := range p.outcasts {
		if o := &p.outcasts[i]; o.upstream == 0 && sole != nil {
			return nil
		} else if o.upstream == 0 {
			sole = o
		}
	}
	return sole
}
