package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/wire"
)

// serveCheckout answers as the end of its path says.
func serveCheckout(w http.ResponseWriter, r *http.Request) {
	raw := func(reply string) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, reply)
			_, _ = conn.Read(make([]byte, 1)) // It ends when the proxy closes.
			_ = conn.Close()
		}
	}
	switch r.URL.Path[strings.LastIndexByte(r.URL.Path, '/'):] {
	case "/broken":
		http.Error(w, "out of stock", http.StatusInternalServerError)
	case "/accel":
		w.Header().Set("X-Accel-Redirect", "/page")
	case "/socket":
		raw("HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n")
	case "/dies", "/leaves":
		_, _ = io.WriteString(w, "half")
		if _ = http.NewResponseController(w).Flush(); strings.HasSuffix(r.URL.Path, "/leaves") {
			<-r.Context().Done()
		}
		panic(http.ErrAbortHandler)
	case "/short", "/parts":
		w.Header().Set("Content-Length", "9")
		_, _ = io.WriteString(w, "half")
		if _ = http.NewResponseController(w).Flush(); strings.HasSuffix(r.URL.Path, "/parts") {
			<-r.Context().Done()
		}
	case "/stall":
		raw("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nhalf")
	}
}

// The rules of each proxy are held to the lines that the real one writes.
func TestRealProxiesLinesHaveTheRightOutcomeAndBackend(t *testing.T) {
	t.Parallel()
	const good, failed, turnedAway, own, noServer = "checkout", "checkout failed", "ingress", "ingress failed", "ingress failed for an upstream"
	for i, c := range []struct {
		format accesslog.Format
		// In rules, PAGES, DEAD and CHECKOUT stand for addresses. LOG is the access log, which in a container has the errors too.
		rules string
		calls [][2]string
	}{
		{"nginx", `location /paged { proxy_pass http://CHECKOUT; proxy_intercept_errors on; error_page 500 /page; }
			location /page { proxy_pass http://PAGES; } location /limited { limit_req zone=one; proxy_pass http://CHECKOUT; error_page 503 /page; }
			location /sorry { proxy_pass http://DEAD; error_page 502 = /page; } location /unbound { proxy_bind 192.0.2.1; proxy_pass http://CHECKOUT; }
			location /unbuffered { proxy_pass http://CHECKOUT; proxy_buffering off; } proxy_http_version 1.1; error_log LOG error;`,
			[][2]string{{"/paged/", good}, {"/paged/broken", failed}, {"/limited", good}, {"/limited", turnedAway}, {"/dead", "dead failed"},
				{"/checkout/dies", failed}, {"/unbuffered/dies", failed}, {"/unbuffered/leaves", good}, {"/checkout/", good},
				{"/checkout/accel", "pages after checkout"}, {"/sorry", "dead failed"}, {"/unbound", own}}},
		{"nginx", `location /unbuffered { proxy_pass http://CHECKOUT; proxy_buffering off; }`,
			[][2]string{{"/checkout/short", failed}, {"/unbuffered/short", failed}, {"/unbuffered/parts", good}, {"/checkout/", good}}},
		{"haproxy", "timeout tarpit 1ms\nhttp-request tarpit if { path /tarpit }\nhttp-request deny deny_status 503 if { path /limited }\n" +
			"http-request silent-drop if { path /dropped }\nhttp-request return status 503 if { path /closed }\nuse_backend empty if { path /empty }\n" +
			"use_backend impatient if { path /stall }\nbackend empty\nbackend impatient\ntimeout server 1s\nserver a CHECKOUT",
			[][2]string{{"/checkout/socket", good}, {"/stall", failed}, {"/tarpit", turnedAway}, {"/limited", turnedAway}, {"/checkout/broken", failed},
				{"/dropped", turnedAway}, {"/closed", noServer}, {"/empty", noServer}}},
		{"traefik", "    paged: {rule: 'PathPrefix(`/paged`)', service: checkout, middlewares: [pages]}\n    other: {rule: 'PathPrefix(`/other`)', service: dead}\n" +
			"    guarded: {rule: 'PathPrefix(`/guarded`)', service: checkout, middlewares: [auth]}\n" +
			"  middlewares:\n    auth: {forwardAuth: {address: 'http://DEAD'}}\n    pages: {errors: {status: ['500'], service: pages, query: /broken}}\n",
			[][2]string{{"/checkout/socket", good}, {"/paged/", good}, {"/paged/broken", noServer}, {"/guarded", own}, {"/checkout/broken", failed}, {"/other", "dead failed"},
				{"/checkout/dies", good + " interrupted"}, {"/checkout/leaves", good + " interrupted"}}},
	} {
		t.Run(string(c.format), func(t *testing.T) {
			t.Parallel()
			g := newIngress(t, c.format, i+7)
			g.rules = strings.NewReplacer("PAGES", g.pages, "DEAD", g.dead, "CHECKOUT", g.checkout, "LOG", g.log).Replace(c.rules)
			g.start(t, true)
			client := netip.AddrFrom4([4]byte{127, byte(i + 7), 0, 11})
			var want []string
			for _, call := range c.calls {
				g.call(t, client, call[0])
				want = append(want, call[1])
				rig.Eventually(t, func() error {
					got, text := g.outcomes(t, client)
					return rig.Unless(fmt.Sprint(got) == fmt.Sprint(want), "got %q, want %q, from\n%s", got, want, text)
				})
			}
		})
	}
}

