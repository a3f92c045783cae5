// Package region joins a cluster to the other regions of its fleet. It keeps track of which can be reached,
// carries questions to them, and copies their leases. What a question asks of a region is package query's.
package region

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/credfile"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// The paths at which a region serves the others. Each takes and gives one Pack. See docs/formats/regions.md.
const (
	HeartbeatPath = api.RegionsPath + "/heartbeat"
	SharePath     = api.RegionsPath + "/share"
	LeasesPath    = api.RegionsPath + "/leases"
	ProbesPath    = api.RegionsPath + "/probes"

	// ToHeader names the region that a request is meant for, and FromHeader the one that sends it.
	ToHeader   = "Leasemap-Region"
	FromHeader = "Leasemap-From-Region"
)

const (
	// A request has at most a group's names. A reply may be the whole graph, at about 15 bytes an edge.
	maxRequestBytes = 64 << 20
	maxReplyBytes   = 1 << 30
)

var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20)) // The options are valid.
		return e
	})
	requests, replies = unpacker(maxRequestBytes), unpacker(maxReplyBytes)
)

func unpacker(most uint64) func(data []byte, v any) error {
	decoder := sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(most)) // The option is valid.
		return d
	})
	return func(data []byte, v any) error {
		plain, err := decoder().DecodeAll(data, nil)
		if err != nil {
			return err
		}
		return codec.Decode(plain, v)
	}
}

// Pack encodes a request or a reply.
func Pack(v any) []byte { return packer().EncodeAll(codec.Append(nil, v), nil) }

// Unpack decodes a request.
func Unpack(data []byte, v any) *api.Error {
	if err := requests(data, v); err != nil {
		return api.Errorf(api.CodeInvalid, "the body is not a region's request: %v", err)
	}
	return nil
}

// A link calls one region's nodes.
type link struct {
	from, to, token, scheme string
	client                  *http.Client
}

func newLink(from string, to *control.Peer) (*link, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute, DisableCompression: true}
	l := &link{from: from, to: to.Name, token: to.Token, scheme: "http", client: &http.Client{
		Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	if to.CA != "" {
		authorities, err := credfile.Certificates("ca", []byte(to.CA))
		if err != nil {
			return nil, err
		}
		l.scheme, transport.TLSClientConfig = "https", &tls.Config{RootCAs: credfile.Pool(authorities), MinVersion: tls.VersionTLS13}
	}
	return l, nil
}

// apart returns the same link with no connection in common.
func (l link) apart() *link {
	client := *l.client
	client.Transport = client.Transport.(*http.Transport).Clone()
	l.client = &client
	return &l
}

func isLoopback(at string) bool {
	host, _, _ := net.SplitHostPort(at)
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

// call is post, and decodes the reply.
func (l *link) call(ctx context.Context, at, path string, version compat.Version, request []byte, reply any) (traffic int, err error) {
	body, err := l.post(ctx, at, path, version, request)
	if err == nil {
		err = decodeReply(body, reply)
	}
	return len(request) + len(body), err
}

func decodeReply(body []byte, reply any) error {
	if replies(body, reply) != nil {
		return errors.New("its answer is not that of a region of this release")
	}
	return nil
}

// post sends a packed request to one address. If the node there refuses it, the error is an *api.Error.
func (l *link) post(ctx context.Context, at, path string, version compat.Version, request []byte) ([]byte, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, (&url.URL{Scheme: l.scheme, Host: at, Path: path}).String(), bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	// No request changes anything, so the transport may send it again if an idle connection has died.
	r.Header = http.Header{ToHeader: {l.to}, FromHeader: {l.from}, "Idempotency-Key": nil, "User-Agent": nil}
	if version != anyVersion {
		r.Header.Set(VersionHeader, strconv.Itoa(int(version)))
	}
	if l.token != "" {
		r.Header.Set("Authorization", "Bearer "+l.token)
	}
	response, err := l.client.Do(r)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, failure.Err
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	var refusal api.ErrorResponse
	switch {
	case err != nil:
		return body, err
	case response.StatusCode != http.StatusOK && json.Unmarshal(body, &refusal) == nil && refusal.Error != nil:
		return body, refusal.Error
	case response.StatusCode != http.StatusOK:
		return body, fmt.Errorf("it answers with %s: %.100q", response.Status, bytes.TrimSpace(body))
	}
	return body, nil
}
