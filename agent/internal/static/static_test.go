package static

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

const example = "\ufeff# Machines\r\n10.0.0.6,2001:db8::6\tcheckout # two addresses\r\n\r\n::ffff:10.0.0.9 edge gateway 443=checkout:8080 80=web\r\n"

func TestFileAsAnEditorSavesIt(t *testing.T) {
	s, err := parse(example)
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(s.Routes)
	for _, h := range s.Holders {
		got += fmt.Sprint("; ", h.Workload, h.Owner, h.Addresses)
	}
	const want = "map[{edge 80}:{web 0} {edge 443}:{checkout 8080}]; checkout@10.0.0.6{checkout service} [10.0.0.6 2001:db8::6]; edge@10.0.0.9{edge gateway} [10.0.0.9]"
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestMistakeIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"":                              "no machine",
		"10.0.0.1":                      "line 1: a line needs an address and a service",
		"db 10.0.0.1":                   `line 1: "db" is not an IP address`,
		"10.0.0.0/24 db":                `"10.0.0.0/24" is not an IP address`,
		"10.0.0.1 a\n10.0.0.1 b":        "line 2: 10.0.0.1 is already on line 1",
		"10.0.0.1 my db":                `role "db" is not`,
		"10.0.0.1 (db)":                 `service "(db)"`,
		"10.0.0.1 a\n10.0.0.2 a proxy":  "has the role proxy here",
		"10.0.0.1 a service 80=b":       "only a proxy or a gateway",
		"10.0.0.1 a proxy 80=b:http":    `route "80=b:http" is not`,
		"10.0.0.1 a gateway 80=b 80=c":  "already has another route",
		"10.0.0.1 a gateway 70000=b:80": "is not PORT=BACKEND",
	} {
		if _, err := parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

// An event that the cluster refuses would stop the source for good.
func FuzzAcceptedFileMakesValidEvents(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) {
		s, _ := parse(text)
		now, request := time.Unix(1, 0), api.LeaseRequest{Source: "static"}
		for _, h := range s.Holders {
			for _, a := range h.Addresses {
				request.Events = append(request.Events, api.Event{Kind: api.Acquire, Time: now, Address: a, Workload: h.Workload, Service: h.Service, Role: h.Role})
			}
		}
		for from, to := range s.Routes {
			request.Events = append(request.Events, api.Event{Kind: api.Route, Time: now, Service: from.Service, Port: from.Port, Backend: to.Service})
		}
		if err := request.Check(); err != nil {
			t.Fatal(err)
		}
	})
}
