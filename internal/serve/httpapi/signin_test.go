package httpapi

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/serve/signin"
	"github.com/leasemap/leasemap/internal/testkit/signintest"
)

// A signInFixture has credentials, a provider and a log.
type signInFixture struct {
	*fixture
	provider     *signintest.Provider
	dir, logFile string
}

func orPanic[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newSignInFixture(t *testing.T) signInFixture {
	f := signInFixture{provider: signintest.Start(t), dir: t.TempDir(), logFile: filepath.Join(t.TempDir(), "log")}
	host := orPanic(access.Issue(f.dir, access.Host{"127.0.0.1"}))[0].Dir
	orPanic(access.AddToken(f.dir, access.Admin, "deploys"))
	f.fixture = newFixture(t, orPanic(access.Load(host)))
	cfg, log := f.server.Config, orPanic(os.Create(f.logFile))
	t.Cleanup(func() { log.Close() })
	cfg.Log = slog.New(slog.NewJSONHandler(log, nil))
	cfg.SignIn = orPanic(signin.New(signin.Config{
		Issuer: f.provider.URL, ClientID: signintest.ClientID, KeyFile: f.provider.KeyFile, SecretFile: f.provider.SecretFile, GroupsClaim: "groups", Lifetime: time.Hour,
		Groups: map[access.Scope][]string{access.Read: {"read"}, access.Flows: {"flows"}, access.Leases: {"leases"}, access.Admin: {"admin"}},
	}, slog.New(slog.DiscardHandler)))
	f.server = newServer(cfg, defaultPatience)
	return f
}

// cookie signs a user in.
func (f signInFixture) cookie(user string) string {
	visit := func(address, cookie string) (next, newCookie string) {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, address, nil)
		r.Header.Set("Cookie", cookie)
		f.server.ServeHTTP(w, r)
		set := w.Header().Values("Set-Cookie")
		newCookie, _, _ = strings.Cut(set[len(set)-1], ";")
		return w.Header().Get("Location"), newCookie
	}
	page, attempt := visit(api.SignInPath, "")
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.PostForm(page, url.Values{"user": {user}})
	if err != nil {
		f.t.Fatal(err)
	}
	defer response.Body.Close()
	_, session := visit(response.Header.Get("Location"), attempt)
	return session
}

func (f signInFixture) bearer(file string) string {
	return "Bearer " + orPanic(access.ReadToken(filepath.Join(f.dir, file)))
}

const drain = `{"action": "drain", "name": "b"}`

func TestGroupOpensJustWhatItsRolesTokenDoes(t *testing.T) {
	f := newSignInFixture(t)
	refusal := func(line string, headers ...string) int {
		if status := f.do(line, "", headers...).status; status == 401 || status == 403 {
			return status
		}
		return 0
	}
	for _, role := range signin.Roles {
		ways := [][]string{{"Authorization", "Bearer " + f.provider.IDToken("ada "+string(role), nil)}}
		if role == access.Read || role == access.Admin {
			ways = append(ways, []string{"Cookie", f.cookie("ada " + string(role))})
		}
		for _, rt := range f.server.routes {
			line := rt.method + " " + rt.path
			want := refusal(line, "Authorization", f.bearer(role.TokenFile()))
			for _, headers := range ways {
				if got := refusal(line, headers...); got != want || got == 401 {
					t.Errorf("%s: %s by its %s gets %d, and by token %d", line, role, headers[0], got, want)
				}
			}
		}
	}
	for _, user := range signintest.BadUsers {
		f.want(401, "nor a valid ID token", "GET /v1/edges", "", "Authorization", "Bearer "+f.provider.IDToken(user+" admin", nil))
	}
	if got := f.want(401, "sign-in or a token", "GET /v1/edges", "").header.Get(api.SignInHeader); got != "v1/signin" {
		t.Errorf("a browser is told to sign in at %q", got)
	}
}

