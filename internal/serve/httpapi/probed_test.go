package httpapi

import (
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestBadQueriesAboutForwardsNameTheirCause(t *testing.T) {
	f := newFixture(t, nil)
	for body, cause := range map[string]string{
		``:                                      "empty",
		`[]`:                                    "not an object",
		`{"ports":[80`:                          "cut short",
		`{"ports":[80]} {}`:                     "malformed JSON",
		`{"ports":80}`:                          "ports",
		`{"ports":[80,65536]}`:                  "ports[1]",
		`{"ports":[-1]}`:                        "ports[0]",
		`{"sockets":["10.0.0.1"]}`:              "sockets[0]",
		`{"sockets":["db.example:80"]}`:         "sockets[0]",
		`{"sockets":["10.0.0.1:80",""]}`:        "sockets[1]",
		`{"sockets":[null]}`:                    "sockets[0]",
		`{"sockets":["[fe80::1%eth0]:80"]}`:     "zone",
		`{"since":"yesterday"}`:                 "since",
		`{"network":"east"}`:                    "needs local",
		`{"local":["10.0.0.0/8"]}`:              "needs a network",
		`{"network":"east","local":["10.0/8"]}`: "local[0]",
	} {
		f.want(400, cause, "POST /v1/forwards", body)
	}
	lists := func(ports, sockets int) string {
		return `{"ports":[` + strings.Repeat(`80,`, ports-1) + `80],"sockets":[` + strings.Repeat(`"[::1]:80",`, sockets-1) + `"[::1]:80"]}`
	}
	f.want(200, "published_digest", "POST /v1/forwards", lists(api.MaxForwardsAsked, api.MaxForwardsAsked))
	f.want(413, "too_large", "POST /v1/forwards", lists(api.MaxForwardsAsked+1, 1))
	f.want(413, "too_large", "POST /v1/forwards", lists(1, api.MaxForwardsAsked+1))
}
