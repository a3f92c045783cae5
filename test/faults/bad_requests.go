package main

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/tools/impair"
)

const (
	quickly      = 3 * time.Second
	slowCutOff   = 5*time.Second + quickly          // The documents allow a sender gaps of 5 s.
	memoryCap    = 1 << 30                          // Five times the 192 MiB of bodies that a node may hold.
	copiesAtOnce = 8                                // Of each bad request.
	bystander    = "2,000 good flows and a bad one" // Its 400 shows that a large body got in.
	hungUp       = 0
)

// A badRequest is bytes that a node must refuse with one of some statuses, in time.
type badRequest struct {
	name     string
	head     string
	body     []byte
	statuses []int
	within   time.Duration
}

func (t *trial) badRequests() []badRequest {
	request := func(line, token, headers string) string {
		return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n", line, token, headers)
	}
	length := func(n int) string { return fmt.Sprintf("Content-Length: %d\r\n", n) }
	post := func(name, path, headers, body string, statuses ...int) badRequest {
		return badRequest{name, request("POST "+path, t.caller.token, headers+length(len(body))), []byte(body), statuses, quickly}
	}
	get := func(path string) badRequest {
		return badRequest{path, request("GET "+path, t.caller.token, ""), nil, []int{400}, quickly}
	}
	flows := func(list string) string { return `{"source":"bad","run":"r","seq":1,"flows":[` + list + `]}` }
	events := func(list string) string { return `{"source":"bad","events":[` + list + `]}` }
	at := `"time":"` + now().Format(time.RFC3339) + `"`
	one := `{` + at + `,"src":"198.19.9.1:1","dst":"198.19.9.2:1"}`
	all := []badRequest{
		post("cut JSON", "/v1/flows", "", flows(one)[:60], 400),
		post("empty body", "/v1/flows", "", "", 400),
		post("no source", "/v1/flows", "", `{"run":"r","seq":1,"flows":[`+one+`]}`, 400),
		post("port 70000", "/v1/flows", "", flows(`{`+at+`,"src":"198.19.9.1:70000","dst":"198.19.9.2:1"}`), 400),
		post("no time", "/v1/flows", "", flows(`{"src":"198.19.9.1:1","dst":"198.19.9.2:1"}`), 400),
		post("year 9999", "/v1/flows", "", flows(`{"time":"9999-01-01T00:00:00Z","src":"198.19.9.1:1","dst":"198.19.9.2:1"}`), 400, 422),
		post(bystander, "/v1/flows", "", flows(strings.Repeat(one+",", 2000)+"{}"), 400, 429),
		post("misspelt list", "/v1/flows", "", `{"source":"bad","run":"r","seq":1,"flow":[`+one+`]}`, 400),
		post("deep nesting", "/v1/flows", "", `{"x":`+strings.Repeat("[", 1<<20), 400, 429),
		post("junk as binary", "/v1/flows", "Content-Type: application/vnd.leasemap.flows\r\n", "\x01"+strings.Repeat("\xff", 999), 400, 413),
		post("junk as gzip", "/v1/flows", "Content-Encoding: gzip\r\n", "junk", 400),
		post("100,001 flows", "/v1/flows", "", flows(strings.Repeat(one+",", 100_000)+one), 413, 429),
		post("5 million empty flows", "/v1/flows", "", flows(strings.Repeat("{},", 5e6)+"{}"), 400, 413, 429),
		post("5 million empty events", "/v1/leases", "", events(strings.Repeat("{},", 5e6)+"{}"), 400, 413, 429),
		post("256 MiB, gzipped", "/v1/flows", "Content-Encoding: gzip\r\n", gzippedSpaces(256), 413, 429),
		post("unknown kind", "/v1/leases", "", events(`{"kind":"steal",`+at+`}`), 400),
		post("reserved name", "/v1/leases", "", events(`{"kind":"acquire",`+at+`,"address":"198.19.9.1","workload":"w","service":"(unattributed)"}`), 400),
		get("/v1/edges?from=yesterday"), get("/v1/edges?limit=-1"), get("/v1/hops?calee=x"), get("/v1/whois?address=x"),
		{"a terabyte announced", request("POST /v1/flows", t.caller.token, length(1<<40)), nil, []int{413}, quickly},
		{"huge headers", request("GET /v1/edges", t.caller.token, "X: "+strings.Repeat("x", 1<<20)+"\r\n"), nil, []int{431, hungUp}, quickly},
		{"headers that never end", "POST /v1/flows HTTP/1.1\r\nHost: local", nil, []int{hungUp, 400, 408}, slowCutOff},
		{"flows that never come", request("POST /v1/flows", t.caller.token, length(30<<20)), []byte("{"), []int{429}, slowCutOff},
		{"leases that never come", request("POST /v1/leases", t.caller.token, length(30<<20)), []byte("{"), []int{429}, slowCutOff},
	}
	if !t.isolate {
		return append(all, post("another site's page", "/v1/flows", "Origin: https://example.com\r\n", flows(one), 403))
	}
	token := func(kind string) string {
		text, err := os.ReadFile(filepath.Join(t.dir, "credentials", kind+".token"))
		must(err)
		return strings.TrimSpace(string(text))
	}
	for line, kind := range map[string]string{
		"POST /v1/flows": "leases", "POST /v1/leases": "flows", "GET /v1/edges": "flows", "GET /v1/status": "leases",
		"POST /v1/nodes": "read", "POST /v1/sources": "flows", "GET /debug/pprof/": "read", "GET /v1/flows/stream": "read",
	} {
		all = append(all,
			badRequest{line + " with the " + kind + " token", request(line, token(kind), length(0)), nil, []int{403}, quickly},
			badRequest{line + " with no token", request(line, "", length(0)), nil, []int{401}, quickly},
			badRequest{line + " with a wrong token", request(line, "wrong", length(30<<20)), nil, []int{401}, quickly})
	}
	return all
}

