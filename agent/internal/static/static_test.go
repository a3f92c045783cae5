package static

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/leasemap/leasemap/api"
)

const example = `# Machines
10.0.0.6,2001:db8::6 checkout # two addresses

::ffff:10.0.0.9 edge gateway 443=checkout:8080 80=web
api.example.com payments
0.0.0.0/0 internet
10.0.0.0/8 (unattributed)
`

func describe(f *file) string {
	text := fmt.Sprint(f.routes)
	for _, h := range f.holders {
		text += fmt.Sprint("; ", h.Workload, h.Owner, h.Addresses)
	}
	return text
}

func TestFileAsPeopleAndProgramsSaveIt(t *testing.T) {
	const want = "map[{edge 80}:{web 0} {edge 443}:{checkout 8080}]; checkout@10.0.0.6{checkout service} [{10.0.0.6/32 2 0} {2001:db8::6/128 2 0}]; " +
		"edge@10.0.0.9{edge gateway} [{10.0.0.9/32 2 0}]; payments@api.example.com{payments service} []; " +
		"internet@0.0.0.0/0{internet service} [{0.0.0.0/0 2 0}]; nobody@10.0.0.0/8{(unattributed) service} [{10.0.0.0/8 2 0}]"
	utf16 := func(order unicode.Endianness) string {
		text, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(example)
		return text
	}
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(example) }
	for name, text := range map[string]string{
		"plain":                  example,
		"Notepad":                "\ufeff" + with("\n", "\r\n"),
		"PowerShell":             utf16(unicode.LittleEndian),
		"UTF-16, big end first":  utf16(unicode.BigEndian),
		"carriage returns":       with("\n", "\r"),
		"tabs":                   with(" ", "\t"),
		"pasted from a page":     with(" ", "\u00a0"),
		"commas in lists":        with(",", ", ", "8080 ", "8080, ", "=web", "=web,"),
		"spreadsheet":            with("10.0.0.6,2001:db8::6", `"10.0.0.6,2001:db8::6"`, " ", ",", "\n", ",,\n"),
		"spreadsheet, in Europe": with(" ", ";", "\n", ";;\n"),
		"named separator":        "sep=;\r\n" + with(" ", ";"),
		"capitals":               with(" gateway", "\tGateway", "api.example.com", "API.Example.com", "db8", "DB8"),
		"Latin-1 in a comment":   with("Machines", "Ger\xe4te"),
	} {
		f, err := parse([]byte(text))
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := describe(f); got != want {
			t.Errorf("%s:\ngot  %s\nwant %s", name, got, want)
		}
	}
}

func TestMistakeIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"":                              "no machine",
		"10.0.0.1":                      "line 1: a line needs an address and a service",
		"10.0.0.1 10.0.0.2":             "line 1: a line needs an address and a service",
		"db 10.0.0.1":                   `line 1: "db" is not an IP address`,
		"Address,Service\n10.0.0.1,db":  "a title or heading needs a #",
		"10.0.0.256 db":                 `"10.0.0.256" is not an IP address`,
		"10.0.0.1,10.0.0.256 db":        `"10.0.0.256" is not an IP address`,
		"10.0.0.1:5432 db":              `"10.0.0.1:5432" is not an IP address`,
		"10.0.0.1,10.0.0.2:5432 db":     `"10.0.0.2:5432" is not an IP address`,
		"10.0.0.5/24 db":                "write 10.0.0.0/24 for the range",
		"10.0.0.1 a\n10.0.0.1/32 b":     "line 2: 10.0.0.1/32 is already on line 1",
		"a.example a\nA.example b":      "line 2: a.example is already on line 1",
		"a.example,b.example a":         "one host name",
		"10.0.0.1 my db":                `role "db" is not`,
		"10.0.0.1,payment service":      `"payment service" has a space`,
		`10.0.0.1 "api gateway"`:        `"api gateway" has a space`,
		"10.0.0.1\tAPI Gateway":         `"API Gateway" has a space`,
		"10.0.0.1;;gateway":             `the cell before "gateway" is empty`,
		`{"kind": "PodList"}`:           "it is JSON",
		"10.0.0.1 (db)":                 `service "(db)"`,
		"10.0.0.1 (unattributed)":       `service "(unattributed)"`,
		"a.example (unattributed)":      `service "(unattributed)"`,
		"10.0.0.1 a\n10.0.0.2 a proxy":  "has the role proxy here",
		"10.0.0.1 a service 80=b":       "only a proxy, a gateway or a front",
		"10.0.0.1 a proxy 80=b:http":    `route "80=b:http" is not`,
		"10.0.0.1 a proxy 80=b|81=c":    `route "80=b|81=c" is not`,
		"10.0.0.1 a gateway 80=b 80=c":  "already has another route",
		"10.0.0.1 a gateway 70000=b:80": "is not PORT=BACKEND",
		"1\x000\x00.\x000\x00":          "UTF-16 with no byte order mark",
		"10.0.0.1 b\xfcro":              "not UTF-8",
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

// A claim that the cluster refuses would stop the source for good.
func FuzzAcceptedFileMakesValidEvents(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parse([]byte(text))
		if err != nil {
			return
		}
		request := api.LeaseRequest{Source: "static", Epoch: 1}
		for _, h := range parsed.holders {
			for _, a := range h.Addresses {
				request.Claims = append(request.Claims, api.Claim{Address: a.Range, Workload: h.Workload, Name: h.Name, Service: h.Service, Role: h.Role})
			}
		}
		for from, to := range parsed.routes {
			request.Claims = append(request.Claims, api.Claim{Service: from.Service, Port: from.Port, Backend: to.Service})
		}
		if err := request.Check(); err != nil {
			t.Fatal(err)
		}
	})
}
