package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/stale"
)

const (
	// hedgeDelay is how long a request waits for one node before it also asks the
	// next. A slow answer is still taken, so a large query needs no timeout.
	hedgeDelay = time.Second
	// A question goes to at most busyNodes that are there but have too much to do. Asking all
	// would multiply an overload by their number, and so keep it going.
	busyNodes = 2
	// requestTimeout bounds a request to one node, for callers without a deadline.
	requestTimeout = 2 * time.Minute
	// maxRefusalBytes bounds how much of a refusal's body is read.
	maxRefusalBytes = 64 << 10

	jsonContentType = "application/json"
	routingPath     = "/v1/routing"
)

// A request is an HTTP request that can be sent to any node.
type request struct {
	method, target string
	contentType    string
	body           []byte
}

// A throttled error is a 429 with the wait that its node asked for.
type throttled struct {
	error
	wait time.Duration
}

func (t throttled) Unwrap() error { return t.error }

// A Decoder takes the JSON of an answer as it came, unchecked. That spares a large one two passes.
type Decoder func(answer []byte) error

// Get decodes the JSON answer to a GET of path into answer, which may be a
// [*json.RawMessage] or a [Decoder]. It turns to the next node when one fails or is slow.
func (c *Client) Get(ctx context.Context, path string, query url.Values, answer any) error {
	if len(query) > 0 {
		path += "?" + query.Encode()
	}
	return c.askAny(ctx, request{method: http.MethodGet, target: path}, answer)
}

// Post is like [Client.Get] for a POST of body as JSON. The request must be safe
// to repeat. A nil answer is not decoded.
func (c *Client) Post(ctx context.Context, path string, body, answer any) error {
	r, err := jsonRequest(path, body)
	if err != nil {
		return err
	}
	return c.askAny(ctx, r, answer)
}

func jsonRequest(path string, body any) (request, error) {
	data, err := json.Marshal(body)
	return request{http.MethodPost, path, jsonContentType, data}, err
}

// askAny returns the first answer or firm refusal of any node. A node that is starting,
// stopping or slow gives stale answers, so one of those first gets a second opinion, and the fuller is taken.
func (c *Client) askAny(ctx context.Context, r request, answer any) error {
	return c.askInTurn(ctx, c.router.inOrder(), r, answer)
}

func (c *Client) askInTurn(ctx context.Context, nodes []string, r request, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type reply struct {
		node string
		body []byte
		err  error
	}
	replies := make(chan reply, len(nodes))
	var failures []error
	stale := opinions{shared: &c.staleness}
	var refused refusals
	busy := map[string]bool{}
	noteBusy := func(node string, is bool, asked int) {
		if is && r.method == http.MethodGet {
			if busy[node] = true; len(busy) >= busyNodes {
				nodes = nodes[:asked]
			}
		}
	}
	for asked := 0; len(failures) < len(nodes); {
		var hedge <-chan time.Time
		if stale.best.body != nil {
			hedge = time.After(hedgeDelay)
		}
		if asked < len(nodes) {
			node := nodes[asked]
			asked++
			hedge = time.After(hedgeDelay)
			go func() {
				body, err := c.ask(ctx, c.http, node, r)
				replies <- reply{node, body, err}
			}()
		}
		select {
		case <-hedge:
			if c.router.failed(nodes[asked-1]); stale.best.body != nil {
				return decodeAnswer(stale.best.body, answer)
			}
			noteBusy(nodes[asked-1], c.router.isAlive(nodes[asked-1]), asked)
		case got := <-replies:
			switch {
			case got.err == nil && isStale(got.body):
				if stale.add(got.body) {
					return decodeAnswer(stale.best.body, answer)
				}
			case got.err == nil:
				return decodeAnswer(got.body, answer)
			case stale.best.body == nil && (ctx.Err() != nil || !untrusted(got.err) && (refused.firm(got.err) || len(nodes) == 1 && !retryable(got.err))):
				return got.err
			}
			noteBusy(got.node, overloaded(got.err), asked)
			failures = append(failures, got.err)
		}
	}
	if stale.best.body != nil {
		return decodeAnswer(stale.best.body, answer)
	}
	return fmt.Errorf("no node could answer: %w", errors.Join(failures...))
}

// isStale decodes only an answer that may be stale.
func isStale(body []byte) bool {
	var answer struct {
		Stale bool `json:"stale"`
	}
	return bytes.Contains(body, []byte(`"stale":true`)) && decodeLabels(body, &answer) == nil && answer.Stale
}

func decodeAnswer(body []byte, answer any) error {
	if answer == nil {
		return nil
	}
	decode, own := answer.(Decoder)
	if !own {
		decode = func(body []byte) error { return json.Unmarshal(body, answer) }
	}
	if err := decode(body); err != nil {
		return fmt.Errorf("the answer is not leasemap's: %w", err)
	}
	return nil
}

// ask returns the body of one node's answer, and keeps the router informed.
func (c *Client) ask(ctx context.Context, via *http.Client, node string, r request) ([]byte, error) {
	sent := time.Now()
	body, header, err := c.roundTrip(ctx, via, node, r)
	if c.router.note(ctx, node, err); err == nil {
		c.router.renew()
	}
	if why := whyStale(body, header, sent, time.Now()); why != "" {
		body = slices.Concat(stale.Mark(body, api.Warning{Code: api.WarnStale, Message: why}.Advised()))
	}
	return body, err
}

