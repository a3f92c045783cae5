// Package access makes and checks a cluster's credentials: certificates for TLS,
// which nodes also show to each other, and a bearer token for each scope.
package access

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A Scope is what a token allows.
type Scope string

// The scopes. The Admin token allows everything; the others allow only their own.
const (
	Read   Scope = "read"
	Flows  Scope = "flows"
	Leases Scope = "leases"
	Admin  Scope = "admin"
)

var scopes = []Scope{Read, Flows, Leases, Admin}

// TokenFile is the name of the scope's token in a credentials directory.
func (s Scope) TokenFile() string { return string(s) + ".token" }

// The other files of a credentials directory.
const (
	CAFile       = "ca.pem"
	caKeyFile    = "ca.key"
	nodeCertFile = "node.pem"
	nodeKeyFile  = "node.key"
	hostsDir     = "hosts"
)

// minTokenBytes refuses an emptied or truncated token file. Made tokens are longer.
const minTokenBytes = 16

// The errors of Check.
var (
	ErrUnknownToken = errors.New("the token is missing or is not one of this cluster's")
	ErrWrongScope   = errors.New("the token does not allow this")
)

// Credentials are one node's. Nil means that the node runs without any: there is no
// TLS, and everything is allowed.
type Credentials struct {
	authority   *x509.CertPool
	certificate tls.Certificate
	tokens      map[Scope][sha256.Size]byte
}

// Load reads a host's directory, as made by Issue.
func Load(dir string) (*Credentials, error) {
	c, err := load(dir)
	if err == nil {
		return c, nil
	}
	if _, statErr := os.Stat(filepath.Join(dir, hostsDir)); statErr == nil {
		return nil, fmt.Errorf("%s holds the whole cluster's credentials: give this node its own directory from %s", dir, filepath.Join(dir, hostsDir))
	}
	return nil, fmt.Errorf("load the credentials in %s: %w", dir, err)
}

func load(dir string) (c *Credentials, err error) {
	c = &Credentials{tokens: map[Scope][sha256.Size]byte{}}
	if c.authority, err = readAuthority(filepath.Join(dir, CAFile)); err != nil {
		return nil, err
	}
	if c.certificate, err = tls.LoadX509KeyPair(filepath.Join(dir, nodeCertFile), filepath.Join(dir, nodeKeyFile)); err != nil {
		return nil, err
	}
	if _, err := c.certificate.Leaf.Verify(x509.VerifyOptions{Roots: c.authority}); err != nil {
		return nil, fmt.Errorf("%s: %w", nodeCertFile, err)
	}
	for _, s := range scopes {
		token, err := ReadToken(filepath.Join(dir, s.TokenFile()))
		if err != nil {
			return nil, err
		}
		c.tokens[s] = sha256.Sum256([]byte(token))
	}
	return c, nil
}

// ReadToken returns the token in a file, without the space around it.
func ReadToken(file string) (string, error) {
	b, err := os.ReadFile(file)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(b))
	if len(token) < minTokenBytes {
		return "", fmt.Errorf("the token in %s is shorter than %d characters", file, minTokenBytes)
	}
	return token, nil
}

// Check returns nil if token allows need. How long it takes doesn't depend on how
// much of a token is right.
func (c *Credentials) Check(token string, need Scope) error {
	if c == nil {
		return nil
	}
	given := sha256.Sum256([]byte(token))
	err := ErrUnknownToken
	for s, want := range c.tokens {
		if subtle.ConstantTimeCompare(given[:], want[:]) == 0 {
			continue
		}
		if s == need || s == Admin {
			return nil
		}
		err = fmt.Errorf("%w: it is the %s token, and this needs the %s token", ErrWrongScope, s, need)
	}
	return err
}

// Covers returns an error if peers and clients would refuse this node's certificate
// when they reach it as host.
func (c *Credentials) Covers(host string) error {
	if c == nil {
		return nil
	}
	return c.certificate.Leaf.VerifyHostname(host)
}

// ServerTLS is for the port that clients use.
func (c *Credentials) ServerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{Certificates: []tls.Certificate{c.certificate}, MinVersion: tls.VersionTLS12}
}

// PeerTLS is for both ends of connections between nodes. Each end must show a
// certificate from the cluster's authority.
func (c *Credentials) PeerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		Certificates: []tls.Certificate{c.certificate},
		RootCAs:      c.authority,
		ClientCAs:    c.authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		MinVersion:   tls.VersionTLS13,
	}
}

func readAuthority(file string) (*x509.CertPool, error) {
	b, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(b) {
		return nil, fmt.Errorf("%s holds no PEM certificate", file)
	}
	return pool, nil
}
