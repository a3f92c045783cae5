// Package access makes and checks a cluster's credentials: certificates for TLS,
// which nodes also show to each other, and named bearer tokens for each scope.
package access

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/credfile"
)

// A Scope is what a token allows.
type Scope string

// The scopes. See [Scope.Allows].
const (
	Read   Scope = "read"
	Flows  Scope = "flows"
	Leases Scope = "leases"
	Admin  Scope = "admin"
	// Regions lets another region copy this one's leases, and ask for its share of an answer.
	Regions Scope = "regions"
	// Backup allows downloading a backup.
	Backup Scope = "backup"
)

// Every cluster has a token of each of scopes. It has a token of optionalScopes only once it is given one.
var (
	scopes         = []Scope{Read, Flows, Leases, Admin}
	optionalScopes = []Scope{Regions, Backup}
	allScopes      = slices.Concat(scopes, optionalScopes)
)

// Allows reports whether a token of this scope may do what needs another. Admin allows all but Regions: the other
// region stores the token that it is given, and must not so come to hold one that gives orders here.
func (s Scope) Allows(need Scope) bool { return s == need || s == Admin && need != Regions }

func (s Scope) optional() bool { return slices.Contains(optionalScopes, s) }

// TokenFile is the name of the scope's token, or list of tokens, in a credentials directory.
func (s Scope) TokenFile() string { return string(s) + ".token" }

// The other files of a credentials directory.
const (
	CAFile       = "ca.pem"
	caKeyFile    = "ca.key"
	nextKeyFile  = "ca.next.key"
	nodeCertFile = "node.pem"
	nodeKeyFile  = "node.key"
	hostsDir     = "hosts"
	tokensDir    = "tokens"
)

// The errors of Check.
var (
	ErrUnknownToken = errors.New("the token is missing or is not one of this cluster's")
	ErrWrongScope   = errors.New("the token does not allow this")
)

// Credentials are one node's. Nil means that the node runs without any: there is no
// TLS, and everything is allowed.
type Credentials struct {
	dir string
	// host is what a certificate must cover, unless it is empty.
	host  string
	files credfile.Files
	now   atomic.Pointer[set]
}

// Load reads a host's directory, as made by Issue.
func Load(dir string) (*Credentials, error) {
	c := &Credentials{dir: dir}
	var err error
	c.files, err = credfile.Read(hostFiles(dir)...)
	for _, s := range optionalScopes {
		if err == nil {
			err = c.files.ReadOptional(filepath.Join(dir, s.TokenFile()))
		}
	}
	if err == nil {
		err = c.take(c.files)
	}
	if err == nil {
		return c, nil
	}
	if _, statErr := os.Stat(filepath.Join(dir, hostsDir)); statErr == nil {
		return nil, fmt.Errorf("%s holds the whole cluster's credentials: give this node its own directory from %s", dir, filepath.Join(dir, hostsDir))
	}
	return nil, fmt.Errorf("load the credentials in %s: %w", dir, err)
}

// Follow reloads the directory when its files change, and at each signal on now, until ctx
// ends. It takes a set whole or not at all, and gives setPeerTLS each new PeerTLS.
func (c *Credentials) Follow(ctx context.Context, now <-chan os.Signal, log *slog.Logger, setPeerTLS func(*tls.Config)) {
	c.files.Follow(ctx, now, func(files credfile.Files, err error) {
		old := c.now.Load()
		if err == nil {
			err = c.take(files)
		}
		if err != nil {
			kept := *old
			kept.refusal = err.Error()
			c.now.Store(&kept)
			log.Error("can't use the changed credentials, so the old ones stay in use", "error", err)
			return
		}
		s := c.now.Load()
		if s.peer != old.peer {
			setPeerTLS(s.peer)
		}
		log.Info("reloaded the credentials", "expires", s.expires, "authorities", len(s.authorities), "tokens", len(s.tokens))
	})
}