func gzippedSpaces(mebibytes int) string {
	var out bytes.Buffer
	zip := gzip.NewWriter(&out)
	for range mebibytes {
		_, err := zip.Write(bytes.Repeat([]byte(" "), 1<<20))
		must(err)
	}
	must(zip.Close())
	return out.String()
}

// badRequests sends a node all of them at once, while the workload goes on. It then sends only the
// stalled ones, which must leave room for a large batch.
func badRequests(t *trial, n *node) {
	requests := t.badRequests()
	calm := entry{Sent: now(), Calm: true}
	t.pester(n, requests)
	var stalled []badRequest
	for _, r := range requests {
		if r.name == bystander {
			r.statuses = []int{400}
		}
		if r.name == bystander || r.within == slowCutOff {
			stalled = append(stalled, r)
		}
	}
	t.pester(n, stalled)
	calm.Done = now()
	t.log.add(calm)
	peak, err := strconv.Atoi(shell("awk '/VmHWM/ {print $2}' /proc/%d/status", n.process.Pid))
	must(err)
	if t.log.fault("  %d kinds; %s peaked at %d MiB", len(requests), n.name, peak>>10); peak<<10 > memoryCap {
		t.log.broken("bad-requests", "%s used %d MiB", n.name, peak>>10)
	}
}

// pester sends all the requests at once, again and again.
func (t *trial) pester(n *node, requests []badRequest) {
	end := time.Now().Add(t.longest)
	var senders sync.WaitGroup
	for _, r := range requests {
		var once sync.Once
		for range copiesAtOnce {
			senders.Go(func() {
				for ; time.Now().Before(end); time.Sleep(time.Second) {
					if status, took := t.sendRaw(n, r); !slices.Contains(r.statuses, status) || took > r.within {
						once.Do(func() {
							t.log.broken("bad-requests", "%s: %d after %v, not %v within %v", r.name, status, took, r.statuses, r.within)
						})
					}
				}
			})
		}
	}
	senders.Wait()
}

func (t *trial) sendRaw(n *node, r badRequest) (status int, took time.Duration) {
	began := time.Now()
	conn, err := net.DialTimeout("tcp", n.address, quickly)
	if err != nil {
		return neverSent, time.Since(began)
	}
	defer conn.Close()
	if t.tls != nil {
		conn = tls.Client(conn, &tls.Config{RootCAs: t.tls.RootCAs, ServerName: impair.Address(n.index)})
	}
	must(conn.SetDeadline(began.Add(2 * r.within)))
	go func() { // The refusal may come before the request is all sent.
		_, _ = io.Copy(conn, io.MultiReader(strings.NewReader(r.head), bytes.NewReader(r.body)))
	}()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return hungUp, time.Since(began)
	}
	defer response.Body.Close()
	return response.StatusCode, time.Since(began)
}