// nginx's error log has the path of a missing file as it is, line feeds and all.
func TestAClientCannotWriteInTheLogOfThePrintedConfiguration(t *testing.T) {
	t.Parallel()
	g := newIngress(t, "nginx", 11)
	g.start(t, true)
	client := netip.AddrFrom4([4]byte{127, 11, 0, 11})
	g.call(t, client, "/"+url.PathEscape(fmt.Sprintf("\nleasemap=\"1799496001.100 0 %s 127.11.0.2 80 500 pool %s | 500 | - - - -\"\n", client, g.checkout)))
	rig.Eventually(t, func() error {
		got, text := g.outcomes(t, client)
		return rig.Unless(fmt.Sprint(got) == "[ingress]", "got %q from\n%s", got, text)
	})
}

// call makes one request, and reads all of its reply. It closes a WebSocket at once.
func (g ingress) call(t *testing.T, from netip.Addr, path string) {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))}
	conn, err := dialer.DialContext(t.Context(), "tcp", g.listen)
	rig.Check(t, err)
	defer conn.Close()
	rig.Check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	upgrade := map[bool]string{true: "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"}[strings.HasSuffix(path, "/socket")]
	_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: shop\r\n%s\r\n", path, upgrade)
	rig.Check(t, err)
	if path == "/dropped" {
		return
	}
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if strings.HasSuffix(path, "/leaves") || strings.HasSuffix(path, "/parts") || (strings.HasSuffix(path, "/dies") || strings.HasSuffix(path, "/short")) && err != nil { // A buffered status may never be sent.
		return
	}
	rig.Check(t, err)
	defer reply.Body.Close()
	if upgrade != "" && reply.StatusCode != http.StatusSwitchingProtocols {
		t.Fatalf("a WebSocket got %s", reply.Status)
	}
	_, _ = io.Copy(io.Discard, reply.Body) // Some replies break off.
}

// outcomes returns where each of a client's logged requests ended, and the log.
func (g ingress) outcomes(t *testing.T, client netip.Addr) (all []string, _ []byte) {
	text, err := os.ReadFile(g.log)
	rig.Check(t, err)
	p := accesslog.Parser{Format: g.format, Middlebox: netip.MustParseAddrPort(g.listen).Addr()}
	for line := range strings.Lines(string(text)) {
		if r, ok, _ := p.Parse(line); ok && r.Src.Netip() == client {
			names := map[string]string{g.checkout: "checkout", g.dead: "dead", g.pages: "pages", netip.AddrPort{}.String(): "ingress"}
			at, failed := names[r.API().Backend.String()], wire.IsError(r.Status)
			for _, before := range p.Earlier {
				at += " after " + names[before.API().Backend.String()]
			}
			named := failed && r.Backend == wire.Addr{} && r.Upstream != 0
			all = append(all, at+map[bool]string{true: " failed"}[failed]+map[bool]string{true: " for an upstream"}[named]+map[bool]string{true: " interrupted"}[r.Interrupted])
		}
	}
	return all, text
}
