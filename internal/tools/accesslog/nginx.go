package accesslog

import (
	"cmp"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

const nginxRemedy = `Add these lines to nginx's http block, and follow that file. A server or location with an access_log of its own needs the second too:
log_format leasemap 'leasemap="$msec $request_time $realip_remote_addr $server_addr $server_port $status $proxy_host $upstream_addr | $upstream_status | $limit_req_status $limit_conn_status $upstream_http_grpc_status $upstream_trailer_grpc_status *$connection"';
access_log /var/log/nginx/leasemap.log leasemap;`

const timeLocal = "02/Jan/2006:15:04:05 -0700"

// startsError reports whether a line has the date and level that begin a message of the error log.
func startsError(line string) bool {
	const start = "2006/01/02 15:04:05 ["
	return len(line) > len(start) && line[4] == '/' && line[len(start)-1] == '[' && isDiagnostic.MatchString(line)
}

// nginxStandardError says why a line of a container's standard error is no request.
//
// Invariant: none is. The error log goes there, and has a client's path unescaped, so a client can write whole lines.
// A whole one may as well be a true request, so its loss is reported.
func (p *Parser) nginxStandardError(line string) error {
	_, err := p.entry(line)
	if err == nil {
		return ErrStandardError
	}
	if why, known := errors.AsType[remark](err); known {
		return why
	}
	return onStandardError
}

func (p *Parser) nginxText(line string) (entry, error) {
	if p.noteBreak(line) || startsError(line) {
		return entry{}, noRequest
	}
	var f [8]string
	if marked(line, f[:]) != nil {
		return p.ingressNginx(line)
	}
	var r reader
	e := entry{
		end: r.unix(f[0]), took: r.seconds(f[1]), precision: time.Millisecond, client: r.optional(f[2]),
		middlebox: r.withPort(r.optional(f[3]), f[4]), status: r.number(f[5]), upstream: f[6],
	}
	servers, rest, _ := strings.Cut(f[7], " | ")
	statuses, marks, _ := strings.Cut(rest, " | ")
	e.takeAttempts(servers, statuses)
	for mark := range strings.SplitSeq(marks, " ") {
		e.takeMark(mark)
	}
	return fromNetwork(e, r.err)
}

// redirect parts the groups of attempts in nginx's lists. An error page or X-Accel-Redirect starts a new one.
const redirect = " : "

// takeAttempts finds the backend in $upstream_addr, with the help of $upstream_status if that is not empty.
func (e *entry) takeAttempts(servers, statuses string) {
	_, group := cutLast(servers, redirect)
	_, ends := cutLast(statuses, redirect)
	switch {
	case e.status == clientClosed || e.status == noReply:
		e.status = abandoned(servers != none)
	case e.status >= http.StatusBadRequest:
		groups := strings.Split(servers, redirect)
		switch i := culprit(e.status, statuses, len(groups)); {
		case i < 0:
			group, e.upstream = "", none
		case i < len(groups)-1:
			// The line names only the last group's upstream. One with no live server has its name in their place.
			if group, ends = groups[i], ""; strings.Count(statuses, redirect) == len(groups)-1 {
				ends = strings.Split(statuses, redirect)[i]
			}
			if _, e.upstream = cutLast(group, " "); strings.Contains(e.upstream, ":") {
				e.upstream = none
			}
		}
	}
	e.takeEnds(ends)
	for group != "" && !e.backend.IsValid() {
		var attempt string
		group, attempt = cutLast(group, ", ")
		if a, ok := parseAddress(attempt); ok && a.Port() != 0 && !placeholders.Contains(a.Addr()) {
			e.backend = a
		}
	}
}

// takeEnds takes the statuses of the backend's attempts. A request is a good one only if its backend's own status was, whatever an error page or a cache then gave the client.
func (e *entry) takeEnds(statuses string) {
	e.covered = e.covered || endsUnanswered(statuses)
	_, last := cutLast(statuses, ", ")
	isAnswered := e.status >= http.StatusOK && e.status < http.StatusInternalServerError && e.status != clientClosed
	if own, err := strconv.ParseInt(last, 10, 64); err == nil && own/100 == 5 && isAnswered {
		e.status = own
	}
}

// endsUnanswered reports whether the last of some attempts has the status of one that got no reply.
func endsUnanswered(statuses string) bool {
	return strings.HasSuffix(statuses, "502") || strings.HasSuffix(statuses, "504")
}

// placeholders has the address that ingress-nginx tries when its balancer has chosen no server.
var placeholders = netip.MustParsePrefix("0.0.0.0/8")

// culprit returns the group of attempts that made a status of 400 or more. Those after it only made the error page.
// It returns -1 if all succeeded, so that the error was nginx's own.
func culprit(status int64, statuses string, groups int) int {
	ends := strings.Split(statuses, redirect)
	if len(ends) != groups || statuses == "" {
		return 0
	}
	for i := range ends {
		_, ends[i] = cutLast(ends[i], ", ")
	}
	if i := slices.IndexFunc(ends, func(end string) bool { return end != "" && int64(end[0]-'0') == status/100 }); i >= 0 {
		return i
	}
	return slices.IndexFunc(ends, func(end string) bool { return end < "100" || end >= "400" })
}

// takeMark takes the verdict of limit_req or limit_conn, a gRPC status, or the connection.
func (e *entry) takeMark(mark string) {
	switch {
	case strings.HasPrefix(mark, "*"):
		e.connection = mark
	case mark == "REJECTED":
		e.status, e.backend, e.upstream = http.StatusTooManyRequests, netip.AddrPort{}, none
	case isGRPCFault(mark):
		e.status = broken(e.status)
	}
}

// cutList returns the list at the start of some text. Its items are parted by ", " and " : ", so it ends at a space that has neither beside it.
func cutList(text string) (list, rest string) {
	for i := 1; i < len(text); i++ {
		if text[i] == ' ' && text[i-1] != ',' && !strings.HasPrefix(text[i:], redirect) && !strings.HasSuffix(text[:i+1], redirect) {
			return text[:i], text[i+1:]
		}
	}
	return text, ""
}

// ingressNginx reads the default layout of ingress-nginx, whose quoted fields have no quote inside:
//
//	CLIENT - USER [END] "REQUEST" STATUS BYTES "REFERER" "AGENT" BYTES SECONDS [UPSTREAM] [CANARY] BACKENDS BYTES SECONDS STATUSES ID
func (p *Parser) ingressNginx(line string) (entry, error) {
	var quoted [7]string
	rest, ok := line, true
	for i := 0; ok && i < len(quoted)-1; i++ {
		quoted[i], rest, ok = strings.Cut(rest, `"`)
	}
	figures, rest, named := strings.Cut(rest, " [")
	upstream, rest, _ := strings.Cut(rest, "] ")
	if strings.HasPrefix(rest, "[") {
		var canary string
		canary, rest, _ = strings.Cut(rest[1:], "] ")
		upstream = cmp.Or(canary, upstream)
	}
	var lists [4]string
	for i := range lists {
		lists[i], rest = cutList(rest)
	}
	if !ok || !named || lists[3] == "" || strings.Count(figures, " ") != 2 {
		return entry{}, errOther
	}
	var r reader
	client, _, _ := strings.Cut(line, " ")
	_, stamp := cutLast(strings.TrimSuffix(quoted[0], "] "), "[")
	status, _, _ := strings.Cut(strings.TrimPrefix(quoted[2], " "), " ")
	_, took := cutLast(figures, " ")
	e := entry{took: r.seconds(took), client: r.optional(client), status: r.number(status), upstream: upstream}
	servers, statuses := lists[0], lists[3]
	// Its error pages come from upstreams of these names, so the one server of any other line made the status.
	if isPage := upstream == "upstream-default-backend" || strings.HasPrefix(upstream, "custom-default-backend-"); isPage && e.status >= http.StatusInternalServerError {
		if e.upstream = none; !strings.Contains(servers, redirect) {
			servers = none
		}
	} else if !strings.Contains(servers, redirect) {
		e.takeEnds(statuses)
		statuses = ""
	}
	e.takeAttempts(servers, statuses)
	e.end, e.precision = p.wholeSecond(&r, timeLocal, stamp)
	return fromNetwork(e, r.err)
}

// wholeSecond returns the middle of a second, and how far off that may be.
func (p *Parser) wholeSecond(r *reader, layout, text string) (time.Time, time.Duration) {
	if text != p.stamp || text == "" {
		t := r.time(layout, text)
		if r.err != nil {
			return t, 0
		}
		p.stamp, p.stamped = strings.Clone(text), t
	}
	return p.stamped.Add(time.Second / 2), time.Second/2 + time.Millisecond
}

const (
	nginxMsec = iota
	nginxISO
	nginxLocal
	nginxTook
	nginxPeer
	nginxClient
	nginxOwn
	nginxPort
	nginxStatus
	nginxUpstream
	nginxBackends
	nginxStatuses
	nginxConnection
	nginxMarks
	nginxFields = nginxMarks + 4
)

var nginxNames = map[string]int{
	"msec": nginxMsec, "time_iso8601": nginxISO, "time_local": nginxLocal, "request_time": nginxTook,
	"realip_remote_addr": nginxPeer, "remote_addr": nginxClient, "server_addr": nginxOwn, "server_port": nginxPort, "status": nginxStatus,
	"proxy_upstream_name": nginxUpstream, "proxy_host": nginxUpstream, "upstream_addr": nginxBackends, "upstream_status": nginxStatuses, "connection": nginxConnection,
	"limit_req_status": nginxMarks, "limit_conn_status": nginxMarks + 1, "upstream_http_grpc_status": nginxMarks + 2, "upstream_trailer_grpc_status": nginxMarks + 3,
}

// nginxObject reads JSON whose members are named after nginx's variables.
func (p *Parser) nginxObject(line string) (e entry, err error) {
	var f [nginxFields]string
	if err := members(line, nginxNames, f[:]); err != nil {
		return e, err
	}
	for _, need := range []struct{ name, value string }{
		{"status", f[nginxStatus]}, {"upstream_addr", f[nginxBackends]}, {"remote_addr", cmp.Or(f[nginxPeer], f[nginxClient])},
		{"msec", cmp.Or(f[nginxMsec], f[nginxISO], f[nginxLocal])}, {"request_time", f[nginxTook]},
	} {
		if need.value == "" && f[nginxStatus]+f[nginxBackends] == "" {
			return e, errOther
		} else if need.value == "" {
			return e, p.lacks("a member named " + need.name)
		}
	}
	client := f[nginxPeer]
	if client == "" || client == none {
		client = cmp.Or(f[nginxClient], none)
	}
	if client == none {
		return e, p.lacks("a client: its remote_addr is empty, as $proxy_protocol_addr is without that protocol")
	}
	var r reader
	e = entry{
		took: r.seconds(f[nginxTook]), client: r.optional(client), status: r.number(f[nginxStatus]),
		middlebox: r.withPort(r.optional(f[nginxOwn]), f[nginxPort]), upstream: f[nginxUpstream],
	}
	if forwarded, ok := parseAddress(f[nginxClient]); ok {
		e.forwarded = forwarded.Addr()
	}
	if number := f[nginxConnection]; number != "" && strings.Trim(number, "0123456789") == "" { // Some logs give the name to the header.
		e.connection = "*" + number
	}
	e.takeAttempts(f[nginxBackends], f[nginxStatuses])
	for _, mark := range f[nginxMarks:] {
		e.takeMark(mark)
	}
	switch {
	case f[nginxMsec] != "":
		e.end, e.precision = r.unix(f[nginxMsec]), time.Millisecond
	case f[nginxISO] != "":
		e.end, e.precision = p.wholeSecond(&r, time.RFC3339, f[nginxISO])
	default:
		e.end, e.precision = p.wholeSecond(&r, timeLocal, f[nginxLocal])
	}
	return fromNetwork(e, r.err)
}