// whyStale says why an answer that left its node fresh can't be taken as such, or returns "". Nodes whose
// clocks are all behind can't tell, so an answer is fresh only if it is by the reader's clock too.
func whyStale(body []byte, header http.Header, sent, now time.Time) string {
	fresh, err := strconv.ParseInt(header.Get(api.FreshHeader), 10, 64)
	if err != nil && !stale.Ages(body) {
		return ""
	} else if err != nil { // A proxy has dropped the header.
		fresh = stale.After.Milliseconds()
	}
	if now.Sub(sent).Milliseconds() > fresh {
		return "This answer was slow to arrive, so flows from over 5 s ago may be missing."
	}
	if asOf, says := stale.AsOf(body); says && now.Sub(asOf) > stale.After {
		return fmt.Sprintf("By this machine's clock, flows from the last %v may be missing. Either it is fast, or the cluster's is behind.",
			now.Sub(asOf).Round(time.Second))
	}
	return ""
}

func (c *Client) roundTrip(ctx context.Context, via *http.Client, node string, r request) ([]byte, http.Header, error) {
	// A node of 0.4.0 or earlier would take what is meant for another cluster, so it is first asked for nothing.
	if r.method == http.MethodPost && c.router.clusterFor(node) != "" {
		if _, _, err := c.roundTrip(ctx, via, node, request{method: http.MethodGet, target: "/readyz"}); c.router.clusterFor(node) != "" {
			return nil, nil, unsent{cmp.Or(err, errors.New("the cluster has changed"))}
		}
	}
	req, err := c.newRequest(ctx, node, r)
	if err != nil {
		return nil, nil, err
	}
	resp, err := via.Do(req)
	if err != nil {
		if wrapped, ok := errors.AsType[*url.Error](err); ok {
			err = wrapped.Err
		}
		return nil, nil, fmt.Errorf("%s: %w", node, err)
	}
	defer resp.Body.Close()
	if err := c.router.heard(node, req, resp); err != nil {
		return nil, nil, err
	}
	if resp.StatusCode >= http.StatusMultipleChoices {
		return nil, resp.Header, readRefusal(node, resp)
	}
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", node, err)
	}
	return body, resp.Header, nil
}

func (c *Client) newRequest(ctx context.Context, node string, r request) (*http.Request, error) {
	scheme, now := "http://", c.keyring.now.Load()
	if now.tls != nil {
		scheme = "https://"
	}
	req, err := http.NewRequestWithContext(ctx, r.method, scheme+node+r.target, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if r.contentType != "" {
		req.Header.Set("Content-Type", r.contentType)
	}
	if id := c.router.meantFor(node, r); id != "" {
		req.Header.Set(api.ClusterHeader, id)
	}
	if now.token != "" {
		req.Header.Set("Authorization", "Bearer "+now.token)
	}
	return req, nil
}

// readRefusal returns the error that an unsuccessful response stands for. Only
// leasemap's own refusals say that nothing was saved; a proxy's page does not.
func readRefusal(node string, resp *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(resp.Body, maxRefusalBytes))
	var refusal api.ErrorResponse
	if json.Unmarshal(body, &refusal) != nil || refusal.Error == nil || refusal.Error.Code == "" {
		return fmt.Errorf("%s answered %s: %.200q", node, resp.Status, strings.TrimSpace(string(body)))
	}
	if seconds, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16); err == nil {
		return throttled{refusal.Error, time.Duration(seconds) * time.Second}
	}
	return refusal.Error
}

// retryable reports whether the same request could succeed later or elsewhere.
func retryable(err error) bool {
	if untrusted(err) { // Certificates expire one by one, but a wrong CA file is wrong for all.
		invalid, is := errors.AsType[x509.CertificateInvalidError](err)
		return is && invalid.Reason == x509.Expired
	}
	code := api.CodeOf(err)
	return code == "" || code.Status() == http.StatusTooManyRequests || code.Status() == http.StatusServiceUnavailable
}

// refusals counts those that may be one node's own, as when it has missed a change of credentials.
type refusals int

// firm reports whether a failure is the last word. That kind is, only once a second try has met it too.
func (n *refusals) firm(err error) bool {
	if turnedAway(err) && !retryable(err) {
		*n++
		return *n > 1
	}
	return !retryable(err)
}

func turnedAway(err error) bool { return untrusted(err) || api.CodeOf(err) == api.CodeUnauthenticated }

func untrusted(err error) bool {
	_, is := errors.AsType[*tls.CertificateVerificationError](err)
	return is
}

func (c *Client) routingFrom(ctx context.Context, node string) (api.Routing, error) {
	var routing api.Routing
	// Most clients ask once and then use only streams, so the first connection is not kept.
	via := c.http
	if c.router.asked.Err() == nil {
		via = c.once
	}
	body, _, err := c.roundTrip(ctx, via, node, request{method: http.MethodGet, target: routingPath})
	if err == nil {
		err = decodeAnswer(body, &routing)
	}
	c.version.note(routing.ClusterVersion)
	// Through a tunnel on loopback, the cluster still advertises its own addresses.
	for _, nodes := range [][]string{routing.Leaders, routing.Nodes} {
		for i := range nodes {
			if c.exposesToken(nodes[i]) {
				nodes[i] = ""
			}
		}
	}
	return routing, err
}
