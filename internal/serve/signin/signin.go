// Package signin signs people in by OpenID Connect, and gives them the roles of their groups.
//
// The provider is needed only to sign in. A session is then a cookie that is signed with a key
// which all nodes have, so any node checks it without the provider, its peers or its disk.
package signin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/credfile"
	"github.com/leasemap/leasemap/internal/serve/access"
)

// Roles are those that a group can have. The others are for machines.
var Roles = []access.Scope{access.Read, access.Flows, access.Leases, access.Admin}

// Config is the same on every node that shares sessions.
type Config struct {
	Issuer, ClientID string
	// KeyFile lists the keys of cookies. The first signs them, and all are accepted.
	KeyFile string
	// SecretFile is empty for a public client, and CAFile for the system's authorities.
	SecretFile, CAFile string
	// URL is where people open the map. If it is empty, a sign-in ends at the host where it began.
	URL string
	// CookieDomain, unless empty, makes a session hold at every host in that domain.
	CookieDomain string
	// Scopes are asked for besides openid. Nil stands for email and profile, and groups if the provider has it.
	Scopes      []string
	GroupsClaim string
	Groups      map[access.Scope][]string
	Lifetime    time.Duration
}

// A Service is one node's side of signing in.
type Service struct {
	cfg Config
	log *slog.Logger
	// failures bounds how many are logged, since anyone can cause one.
	failures *rate.Limiter
	now      func() time.Time
	provider *provider
	files    credfile.Files
	secrets  atomic.Pointer[secrets]
}

// secrets are what the files held at one time.
type secrets struct {
	client string
	keys   []key
}

// New checks cfg and reads its files. It does not call the provider.
func New(cfg Config, log *slog.Logger) (_ *Service, err error) {
	cfg.URL, cfg.CookieDomain = strings.TrimRight(cfg.URL, "/"), strings.ToLower(strings.TrimPrefix(cfg.CookieDomain, "."))
	if err := cfg.check(); err != nil {
		return nil, err
	}
	s := &Service{cfg: cfg, log: log, failures: rate.NewLimiter(1, 100), now: time.Now}
	if s.provider, err = newProvider(cfg); err != nil {
		return nil, err
	}
	paths := []string{cfg.KeyFile}
	if cfg.SecretFile != "" {
		paths = append(paths, cfg.SecretFile)
	}
	if s.files, err = credfile.Read(paths...); err != nil {
		return nil, err
	}
	return s, s.take(s.files)
}

func (c Config) check() error {
	home, err := url.Parse(c.URL)
	switch {
	case c.Issuer == "" || c.ClientID == "" || c.KeyFile == "":
		return errors.New("sign-in needs --oidc-issuer, --oidc-client-id and --oidc-key-file")
	case !private(c.Issuer):
		return fmt.Errorf("--oidc-issuer %q is not an https:// address", c.Issuer)
	case !slices.ContainsFunc(Roles, func(role access.Scope) bool { return len(c.Groups[role]) > 0 }):
		return errors.New("nobody could sign in: give --oidc-read-groups or --oidc-admin-groups")
	case c.Lifetime < time.Minute:
		return errors.New("--oidc-lifetime must be at least 1m")
	case c.URL != "" && (err != nil || !private(c.URL) || strings.ContainsAny(c.URL, "?#")):
		return fmt.Errorf("--oidc-url %q is not an address such as https://map.example.com", c.URL)
	case (&http.Cookie{Name: "any", Domain: c.CookieDomain}).Valid() != nil:
		return fmt.Errorf("--oidc-cookie-domain %q is not a domain such as map.example.com", c.CookieDomain)
	case c.URL != "" && c.CookieDomain != "" && !inDomain(home.Hostname(), c.CookieDomain):
		return fmt.Errorf("--oidc-url %s is not in --oidc-cookie-domain %s", c.URL, c.CookieDomain)
	}
	return nil
}

// private reports whether what is sent to an address has TLS or stays on one machine.
func private(address string) bool {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost")
}

func inDomain(host, domain string) bool {
	return strings.HasSuffix("."+strings.ToLower(host), "."+domain)
}

func (s *Service) take(files credfile.Files) error {
	keys, err := parseKeys(s.cfg, files[s.cfg.KeyFile])
	if err != nil {
		return err
	}
	client := strings.TrimSpace(string(files[s.cfg.SecretFile]))
	if client == "" && s.cfg.SecretFile != "" {
		return fmt.Errorf("%s holds no client secret", s.cfg.SecretFile)
	}
	s.secrets.Store(&secrets{client, keys})
	return nil
}

// Follow warns if the provider can't be reached. It then reloads the keys and the client secret
// when their files change, and at each signal on now, until ctx ends.
func (s *Service) Follow(ctx context.Context, now <-chan os.Signal) {
	if _, err := s.provider.discover(ctx); err != nil {
		s.log.Warn("nobody can sign in for now; tokens and sessions work", "error", err)
	}
	s.files.Follow(ctx, now, func(files credfile.Files, err error) {
		if err == nil {
			err = s.take(files)
		}
		if err != nil {
			s.log.Error("can't use the changed secrets of sign-in, so the old ones stay in use", "error", err)
			return
		}
		s.log.Info("reloaded the secrets of sign-in", "keys", len(s.secrets.Load().keys))
	})
}

// Address is where a browser begins to sign in. It may be relative to the map's page.
func (s *Service) Address() string {
	return strings.TrimPrefix(s.cfg.URL+api.SignInPath, "/")
}

// A Person is someone whom the provider vouched for.
type Person struct {
	// Subject is the provider's lasting id, and Name is for people to read.
	Subject string `json:"sub"`
	Name    string `json:"name"`
	// Groups has only those that give a role, since all of a person's may not fit a cookie.
	Groups  []string  `json:"groups"`
	Expires time.Time `json:"-"`
}

// May reports whether p's groups have the role, or Admin. It goes by this node's Config,
// so a group that is taken out of it loses its role in existing sessions too.
func (s *Service) May(p *Person, role access.Scope) bool {
	return slices.ContainsFunc(p.Groups, func(group string) bool {
		return slices.Contains(s.cfg.Groups[role], group) || access.Admin.Allows(role) && slices.Contains(s.cfg.Groups[access.Admin], group)
	})
}

// Session returns who is signed in to the map by the request's cookies, or nil.
func (s *Service) Session(r *http.Request) *Person {
	p := new(Person)
	if p.Expires = s.readCookie(r, sessionPurpose, p); p.Expires.IsZero() || !s.May(p, access.Read) {
		return nil
	}
	return p
}

// Verify returns whom an ID token stands for. It calls the provider only for keys that this node lacks.
func (s *Service) Verify(ctx context.Context, idToken string) (*Person, error) {
	token, err := s.provider.verify(ctx, idToken)
	if err != nil {
		return nil, err
	}
	return s.provider.person(token)
}