func TestStreamEndsWithItsIDToken(t *testing.T) {
	f, r := newSignInFixture(t), httptest.NewRequest(http.MethodGet, "/v1/flows/stream", nil)
	expires := time.Now().Add(time.Hour).Truncate(time.Second)
	r.Header.Set("Authorization", "Bearer "+f.provider.IDToken("ada flows", map[string]any{"exp": expires.Unix()}))
	rt, _ := f.server.find(r)
	if c, refusal := f.server.admit(r, rt); refusal != nil || !c.grant.Use(expires.Add(-time.Second)) || c.grant.Use(expires) {
		t.Errorf("the grant does not last just as long as the token: %v", refusal)
	}
}

func TestOtherSitesPagesCannotUseASession(t *testing.T) {
	f := newSignInFixture(t)
	cookie := []string{"Cookie", f.cookie("ada admin")}
	for _, headers := range [][]string{
		{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}, // A form or a link.
		{"Sec-Fetch-Site", "same-site"},
		{"Origin", "https://other.example"},
		{"Origin", "null"},
	} {
		for _, rt := range f.server.routes {
			if rt.method == http.MethodPost || rt.path == api.BackupPath || rt.path == "/debug/pprof/" {
				f.want(403, "other sites", rt.method+" "+rt.path, drain, slices.Concat(cookie, headers)...)
			}
		}
	}
	if got := f.node.told(); got != "" {
		t.Errorf("the node was told: %s", got)
	}
	f.want(403, "other sites", "GET /v1/edges", "", append(cookie, "Sec-Fetch-Site", "same-site", "Sec-Fetch-Dest", "script")...)
	f.want(200, "edges", "GET /v1/edges", "", append(cookie, "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document")...)
	f.want(200, "ok", "POST /v1/nodes", drain, append(cookie, "Sec-Fetch-Site", "same-origin", "Origin", "https://proxy.example")...)
}

func TestOrdersAreLoggedWithWhoGaveThem(t *testing.T) {
	f, seen := newSignInFixture(t), 0
	logged := func(want ...string) {
		t.Helper()
		log := string(orPanic(os.ReadFile(f.logFile)))
		if lines := slices.Collect(strings.Lines(log[seen:])); !slices.EqualFunc(lines, want, strings.Contains) {
			t.Errorf("the log has\n%swant %q", cmp.Or(log[seen:], "nothing\n"), want)
		}
		seen = len(log)
	}
	const order = `"order":{"action":"drain","name":"b"}`
	f.want(200, "ok", "POST /v1/nodes", drain, "Cookie", f.cookie("ada admin"))
	logged(`"by":"person","who":"ada@example.com","subject":"id-ada",`+order+"}", order+`,"status":200`)
	f.want(200, "ok", "POST /v1/nodes", drain, "Authorization", f.bearer("tokens/admin/deploys.token"))
	logged(`"by":"token","who":"admin/deploys",`+order+"}", order+`,"status":200`)
	f.want(403, "needs the role admin", "POST /v1/tickets", "{}", "Cookie", f.cookie("bob read"))
	logged(`"who":"bob@example.com","subject":"id-bob","status":403`)
	f.want(403, "forbidden", "POST /v1/nodes", drain, "Authorization", f.bearer("read.token"))
	logged(`"who":"read/default","status":403`)

	admin := []string{"Authorization", f.bearer("admin.token")}
	f.do("POST /v1/regions", `{"action": "add", "name": "west", "token": "the other region's secret"}`, admin...)
	logged(`"order":{"action":"add","name":"west"}}`, `"order":{"action":"add","name":"west"},"status"`)
	f.do("POST /v1/tickets", `{"region": {"action": "add", "name": "west", "token": "the other region's secret"}}`, admin...)
	logged()
	f.want(400, "invalid", "POST /v1/settings", "{", admin...)
	logged(`"order":null}`, `"order":null,"status":400`)
	f.do("GET /v1/backup", "", admin...)
	logged(`"who":"admin/default"`)
	f.want(401, "unauthenticated", "POST /v1/nodes", drain)
	f.want(200, "edges", "GET /v1/edges", "", admin...)
	f.want(200, "saved", "POST /v1/flows", batchOf(goodFlow), admin...)
	logged()
}
