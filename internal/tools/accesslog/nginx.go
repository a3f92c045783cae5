package accesslog

import (
	"cmp"
	"errors"
	"net/http"
	"net/netip"
	"strings"
	"time"
)

const nginxRemedy = `Add these lines to nginx's http block, and follow that file. A server or location with an access_log of its own needs the second too:
log_format leasemap 'leasemap="$msec $request_time $realip_remote_addr $server_addr $server_port $status $proxy_host $upstream_addr | $upstream_status | $limit_req_status $limit_conn_status $upstream_http_grpc_status $upstream_trailer_grpc_status *$connection ~$request_method/$request_completion/$body_bytes_sent/$upstream_http_content_length/$upstream_response_length"';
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
	marks, lengths, _ := strings.Cut(marks, " ~")
	e.takeLengths(lengths)
	for mark := range strings.SplitSeq(marks, " ") {
		e.takeMark(mark)
	}
	return fromNetwork(e, r.err)
}

// takeLengths compares what a backend sent with the length that it had stated. nginx does not read all of it for a client that has left, or after X-Accel-Redirect.
func (e *entry) takeLengths(text string) {
	var f [5]string
	for i := range f {
		f[i], text, _ = strings.Cut(text, "/")
	}
	_, f[4] = cutLast(f[4], " ")
	hasBody := f[0] != http.MethodHead && (e.status == http.StatusOK || e.status == http.StatusPartialContent) && e.status == e.attempts.status()
	if !hasBody || f[1] != "OK" || !isDigits(f[3]) {
		return
	}
	var r reader
	sent, stated, received := r.number(f[2]), r.number(f[3]), r.number(f[4])
	if e.whole = r.err == nil && received >= stated; r.err == nil && !e.whole && (received > 0 || sent == 0 && !e.unnamed) {
		e.status = noReply
	}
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

// isSubrequest reports whether nginx made a request itself, which log_subrequest logs. No client's that is passed on is empty.
func isSubrequest(length, servers string, status int64) bool {
	return length == "0" && (servers != none || isGateways(status))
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
	length, took, _ := strings.Cut(figures[1:], " ")
	e := entry{took: r.seconds(took), client: r.optional(client), status: r.number(status), upstream: upstream}
	servers, statuses := lists[0], lists[3]
	if isSubrequest(length, servers, e.status) {
		return entry{}, subrequest
	}
	// Its error pages come from upstreams of these names, so the one server of any other line made the status.
	if isPage := upstream == "upstream-default-backend" || strings.HasPrefix(upstream, "custom-default-backend-"); isPage && e.status >= http.StatusInternalServerError {
		if e.upstream = none; !strings.Contains(servers, redirect) {
			servers = none
		}
	} else if e.status >= http.StatusBadRequest && !strings.Contains(servers, redirect) && statuses != none && !groupsOf(nil, servers, statuses)[0].failed() {
		statuses = ""
	}
	e.takeAttempts(servers, statuses)
	e.long = hashOfLong(quoted[1])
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
	nginxLength
	nginxMarks
	nginxFields = nginxMarks + 4
)

var nginxNames = map[string]int{
	"msec": nginxMsec, "time_iso8601": nginxISO, "time_local": nginxLocal, "request_time": nginxTook,
	"realip_remote_addr": nginxPeer, "remote_addr": nginxClient, "server_addr": nginxOwn, "server_port": nginxPort, "status": nginxStatus,
	"proxy_upstream_name": nginxUpstream, "proxy_host": nginxUpstream, "upstream_addr": nginxBackends, "upstream_status": nginxStatuses, "connection": nginxConnection,
	"request_length": nginxLength, "limit_req_status": nginxMarks, "limit_conn_status": nginxMarks + 1, "upstream_http_grpc_status": nginxMarks + 2, "upstream_trailer_grpc_status": nginxMarks + 3,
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
	if isSubrequest(f[nginxLength], f[nginxBackends], e.status) {
		return e, subrequest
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