func (c *Credentials) take(files credfile.Files) error {
	s, err := parseSet(c.dir, files)
	if err == nil && c.host != "" {
		err = s.chain[0].VerifyHostname(c.host)
	}
	if err != nil {
		return err
	}
	if old := c.now.Load(); old != nil {
		s.succeed(old)
	}
	c.now.Store(s)
	return nil
}

// ReadToken returns the first token in a file.
func ReadToken(file string) (string, error) {
	tokens, err := readTokens(file)
	if err != nil {
		return "", err
	}
	return tokens[0].Secret, nil
}

func readTokens(file string) ([]credfile.Token, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	return credfile.Tokens(file, data)
}

// Check returns a token's grant if it allows need. It compares hashes, so how long it takes
// doesn't depend on how much of a token is right.
func (c *Credentials) Check(secret string, need Scope) (*Grant, error) {
	if c == nil {
		return nil, nil
	}
	s, hash := c.now.Load(), sha256.Sum256([]byte(secret))
	for _, scope := range []Scope{need, Admin} {
		if g := s.grants[key{scope, hash}]; g != nil && scope.Allows(need) && g.Use(time.Now()) {
			return g, nil
		}
	}
	for _, scope := range allScopes {
		if !scope.Allows(need) && s.grants[key{scope, hash}] != nil {
			return nil, fmt.Errorf("%w: it is a %s token, and this needs a %s token", ErrWrongScope, scope, need)
		}
	}
	return nil, ErrUnknownToken
}

// Name returns a token's role and name, such as "admin/default", or "" if it is not one of the cluster's.
func (c *Credentials) Name(secret string) (name string) {
	hash := sha256.Sum256([]byte(secret))
	for _, t := range c.now.Load().tokens {
		if t.hash == hash && (name == "" || t.scope == Admin) {
			name = string(t.scope) + "/" + t.name
		}
	}
	return name
}

// Require returns an error if peers and clients would refuse this node's certificate when
// they reach it as host. Later certificates must cover host too. Call it before Follow.
func (c *Credentials) Require(host string) error {
	if c == nil {
		return nil
	}
	c.host = host
	return c.now.Load().chain[0].VerifyHostname(host)
}

// ServerTLS is for the port that clients use. It always shows the current certificate.
func (c *Credentials) ServerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.now.Load().peer.Certificates[0], nil }
	// A resumed session would skip the certificate, and so outlive it.
	return &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true}
}

// PeerTLS is for both ends of connections between nodes, with the current certificates.
// Each end must show a certificate from one of the cluster's authorities.
func (c *Credentials) PeerTLS() *tls.Config {
	if c == nil {
		return nil
	}
	return c.now.Load().peer
}

// Expires returns when the node's certificate or its authority does, or zero without credentials.
func (c *Credentials) Expires() time.Time {
	if c == nil {
		return time.Time{}
	}
	return c.now.Load().expires
}

// Status describes the credentials in use, without their secrets.
func (c *Credentials) Status() *api.Credentials {
	if c == nil {
		return nil
	}
	s := c.now.Load()
	status := &api.Credentials{Expires: s.expires, Issuer: s.chain[0].Issuer.CommonName, ReloadError: s.refusal}
	for _, a := range s.authorities {
		status.Authorities = append(status.Authorities, a.Subject.CommonName)
	}
	for _, t := range s.tokens {
		// Tokens that share a name share a row.
		i := slices.IndexFunc(status.Tokens, func(u api.TokenUse) bool { return u.Role == string(t.scope) && u.Name == t.name })
		if i < 0 {
			i = len(status.Tokens)
			status.Tokens = append(status.Tokens, api.TokenUse{Role: string(t.scope), Name: t.name})
		}
		if used := s.grants[t.key].lastUsed.Load(); used > max(0, status.Tokens[i].LastUsed.Unix()) {
			status.Tokens[i].LastUsed = time.Unix(used, 0).UTC()
		}
	}
	return status
}
