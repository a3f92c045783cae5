package accesslog

import (
	"cmp"
	"net/netip"
	"strings"
	"time"
)

const nginxRemedy = `Add these lines to nginx's http block, and follow that file:
log_format leasemap 'leasemap="$msec $request_time $realip_remote_addr $server_addr $server_port $status $proxy_host $upstream_addr"';
access_log /var/log/nginx/leasemap.log leasemap;`

const timeLocal = "02/Jan/2006:15:04:05 -0700"

func (p *Parser) nginxText(line string) (entry, error) {
	var f [8]string
	if marked(line, f[:]) != nil {
		return p.ingressNginx(line)
	}
	var r reader
	e := entry{
		end: r.unix(f[0]), took: r.seconds(f[1]), precision: time.Millisecond, client: r.optional(f[2]),
		middlebox: r.withPort(r.optional(f[3]), f[4]), status: r.number(f[5]), upstream: f[6], backend: lastAttempt(f[7]),
	}
	return fromNetwork(e, r.err)
}

// fromNetwork leaves out a request that came over a Unix socket.
func fromNetwork(e entry, err error) (entry, error) {
	if err == nil && !e.client.IsValid() {
		return e, errUncounted
	}
	return e, err
}

// lastAttempt returns the last of $upstream_addr. That is a name or a dash if no server was tried.
func lastAttempt(list string) netip.AddrPort {
	_, last := cutLast(list, " ")
	if a, ok := parseAddress(last); ok && a.Port() != 0 {
		return a
	}
	return netip.AddrPort{}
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
	// The lists are parted by ", " and " : ", so the first ends at a space that has neither beside it.
	backends := ""
	for word := range strings.SplitSeq(rest, " ") {
		if word != ":" && backends != "" && backends != ":" && !strings.HasSuffix(backends, ",") {
			break
		}
		backends = word
	}
	if !ok || !named || backends == "" || strings.Count(rest, " ") < 3 || strings.Count(figures, " ") != 2 {
		return entry{}, errOther
	}
	var r reader
	client, _, _ := strings.Cut(line, " ")
	_, stamp := cutLast(strings.TrimSuffix(quoted[0], "] "), "[")
	status, _, _ := strings.Cut(strings.TrimPrefix(quoted[2], " "), " ")
	_, took := cutLast(figures, " ")
	e := entry{took: r.seconds(took), client: r.optional(client), status: r.number(status), upstream: upstream, backend: lastAttempt(backends)}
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
	nginxFields
)

var nginxNames = map[string]int{
	"msec": nginxMsec, "time_iso8601": nginxISO, "time_local": nginxLocal, "request_time": nginxTook,
	"realip_remote_addr": nginxPeer, "remote_addr": nginxClient, "server_addr": nginxOwn, "server_port": nginxPort, "status": nginxStatus,
	"proxy_upstream_name": nginxUpstream, "proxy_host": nginxUpstream, "upstream_addr": nginxBackends,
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
	var r reader
	e = entry{
		took: r.seconds(f[nginxTook]), client: r.optional(cmp.Or(f[nginxPeer], f[nginxClient])), status: r.number(f[nginxStatus]),
		middlebox: r.withPort(r.optional(f[nginxOwn]), f[nginxPort]), upstream: f[nginxUpstream], backend: lastAttempt(f[nginxBackends]),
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
