// Package client feeds and asks a leasemap cluster.
//
// A [Client] knows the cluster's nodes and is shared by everything in a process.
// A [Probe] takes flows one by one and gets them counted exactly once. A
// [LeaseSource] sends lease events and states their progress. A [Sender] is for
// callers that batch and number flows themselves.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// A Transport is a way of carrying batches of flows.
type Transport string

// The transports.
const (
	Stream Transport = "stream" // Binary batches on a long-lived connection. The default.
	HTTP   Transport = "http"   // One POST for each binary batch, for use behind an HTTP proxy.
	JSON   Transport = "json"   // One POST for each batch, as JSON.
)

// Config says how to reach a cluster.
type Config struct {
	// Nodes gives the HOST:PORT of one or more nodes. The client learns the rest.
	// An https:// prefix turns TLS on, with the system's roots unless TLS is set.
	Nodes []string
	// Token is sent as a bearer token, if set. Without TLS it goes only to loopback addresses.
	Token string
	// TLS turns TLS on. See [LoadCA].
	TLS *tls.Config
	// TokenFile and CAFile are files to take Token and the roots of TLS from. The client follows
	// their changes, and keeps what it has while they are unusable. Of several tokens it uses the first.
	TokenFile, CAFile string
	// Log is told of those changes. The default is [slog.Default].
	Log *slog.Logger
	// Transport carries flows. The default is [Stream].
	Transport Transport
	// OnlyNodes keeps the client to Nodes, where it would otherwise go to the
	// addresses that the cluster advertises. Set it behind a load balancer or tunnel.
	OnlyNodes bool
	// Dial opens each connection, before any TLS. The default is that of a zero [net.Dialer].
	Dial func(ctx context.Context, network, node string) (net.Conn, error)
}

// A Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	keyring   *keyring
	transport Transport
	// http keeps its connections for further requests, and once does not.
	http, once *http.Client
	router     *router
	connect    func(ctx context.Context, network, node string) (net.Conn, error)
	// syncFile is how spools sync. A test replaces it to see what would outlast a power cut.
	syncFile func(*os.File) error
	// standbyDelay is the least time until a sender opens its standby. A test shortens it.
	standbyDelay time.Duration
	// callsPublished says that the last answer to Forwards had a published port, so more queries will follow.
	callsPublished atomic.Bool
	staleness      staleness
	version        versionWatch
}

// ErrClearText means that a token would cross the network without TLS.
var ErrClearText = errors.New("the token would be sent in clear text")

// dialTimeout bounds connecting and the TLS handshake: it allows for one lost SYN.
const dialTimeout = 2 * time.Second

// New returns a client. It connects only when it is first used.
func New(cfg Config) (*Client, error) {
	if cfg.Dial == nil {
		cfg.Dial = new(net.Dialer).DialContext
	}
	c := &Client{transport: cfg.Transport, connect: cfg.Dial, syncFile: (*os.File).Sync, standbyDelay: standbyDelay}
	switch c.transport {
	case "":
		c.transport = Stream
	case Stream, HTTP, JSON:
	default:
		return nil, fmt.Errorf("transport %q is not stream, http or json", cfg.Transport)
	}
	if len(cfg.Nodes) == 0 {
		return nil, errors.New("no node was given; name at least one as HOST:PORT")
	}
	seeds := make([]string, len(cfg.Nodes))
	for i, node := range cfg.Nodes {
		rest, secure := strings.CutPrefix(strings.TrimSpace(node), "https://")
		if secure && cfg.TLS == nil {
			cfg.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
		}
		seeds[i] = strings.TrimSuffix(strings.TrimPrefix(rest, "http://"), "/")
		if _, port, err := net.SplitHostPort(seeds[i]); err != nil || port == "" {
			return nil, fmt.Errorf("node %q is not HOST:PORT", node)
		}
	}
	var err error
	if c.keyring, err = newKeyring(cfg); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(seeds, c.exposesToken); i >= 0 {
		return nil, fmt.Errorf("%w: %s is not a loopback address, and TLS is off", ErrClearText, seeds[i])
	}
	c.http, c.once = c.newHTTPClient(c.newHTTPTransport(sharedIdleConnections)), c.newHTTPClient(c.newHTTPTransport(0))
	c.router = newRouter(seeds, cfg.OnlyNodes, c.routingFrom)
	c.keyring.follow(cmp.Or(cfg.Log, slog.Default()))
	return c, nil
}

// exposesToken reports whether a request to node would show the token to the network.
func (c *Client) exposesToken(node string) bool {
	host, _, _ := net.SplitHostPort(node)
	ip, _ := netip.ParseAddr(host)
	now := c.keyring.now.Load()
	return now.token != "" && now.tls == nil && !ip.Unmap().IsLoopback() && !strings.EqualFold(host, "localhost")
}

// newHTTPClient follows no redirect with a token, since that could lead from TLS to clear text.
func (c *Client) newHTTPClient(transport *http.Transport) *http.Client {
	client := &http.Client{Transport: transport}
	if c.keyring.now.Load().token != "" {
		client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	}
	return client
}

// Close ends the client's background work and closes its idle connections. Close
// its probes and senders first.
func (c *Client) Close() {
	c.router.close()
	c.keyring.stop()
	c.http.CloseIdleConnections()
}

// LoadCA returns a TLS configuration that trusts the certificates in a PEM file.
// To follow the file's changes, set [Config.CAFile] instead.
func LoadCA(path string) (*tls.Config, error) {
	pem, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the CA certificate: %w", err)
	}
	return withRoots(nil, path, pem)
}

// sharedIdleConnections is how many connections to each node are kept for queries.
const sharedIdleConnections = 64

func (c *Client) newHTTPTransport(idle int) *http.Transport {
	// The transport asks for TLS exactly when the keyring has it.
	dial := func(ctx context.Context, _, node string) (net.Conn, error) {
		return c.dial(ctx, node, time.Now().Add(dialTimeout))
	}
	return &http.Transport{
		DialContext:         dial,
		DialTLSContext:      dial,
		MaxIdleConnsPerHost: idle,
		DisableKeepAlives:   idle == 0,
		IdleConnTimeout:     100 * time.Second, // A node closes one after 2 minutes.
	}
}

func (c *Client) dial(ctx context.Context, node string, deadline time.Time) (net.Conn, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	conn, err := c.connect(ctx, "tcp", node)
	if err != nil || c.keyring.now.Load().tls == nil {
		return conn, err
	}
	return c.keyring.secure(ctx, conn, node)
}
