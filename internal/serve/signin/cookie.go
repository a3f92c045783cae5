package signin

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/leasemap/leasemap/internal/base/credfile"
)

const (
	// minKeyBytes is long because whoever has a cookie can try keys against it at leisure.
	minKeyBytes = 32
	// attemptsBytes bounds all of a browser's attempts, which leaves most of a request's 16 KiB of headers.
	attemptsBytes = 4096
)

// These keep a response's headers under 4 KiB, whatever the request. By default nginx takes a node that
// sends more for failed, and tries the next, so one long link would take every node out of its pool.
const (
	maxCookieBytes  = 2048 // Of a name and its value.
	maxAddressBytes = 1000 // Of a view, or the provider's page.
	maxDeletions    = 4
	maxNameBytes    = 64
)

// A cookie is a signed JWT whose audience is its purpose, so that none passes for another.
const (
	sessionPurpose = "session"
	// signedOutPurpose holds wherever a session does, so that no page there signs in again unasked.
	signedOutPurpose = "signed-out"
	// attemptPurpose is followed by the attempt's state, so that tabs can sign in side by side.
	attemptPurpose = "attempt-"
)

// A browser takes a cookie with hostPrefix only from the host itself, and one with domainPrefix only over TLS.
const hostPrefix, domainPrefix = "__Host-leasemap-", "__Secure-leasemap-"

// A key signs cookies. Its id ends their names, so clusters on one host or domain keep theirs apart.
type key struct {
	id     string
	secret []byte
}

// parseKeys binds each key to the provider and the client, whose groups a session names.
func parseKeys(cfg Config, file []byte) (keys []key, _ error) {
	lines, err := credfile.Tokens(cfg.KeyFile, file)
	if err != nil || slices.ContainsFunc(lines, func(line credfile.Token) bool { return len(line.Secret) < minKeyBytes }) {
		return nil, fmt.Errorf(`each line of %s must be a key of at least %d characters, such as "openssl rand -hex 32" prints`, cfg.KeyFile, minKeyBytes)
	}
	for _, line := range lines {
		const idBytes = 4
		derived, err := hkdf.Key(sha256.New, []byte(line.Secret), nil, cfg.Issuer+" "+cfg.ClientID, idBytes+sha256.Size)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key{fmt.Sprintf("-%x", derived[:idBytes]), derived[idBytes:]})
	}
	return keys, nil
}

// newCookie returns a cookie that holds the fields of content for a lifetime.
func (s *Service) newCookie(r *http.Request, purpose string, content any, lifetime time.Duration) (*http.Cookie, error) {
	k := s.secrets.Load().keys[0]
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: k.secret}, nil)
	if err != nil {
		return nil, err
	}
	c := s.emptyCookie(s.cookieName(r, purpose) + k.id)
	c.MaxAge = int(lifetime.Seconds())
	c.Value, err = jwt.Signed(signer).Claims(content).Claims(jwt.Claims{Audience: jwt.Audience{purpose}, Expiry: jwt.NewNumericDate(s.now().Add(lifetime))}).Serialize()
	if size(c) > maxCookieBytes {
		return nil, fmt.Errorf("a cookie of %d bytes is too large", size(c))
	}
	return c, err
}

// readCookie fills content from a valid cookie, and returns its expiry. That is zero if the request has none.
func (s *Service) readCookie(r *http.Request, purpose string, content any) time.Time {
	for _, k := range s.secrets.Load().keys {
		for _, c := range r.CookiesNamed(s.cookieName(r, purpose) + k.id) {
			var claims jwt.Claims
			token, err := jwt.ParseSigned(c.Value, []jose.SignatureAlgorithm{jose.HS256})
			if err == nil && token.Claims(k.secret, &claims, content) == nil && claims.Audience.Contains(purpose) && s.now().Before(claims.Expiry.Time()) {
				return claims.Expiry.Time()
			}
		}
	}
	return time.Time{}
}

// cookieName lacks the key's id. A session and its end are for the whole domain, but only at a host
// within it: a node that is reached by its IP address signs people in for itself.
func (s *Service) cookieName(r *http.Request, purpose string) string {
	host := (&url.URL{Host: r.Host}).Hostname()
	if !strings.HasPrefix(purpose, attemptPurpose) && s.cfg.CookieDomain != "" && (s.cfg.URL != "" || inDomain(host, s.cfg.CookieDomain)) {
		return domainPrefix + purpose
	}
	return hostPrefix + purpose
}

// emptyCookie returns the cookie that deletes the one of that name.
func (s *Service) emptyCookie(name string) *http.Cookie {
	// Strict would keep an attempt's cookie from the request that the provider sends the browser back with.
	c := &http.Cookie{Name: name, Path: "/", MaxAge: -1, Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode}
	if strings.HasPrefix(name, domainPrefix) {
		c.Domain = s.cfg.CookieDomain
	}
	return c
}

// trimCookies deletes the oldest of the cookies whose purpose starts so, until the rest fit in room bytes.
func (s *Service) trimCookies(w http.ResponseWriter, r *http.Request, purpose string, room int) {
	deleted := 0
	for _, c := range slices.Backward(r.Cookies()) { // A browser sends the oldest first.
		if strings.HasPrefix(c.Name, s.cookieName(r, purpose)) && len(c.Name) <= maxNameBytes {
			if room -= size(c); room < 0 && deleted < maxDeletions {
				deleted++
				http.SetCookie(w, s.emptyCookie(c.Name))
			}
		}
	}
}

func size(c *http.Cookie) int { return len(c.Name) + len(c.Value) }
