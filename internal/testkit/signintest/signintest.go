// Package signintest runs an OpenID provider on loopback. It holds its one client to the code flow with PKCE.
package signintest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"
)

// ClientID is the provider's one client.
const ClientID = "leasemap"

const clientSecret, keyID = "the client's secret", "1"

// BadUsers get ID tokens with the flaw that they are named for.
var BadUsers = []string{"expired", "forged", "other-audience", "other-issuer"}

// A Provider signs in whoever types a name, with the groups after it: "ada oncall sre".
type Provider struct {
	URL string
	// SecretFile and KeyFile are for the client.
	SecretFile, KeyFile string
	// Down makes it drop every request.
	Down atomic.Bool
	// Public makes its client one that has no secret, and so may send none.
	Public atomic.Bool

	key, forgersKey *ecdsa.PrivateKey
	// codes has the query that each unused code was given for.
	codes sync.Map
}

// Start runs a provider until the test ends.
func Start(tb testing.TB) *Provider {
	tb.Helper()
	p := &Provider{SecretFile: WriteFile(tb, clientSecret), KeyFile: WriteFile(tb, rand.Text()+rand.Text()), key: newKey(tb), forgersKey: newKey(tb)}
	described := &oidctest.Server{Algorithms: []string{oidc.ES256}, PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Public(), KeyID: keyID, Algorithm: oidc.ES256}}}
	mux := http.NewServeMux()
	mux.Handle("/", described)
	mux.HandleFunc("GET /auth", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><form method=post><input name=user></form><h1>Who are you?</h1>`)
	})
	mux.HandleFunc("POST /auth", p.authorize)
	mux.HandleFunc("POST /token", p.redeem)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.Down.Load() {
			panic(http.ErrAbortHandler)
		}
		mux.ServeHTTP(w, r)
	}))
	p.URL = "http://" + server.Listener.Addr().String()
	described.SetIssuer(p.URL)
	server.Start()
	tb.Cleanup(server.Close)
	return p
}

// WriteFile returns a new file with the lines.
func WriteFile(tb testing.TB, lines ...string) string {
	tb.Helper()
	file := filepath.Join(tb.TempDir(), "secret")
	if err := os.WriteFile(file, []byte(strings.Join(lines, "\n")+"\n"), 0o600); err != nil {
		tb.Fatal(err)
	}
	return file
}

func newKey(tb testing.TB) *ecdsa.PrivateKey {
	tb.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		tb.Fatal(err)
	}
	return key
}

func (p *Provider) authorize(w http.ResponseWriter, r *http.Request) {
	asked, code := r.URL.Query(), rand.Text()
	if asked.Get("client_id") != ClientID || asked.Get("response_type") != "code" || asked.Get("code_challenge_method") != "S256" ||
		asked.Get("state") == "" || asked.Get("nonce") == "" || !strings.HasPrefix(asked.Get("scope"), oidc.ScopeOpenID) {
		http.Error(w, "this is not the code flow with PKCE, a state and a nonce", http.StatusBadRequest)
		return
	}
	asked.Set("user", r.PostFormValue("user"))
	p.codes.Store(code, asked)
	http.Redirect(w, r, asked.Get("redirect_uri")+"?"+url.Values{"code": {code}, "state": asked["state"]}.Encode(), http.StatusSeeOther)
}

func (p *Provider) redeem(w http.ResponseWriter, r *http.Request) {
	stored, _ := p.codes.LoadAndDelete(r.PostFormValue("code"))
	asked, _ := stored.(url.Values)
	if !p.fromClient(r) || r.PostFormValue("redirect_uri") != asked.Get("redirect_uri") ||
		oauth2.S256ChallengeFromVerifier(r.PostFormValue("code_verifier")) != asked.Get("code_challenge") {
		http.Error(w, "invalid_grant", http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]string{
		"access_token": "unused", "token_type": "Bearer", "id_token": p.IDToken(asked.Get("user"), map[string]any{"nonce": asked.Get("nonce")}),
	})
}

func (p *Provider) fromClient(r *http.Request) bool {
	id, secret, sent := r.BasicAuth()
	if p.Public.Load() {
		return !sent && r.PostFormValue("client_id") == ClientID
	}
	return id == ClientID && secret == url.QueryEscape(clientSecret)
}

// IDToken returns one for a name and the groups after it, with more claims.
func (p *Provider) IDToken(user string, more map[string]any) string {
	name, groups, _ := strings.Cut(user, " ")
	key, claims := p.key, map[string]any{
		"iss": p.URL, "aud": ClientID, "exp": time.Now().Add(time.Hour).Unix(),
		"sub": "id-" + name, "email": name + "@example.com", "groups": strings.Fields(groups),
	}
	maps.Copy(claims, more)
	switch name {
	case "expired":
		claims["exp"] = time.Now().Add(-time.Minute).Unix()
	case "forged":
		key = p.forgersKey
	case "other-audience":
		claims["aud"] = "wiki"
	case "other-issuer":
		claims["iss"] = p.URL + "/other"
	}
	text, _ := json.Marshal(claims)
	return oidctest.SignIDToken(key, keyID, oidc.ES256, string(text))
}
