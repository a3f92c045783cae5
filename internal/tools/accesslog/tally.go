package accesslog

import (
	"fmt"
	"slices"
)

// A remark says why a line is no request, or what its request lacks. A reader returns one as its error to leave a line out.
type remark uint8

const (
	noRequest remark = iota
	connection
	unixClient
	inboundTwin
	inboundAlone
	undirected
	onStandardError
	subrequest
	unreadable
	// The lines with these are requests.
	namedServer
	maybeErrorPage
	brokenOff
	noFlags
	hiddenClient
	remarks
)

var remarkTexts = [remarks]string{
	noRequest:       "lines that are no requests, such as diagnostics, left out",
	connection:      "lines of TCP connections and tunnels, left out",
	unixClient:      "requests that came over a Unix socket, and so have no client, left out",
	inboundTwin:     "inbound requests, left out since their caller's sidecar or gateway logs them",
	inboundAlone:    "inbound requests without the mesh's TLS, left out, and counted nowhere if their caller has no sidecar",
	undirected:      "requests that a sidecar refused before any route, left out since they may be inbound",
	onStandardError: "lines like requests on nginx's standard error, left out since a client can write there; send the access log to standard output",
	subrequest:      "subrequests of nginx's own, such as a mirror's, left out",
	hiddenClient:    "requests from the proxy's own machine, as from a relay in front of it, counted with no client",
	unreadable:      "lines that can't be read, left out",
	namedServer:     "requests to a server that is given by name, counted with no backend",
	brokenOff:       "replies that broke off, counted as no errors since the line is the same if the client left, with a warning on answers",
	maybeErrorPage:  "failed requests whose server may only have made the error page, counted with no backend",
	noFlags:         "HTTP/2 requests with no response flags, whose gRPC failures count as good",
}

func (r remark) Error() string { return remarkTexts[r] }

// A Tally counts the lines of a log. Each that is not blank, or a piece of a longer one, is a request or has a remark.
type Tally struct {
	Requests int
	lines    [remarks]int
}

// Unreadable returns the number of lines that may have been requests, and are lost.
func (t *Tally) Unreadable() int { return t.lines[unreadable] }

// OnStandardError reports whether nginx's standard error had lines like requests that lack a field.
func (t *Tally) OnStandardError() bool { return t.lines[onStandardError] > 0 }

// Notes gives each remark with its count.
func (t *Tally) Notes() (notes []string) {
	for r, n := range t.lines {
		if n > 0 {
			notes = append(notes, fmt.Sprintf("%s: %d", remark(r), n))
		}
	}
	return notes
}

// Harmful reports whether some request or error may be in no count. So it may if a log has lines for requests, and none counts.
func (t *Tally) Harmful() bool {
	some := func(r remark) bool { return t.lines[r] > 0 }
	return slices.ContainsFunc([]remark{unixClient, inboundAlone, undirected, onStandardError, unreadable, namedServer, noFlags}, some) ||
		t.Requests == 0 && (some(connection) || some(inboundTwin))
}
