package access

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/credfile"
)

// A set is what a host's directory held at one time. It does not change once it is in use.
type set struct {
	authorities, chain []*x509.Certificate
	expires            time.Time
	peer               *tls.Config
	tokens             []namedKey
	grants             map[key]*Grant
	// refusal says why the directory's newer files are not in use.
	refusal string
}

type key struct {
	scope Scope
	hash  [sha256.Size]byte
}

type namedKey struct {
	key
	name string
}

func hostFiles(dir string) []string {
	paths := []string{filepath.Join(dir, CAFile), filepath.Join(dir, nodeCertFile), filepath.Join(dir, nodeKeyFile)}
	for _, s := range scopes {
		paths = append(paths, filepath.Join(dir, s.TokenFile()))
	}
	return paths
}

func parseSet(dir string, files credfile.Files) (s *set, err error) {
	file := func(name string) []byte { return files[filepath.Join(dir, name)] }
	s = &set{grants: map[key]*Grant{}}
	if s.authorities, err = credfile.Certificates(CAFile, file(CAFile)); err != nil {
		return nil, err
	}
	if s.chain, err = credfile.Certificates(nodeCertFile, file(nodeCertFile)); err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(file(nodeCertFile), file(nodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", nodeCertFile, nodeKeyFile, err)
	}
	roots := credfile.Pool(s.authorities)
	// A node shows its one certificate both when it serves and when it calls a peer.
	var ways [][]*x509.Certificate
	for _, use := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{Roots: roots, Intermediates: credfile.Pool(s.chain[1:]), KeyUsages: []x509.ExtKeyUsage{use}}
		if ways, err = s.chain[0].Verify(options); err != nil {
			return nil, fmt.Errorf("%s: %w", nodeCertFile, err)
		}
	}
	s.expires = credfile.Expiry(ways[0])
	s.peer = &tls.Config{
		Certificates: []tls.Certificate{certificate},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		MinVersion:   tls.VersionTLS13,
	}
	for _, scope := range allScopes {
		if scope.optional() && file(scope.TokenFile()) == nil {
			continue
		}
		tokens, err := credfile.Tokens(scope.TokenFile(), file(scope.TokenFile()))
		if err != nil {
			return nil, err
		}
		for _, t := range tokens {
			k := key{scope, sha256.Sum256([]byte(t.Secret))}
			s.tokens, s.grants[k] = append(s.tokens, namedKey{k, t.Name}), new(Grant)
		}
	}
	return s, nil
}

// succeed keeps what is unchanged from old, so that its connections stay, and ends its other grants.
func (s *set) succeed(old *set) {
	same := (*x509.Certificate).Equal
	if slices.EqualFunc(s.chain, old.chain, same) && slices.EqualFunc(s.authorities, old.authorities, same) {
		s.peer = old.peer
	}
	for k, g := range old.grants {
		if s.grants[k] != nil {
			s.grants[k] = g
		} else {
			g.removed.Store(true)
		}
	}
}

// A Grant is a token's right to its scope, which lasts until the token is removed or expires. Whatever
// outlasts its request must keep asking. A nil Grant never ends.
type Grant struct {
	removed  atomic.Bool
	lastUsed atomic.Int64 // In Unix seconds.
	// expires is zero for the cluster's own tokens.
	expires time.Time
}

// GrantUntil returns the grant of someone who has signed in.
func GrantUntil(expires time.Time) *Grant { return &Grant{expires: expires} }

// Use reports whether the grant still holds, and notes that it was needed.
func (g *Grant) Use(now time.Time) bool {
	if g == nil {
		return true
	}
	if g.lastUsed.Load() != now.Unix() {
		g.lastUsed.Store(now.Unix())
	}
	return !g.removed.Load() && (g.expires.IsZero() || now.Before(g.expires))
}

type grantKey struct{}

// WithGrant returns a request's context with the grant that admitted it.
func WithGrant(ctx context.Context, g *Grant) context.Context {
	return context.WithValue(ctx, grantKey{}, g)
}

// GrantOf returns the grant that admitted a request, or nil if it needed none.
func GrantOf(ctx context.Context) *Grant {
	g, _ := ctx.Value(grantKey{}).(*Grant)
	return g
}
