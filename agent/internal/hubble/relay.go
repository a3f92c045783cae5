package hubble

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
)

const (
	// maxMessage is gRPC's usual limit. A list of 5,000 nodes takes about 1 MiB.
	maxMessage = 4 << 20
	// frameHeader is a byte that says whether a message is compressed, and four with its length.
	frameHeader = 5
	grpcType    = "application/grpc"
)

// Relay says how to reach Hubble Relay. Any of the files turns TLS on. They are read for each connection, so they may be renewed.
type Relay struct {
	Address                   string
	CAFile, CertFile, KeyFile string
	// ServerName is the name that Relay's certificate must have, if that is not the host in Address.
	ServerName string
}

// A connection makes gRPC calls to Relay. They need only HTTP/2 and a length before each message.
type connection struct {
	*http.Transport
	base string
	// advice is for a call that gets no answer, since TLS often does not say why.
	advice string
}

func (r Relay) connect() (*connection, error) {
	_, port, _ := net.SplitHostPort(r.Address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || strings.ContainsAny(r.Address, "/ ") {
		return nil, fmt.Errorf("the address of Relay, %q, is not HOST:PORT", r.Address)
	}
	c := &connection{&http.Transport{Protocols: new(http.Protocols), DisableCompression: true}, "http://" + r.Address, "; if it uses TLS, give --relay-ca"}
	if r == (Relay{Address: r.Address}) {
		c.Protocols.SetUnencryptedHTTP2(true)
		return c, nil
	}
	c.Protocols.SetHTTP2(true)
	c.advice = "; check --relay-ca and --relay-name, and give --relay-cert if it asks for one"
	c.base, c.TLSClientConfig = "https://"+r.Address, &tls.Config{ServerName: r.ServerName}
	if r.CAFile != "" {
		text, err := os.ReadFile(r.CAFile)
		if err != nil {
			return nil, err
		}
		if c.TLSClientConfig.RootCAs = x509.NewCertPool(); !c.TLSClientConfig.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s has no certificate in PEM", r.CAFile)
		}
	}
	if r.CertFile != "" || r.KeyFile != "" {
		own, err := tls.LoadX509KeyPair(r.CertFile, r.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("the certificate to show to Relay: %w", err)
		}
		c.TLSClientConfig.Certificates = []tls.Certificate{own}
	}
	return c, nil
}

// call gives take each message of a method's answer. The message's memory is reused.
func (c *connection) call(ctx context.Context, method string, message []byte, take func([]byte) error) error {
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.base+"/observer.Observer/"+method, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {grpcType}, "Te": {"trailers"}}
	response, err := c.RoundTrip(request)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" || err != nil && ctx.Err() != nil {
		return err
	} else if err != nil {
		return fmt.Errorf("%w%s", err, c.advice)
	}
	defer response.Body.Close()
	if !strings.HasPrefix(response.Header.Get("Content-Type"), grpcType) {
		return fmt.Errorf("the answer, %s, is not gRPC", response.Status)
	}
	if err := readMessages(bufio.NewReaderSize(response.Body, 64<<10), take); err != nil {
		return err
	}
	field := func(name string) string { return cmp.Or(response.Trailer.Get(name), response.Header.Get(name)) }
	if status := field("Grpc-Status"); status != "0" {
		text, _ := url.PathUnescape(field("Grpc-Message"))
		return fmt.Errorf("%s ended with gRPC status %s: %s", method, status, text)
	}
	return nil
}

func readMessages(r io.Reader, take func([]byte) error) error {
	var header [frameHeader]byte
	var message []byte
	for {
		if _, err := io.ReadFull(r, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[1:])
		if header[0] != 0 || size > maxMessage {
			return fmt.Errorf("a message is compressed, or has over %d bytes", maxMessage)
		}
		message = slices.Grow(message[:0], int(size))[:size]
		if _, err := io.ReadFull(r, message); err != nil {
			return err
		}
		if err := take(message); err != nil {
			return err
		}
	}
}
