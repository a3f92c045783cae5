package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/serve/access"
)

const (
	// providerTimeout is how long someone waits for a silent provider before the map asks for a token.
	providerTimeout = 10 * time.Second
	// fetchesPerSecond paces the fetching of the provider's description and keys, which anyone can cause.
	// Those who wait share the next fetch.
	fetchesPerSecond = 10
	// maxConnections bounds the requests that wait for the provider. Others queue, within providerTimeout.
	maxConnections = 32
)

// ErrProvider says that the provider was needed, and did not answer.
var ErrProvider = errors.New("the sign-in provider does not answer")

var errGroupsLeftOut = errors.New("the provider has left the groups out of the ID token, as Entra ID does above 200; have it send only those of this client")

// A provider is the way to the OpenID provider.
type provider struct {
	cfg         Config
	client      *http.Client
	discoveries singleflight.Group
	// last is nil until the provider has answered.
	last atomic.Pointer[discovery]
}

// A discovery is what the provider said of itself.
type discovery struct {
	Keys       string   `json:"jwks_uri"`
	Algorithms []string `json:"id_token_signing_alg_values_supported"`
	Scopes     []string `json:"scopes_supported"`
	endpoint   oauth2.Endpoint
	verifier   *oidc.IDTokenVerifier
}

func newProvider(cfg Config) (_ *provider, err error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxConnsPerHost = maxConnections
	if cfg.CAFile != "" {
		if transport.TLSClientConfig, err = client.LoadCA(cfg.CAFile); err != nil {
			return nil, err
		}
	}
	guarded := guardedTransport{transport, rate.NewLimiter(fetchesPerSecond, fetchesPerSecond)}
	return &provider{cfg: cfg, client: &http.Client{Transport: guarded, Timeout: providerTimeout}}, nil
}

// A guardedTransport paces fetches, and sends nothing in clear text whatever address the provider names.
type guardedTransport struct {
	next    http.RoundTripper
	fetches *rate.Limiter
}

func (t guardedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if !private(r.URL.String()) {
		return nil, errors.New("it is not an https:// address")
	}
	if r.Method == http.MethodGet {
		if err := t.fetches.Wait(r.Context()); err != nil {
			return nil, err
		}
	}
	return t.next.RoundTrip(r)
}

// discover asks the provider anew, so it also tells whether the provider is up.
func (p *provider) discover(ctx context.Context) (*discovery, error) {
	_, err, _ := p.discoveries.Do("", func() (any, error) {
		ctx := oidc.ClientContext(context.WithoutCancel(ctx), p.client)
		found, err := oidc.NewProvider(ctx, p.cfg.Issuer)
		// A last slash changes nothing of where the description is. Tokens must have the issuer as that spells it.
		if other, ok := errors.AsType[*oidc.IssuerMismatchError](err); ok && strings.TrimSuffix(other.Discovered, "/") == strings.TrimSuffix(other.Provided, "/") {
			found, err = oidc.NewProvider(ctx, other.Discovered)
		}
		if err != nil {
			return nil, err
		}
		d := &discovery{endpoint: found.Endpoint(), verifier: found.Verifier(&oidc.Config{ClientID: p.cfg.ClientID})}
		if err := found.Claims(d); err != nil {
			return nil, err
		}
		if last := p.last.Load(); last != nil && last.Keys == d.Keys && slices.Equal(last.Algorithms, d.Algorithms) {
			d.verifier = last.verifier // It has the keys that were fetched so far.
		}
		p.last.Store(d)
		return d, nil
	})
	if problemOf(err) == otherIssuer {
		return nil, fmt.Errorf("--oidc-issuer is wrong: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProvider, err)
	}
	return p.last.Load(), nil
}

// scopes returns those to ask for. Some providers give groups only for that scope, and others refuse it.
func (p *provider) scopes(d *discovery) []string {
	scopes := p.cfg.Scopes
	if scopes == nil {
		if scopes = []string{"email", "profile"}; slices.Contains(d.Scopes, "groups") {
			scopes = append(scopes, "groups")
		}
	}
	if slices.Contains(scopes, oidc.ScopeOpenID) {
		return scopes
	}
	return append([]string{oidc.ScopeOpenID}, scopes...)
}

// verify checks an ID token's signature, issuer, audience and expiry.
func (p *provider) verify(ctx context.Context, idToken string) (_ *oidc.IDToken, err error) {
	d := p.last.Load()
	if d == nil {
		if d, err = p.discover(ctx); err != nil {
			return nil, err
		}
	}
	token, err := d.verifier.Verify(ctx, idToken)
	if err != nil && strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys") { // The library keeps only the text.
		return nil, fmt.Errorf("%w: %w", ErrProvider, err)
	}
	if err != nil {
		return nil, err
	}
	return token, p.checkParty(token)
}

// checkParty refuses a token that was issued to another client, and only names this one among its audiences. That client could use it here.
func (p *provider) checkParty(token *oidc.IDToken) error {
	var claims struct {
		Party string `json:"azp"`
	}
	if err := token.Claims(&claims); err != nil {
		return err
	}
	parties := token.Audience
	if claims.Party != "" {
		parties = []string{claims.Party}
	}
	if i := slices.IndexFunc(parties, func(id string) bool { return id != p.cfg.ClientID }); i >= 0 {
		return fmt.Errorf("it may have been issued to the client %.100q; a token with other audiences needs an azp of %q", parties[i], p.cfg.ClientID)
	}
	return nil
}

// person reads a verified token's claims.
func (p *provider) person(token *oidc.IDToken) (*Person, error) {
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return nil, err
	}
	if token.Subject == "" {
		return nil, errors.New("the ID token has no subject")
	}
	// People may be able to type in any address. Some providers write this claim as a string.
	if fmt.Sprint(claims["email_verified"]) == "false" {
		delete(claims, "email")
	}
	email, _ := claims["email"].(string)
	username, _ := claims["preferred_username"].(string)
	person := &Person{Subject: token.Subject, Name: fmt.Sprintf("%.254s", cmp.Or(email, username, token.Subject)), Expires: token.Expiry}
	claim := claimAt(claims, p.cfg.GroupsClaim)
	if claim == nil && claimAt(claims, "_claim_names."+p.cfg.GroupsClaim) != nil {
		return nil, errGroupsLeftOut
	}
	groups, isList := claim.([]any)
	if !isList {
		groups = []any{claim}
	}
	for _, group := range groups {
		name, _ := group.(string)
		if name != "" && slices.ContainsFunc(Roles, func(role access.Scope) bool { return slices.Contains(p.cfg.Groups[role], name) }) {
			person.Groups = append(person.Groups, name)
		}
	}
	return person, nil
}

// claimAt returns the claim of a name, or else the member at a path such as realm_access.roles. A name may have dots of its own.
func claimAt(claims map[string]any, path string) any {
	if claim, has := claims[path]; has {
		return claim
	}
	for i, c := range path {
		if inner, nested := claims[path[:i]].(map[string]any); nested && c == '.' {
			return claimAt(inner, path[i+1:])
		}
	}
	return nil
}
