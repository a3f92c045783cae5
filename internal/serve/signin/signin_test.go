package signin

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/testkit/signintest"
)

const site = "https://a.map.test"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func configFor(p *signintest.Provider, changes ...func(*Config)) Config {
	cfg := Config{
		Issuer: p.URL, ClientID: signintest.ClientID, KeyFile: p.KeyFile, SecretFile: p.SecretFile, GroupsClaim: "groups", Lifetime: 12 * time.Hour,
		Groups: map[access.Scope][]string{access.Read: {"oncall"}, access.Flows: {"importers"}, access.Admin: {"sre"}},
	}
	for _, change := range changes {
		change(&cfg)
	}
	return cfg
}

func newNode(p *signintest.Provider, changes ...func(*Config)) *Service {
	return must(New(configFor(p, changes...), slog.New(slog.DiscardHandler)))
}

// A browser keeps cookies. It calls nodes' handlers itself, and the provider over loopback.
type browser struct{ jar *cookiejar.Jar }

func newBrowser() browser { return browser{must(cookiejar.New(nil))} }

func (b browser) request(address string) *http.Request {
	r := httptest.NewRequest(http.MethodGet, address, nil)
	for _, c := range b.jar.Cookies(r.URL) {
		r.AddCookie(c)
	}
	return r
}

// visit returns where a node sends the browser next. A proxy takes /maps from the start of a path.
func (b browser) visit(serve http.HandlerFunc, address string) string {
	w, r, u := httptest.NewRecorder(), b.request(address), must(url.Parse(address))
	r.URL.Path = strings.TrimPrefix(r.URL.Path, "/maps")
	serve(w, r)
	for _, line := range w.Header().Values("Set-Cookie") {
		b.jar.SetCookies(u, []*http.Cookie{must(http.ParseSetCookie(line))})
	}
	return must(u.Parse(w.Header().Get("Location"))).String()
}

// typeName returns where the provider's page sends the browser.
func typeName(page, user string) string {
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	if !strings.HasPrefix(page, "http://127.0.0.1:") {
		panic("the browser was sent to " + page)
	}
	response, err := client.PostForm(page, url.Values{"user": {user}})
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return must(response.Location()).String()
}

func (b browser) signIn(s *Service, user string) string {
	return b.visit(s.Finish, typeName(b.visit(s.Begin, site+api.SignInPath+"?service=db"), user))
}

func (b browser) want(t *testing.T, story string, s *Service, address string, signedIn bool) {
	t.Helper()
	if p := s.Session(b.request(address)); (p != nil) != signedIn {
		t.Errorf("%s: the session is %+v", story, p)
	}
}

func wantPage(t *testing.T, story, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("%s: the browser ends at %s, want %s", story, got, want)
	}
}

func TestSessionNeedsNeitherItsNodeNorTheProvider(t *testing.T) {
	p, b := signintest.Start(t), newBrowser()
	callback := typeName(b.visit(newNode(p).Begin, site+api.SignInPath+"?service=db"), "ada oncall")
	wantPage(t, "finished by another node", b.visit(newNode(p).Finish, callback), site+"/?service=db")

	p.Down.Store(true)
	s := newNode(p)
	if ada := s.Session(b.request(site)); ada == nil || ada.Name != "ada@example.com" || ada.Subject != "id-ada" || s.May(ada, access.Admin) {
		t.Errorf("a node that never reached the provider has the session %+v", ada)
	}
	wantPage(t, "a new sign-in", newBrowser().visit(s.Begin, site+api.SignInPath+"?service=db"), site+"/?service=db#signin-provider")
	expires := s.Session(b.request(site)).Expires
	if left := time.Until(expires); left < 11*time.Hour || left > 12*time.Hour {
		t.Errorf("a session of 12 hours has %v left", left)
	}
	s.now = func() time.Time { return expires.Add(-time.Second) }
	b.want(t, "long after the ID token's expiry", s, site, true)
	s.now = func() time.Time { return expires }
	b.want(t, "at its own expiry", s, site, false)
}

// The provider takes a code only once, so the first request must be right.
func TestPublicClientSendsNoSecret(t *testing.T) {
	p := signintest.Start(t)
	p.Public.Store(true)
	s := newNode(p, func(c *Config) { c.SecretFile = "" })
	wantPage(t, "a public client", newBrowser().signIn(s, "ada oncall"), site+"/?service=db")
}

func TestBadIDTokensAreRefused(t *testing.T) {
	p := signintest.Start(t)
	s := newNode(p)
	for _, user := range signintest.BadUsers {
		b := newBrowser()
		wantPage(t, user, b.signIn(s, user+" sre"), site+"/?service=db#signin-refused")
		b.want(t, user, s, site, false)
		if _, err := s.Verify(t.Context(), p.IDToken(user+" sre", nil)); err == nil || errors.Is(err, ErrProvider) {
			t.Errorf("%s as a bearer token: %v", user, err)
		}
	}
	const algNone = "eyJhbGciOiJub25lIn0"
	if _, err := s.Verify(t.Context(), algNone+"."+strings.Split(p.IDToken("ada sre", nil), ".")[1]+"."); err == nil {
		t.Error("an unsigned token was taken")
	}
}

func TestAnIDTokenMustHaveBeenIssuedToThisClient(t *testing.T) {
	p := signintest.Start(t)
	s, both := newNode(p), []string{"wiki", signintest.ClientID}
	for _, c := range []struct {
		claims map[string]any
		taken  bool
	}{
		{map[string]any{"aud": both}, false},
		{map[string]any{"aud": both, "azp": "wiki"}, false},
		{map[string]any{"azp": "wiki"}, false},
		{map[string]any{"aud": both, "azp": signintest.ClientID}, true},
		{map[string]any{"aud": both[1:]}, true},
	} {
		if _, err := s.Verify(t.Context(), p.IDToken("ada sre", c.claims)); (err == nil) != c.taken {
			t.Errorf("%v: %v", c.claims, err)
		}
	}
}

func TestIDTokensNeedTheProviderOnlyForItsKeys(t *testing.T) {
	p := signintest.Start(t)
	token, fresh, keyless, warm := p.IDToken("ada sre", nil), newNode(p), newNode(p), newNode(p)
	must(warm.Verify(t.Context(), token))
	must(warm.provider.discover(t.Context()))
	must(keyless.provider.discover(t.Context()))
	p.Down.Store(true)
	for s, want := range map[*Service]error{fresh: ErrProvider, keyless: ErrProvider, warm: nil} {
		if _, err := s.Verify(t.Context(), token); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestCodeIsBoundToItsAttempt(t *testing.T) {
	s := newNode(signintest.Start(t))
	with := func(address, name, value string) string {
		return strings.Replace(address, must(url.Parse(address)).Query().Get(name), value, 1)
	}
	ada, eve := newBrowser(), newBrowser()
	begin := func(b browser) string { return b.visit(s.Begin, site+api.SignInPath) }
	adas := must(url.Parse(begin(ada))).Query()
	// This code has even the right nonce, so only its challenge tells it apart.
	eves := typeName(with(begin(eve), "nonce", adas.Get("nonce")), "eve oncall")
	wantPage(t, "another browser's callback", ada.visit(s.Finish, eves), site+"/#signin-again")
	wantPage(t, "another browser's code", ada.visit(s.Finish, with(eves, "state", adas.Get("state"))), site+"/#signin-refused")
	wantPage(t, "another nonce", ada.visit(s.Finish, typeName(with(begin(ada), "nonce", "other"), "ada oncall")), site+"/#signin-refused")
	wantPage(t, "the provider's refusal", ada.visit(s.Finish, typeName(begin(ada), "ada oncall")+"&error=access_denied"), site+"/#signin-refused")
	late := typeName(begin(ada), "ada oncall")
	s.now = func() time.Time { return time.Now().Add(attemptLifetime) }
	wantPage(t, "an old attempt", ada.visit(s.Finish, late), site+"/#signin-again")
	ada.want(t, "after all those", s, site, false)

	s.now = time.Now
	wantPage(t, "in time", ada.visit(s.Finish, late), site+"/")
	wantPage(t, "a second time", ada.visit(s.Finish, late), site+"/#signin-again")
}

func TestBrowserReturnsOnlyToTheMap(t *testing.T) {
	p := signintest.Start(t)
	for home, s := range map[string]*Service{site: newNode(p), site + "/maps": newNode(p, func(c *Config) { c.URL = site + "/maps/" })} {
		for _, view := range []string{"service=shop%2Fdb&hide=a&hide=%3Cb%3E&to=2027-01-05T03:00:00%2B01:00", "//other.test", "next=https://other.test/", `/\other.test/../..`} {
			b := newBrowser()
			wantPage(t, view, b.visit(s.Finish, typeName(b.visit(s.Begin, home+api.SignInPath+"?"+view), "ada oncall")), home+"/?"+view)
		}
		long := "?hide=" + strings.Repeat("x", maxCookieBytes)
		wantPage(t, "a long link", newBrowser().visit(s.Begin, home+api.SignInPath+long), home+"/#signin-long")
	}
}

func TestHeadersFitAProxysBuffer(t *testing.T) {
	p := signintest.Start(t)
	for _, host := range []int{1, 550, 900} {
		for _, view := range []string{strings.Repeat("x", 600), strings.Repeat("x", 1000), strings.Repeat("x", 5000), strings.Repeat("&", 400)} {
			w, r := httptest.NewRecorder(), newBrowser().request("https://"+strings.Repeat("h", host)+api.SignInPath+"?"+view)
			for i := range 100 {
				r.AddCookie(&http.Cookie{Name: hostPrefix + attemptPurpose + strings.Repeat("n", 39+i%2*1000), Value: strings.Repeat("v", 100)})
			}
			newNode(p).Begin(w, r)
			const serversOwn = 200
			var headers strings.Builder
			if must(0, w.Header().Write(&headers)); headers.Len()+serversOwn > 4096 {
				t.Errorf("a host of %d bytes and a view of %d get %d bytes of headers", host, len(view), headers.Len())
			}
		}
	}
}

func TestTabsSignInSideBySideWithinBoundedCookies(t *testing.T) {
	s, b := newNode(signintest.Start(t)), newBrowser()
	var pages []string
	for tab := range 12 {
		pages = append(pages, b.visit(s.Begin, fmt.Sprint(site, api.SignInPath, "?tab=", tab)))
	}
	wantPage(t, "the oldest", b.visit(s.Finish, typeName(pages[0], "ada oncall")), site+"/#signin-again")
	for _, tab := range []int{8, 11} {
		wantPage(t, "a newer one", b.visit(s.Finish, typeName(pages[tab], "ada oncall")), fmt.Sprint(site, "/?tab=", tab))
	}
}

func TestGroupsGiveRoles(t *testing.T) {
	p := signintest.Start(t)
	s := newNode(p)
	byEmail := newNode(p, func(c *Config) { c.GroupsClaim, c.Groups[access.Read] = "email", []string{"ada@example.com"} })
	nested := newNode(p, func(c *Config) { c.GroupsClaim = "https://id.test/access.roles" })
	for _, c := range []struct {
		s      *Service
		claims map[string]any
		want   string
	}{
		{s, map[string]any{"groups": []string{"sales", "oncall"}}, "[read]"},
		{s, map[string]any{"groups": []string{"importers", "oncall"}}, "[read flows]"},
		{s, map[string]any{"groups": "sre"}, "[read flows leases admin]"},
		{s, map[string]any{"groups": []any{"SRE", "admin", "", 7}}, "[]"},
		{s, map[string]any{"groups": nil}, "[]"},
		{nested, map[string]any{"https://id.test/access.roles": "oncall"}, "[read]"},
		{nested, map[string]any{"https://id.test/access": map[string]any{"roles": []string{"oncall"}}}, "[read]"},
		{nested, map[string]any{"https://id.test/access": "oncall", "roles": "oncall"}, "[]"},
		{byEmail, map[string]any{"email_verified": true}, "[read]"},
		{byEmail, map[string]any{"email_verified": false}, "[]"},
	} {
		person, roles := must(c.s.Verify(t.Context(), p.IDToken("ada", c.claims))), []access.Scope{}
		for _, role := range Roles {
			if c.s.May(person, role) {
				roles = append(roles, role)
			}
		}
		if fmt.Sprint(roles) != c.want {
			t.Errorf("%v gives %v, want %s", c.claims, roles, c.want)
		}
	}
	b := newBrowser()
	wantPage(t, "no reader", b.signIn(s, "ada sales importers"), site+"/?service=db#signin-role")
	wantPage(t, "more groups than a cookie holds", b.signIn(s, "ada "+strings.Repeat("sales ", 2000)+"oncall"), site+"/?service=db")
	b.want(t, "a reader", s, site, true)
	b.want(t, "a group that has lost its role", newNode(p, func(c *Config) { delete(c.Groups, access.Read) }), site, false)
}

func TestGroupsThatTheProviderLeftOutAreNamedAsTheCause(t *testing.T) {
	p := signintest.Start(t)
	_, err := newNode(p).Verify(t.Context(), p.IDToken("ada", map[string]any{"groups": nil, "_claim_names": map[string]string{"groups": "src1"},
		"_claim_sources": map[string]any{"src1": map[string]string{"endpoint": "https://id.test/groups"}}}))
	if problemOf(err) != noGroups {
		t.Errorf("got %v", err)
	}
}

func TestAMistypedIssuerIsNoOutage(t *testing.T) {
	p := signintest.Start(t)
	wantPage(t, "a last slash", newBrowser().signIn(newNode(p, func(c *Config) { c.Issuer += "/" }), "ada oncall"), site+"/?service=db")
	s := newNode(p, func(c *Config) { c.Issuer = strings.Replace(c.Issuer, "127.0.0.1", "localhost", 1) })
	wantPage(t, "another name", newBrowser().visit(s.Begin, site+api.SignInPath), site+"/#signin-issuer")
}

func TestOnlyTheKeyMakesASession(t *testing.T) {
	p := signintest.Start(t)
	s, ada, eve := newNode(p), newBrowser(), newBrowser()
	newKey := strings.Repeat("k", minKeyBytes)
	replaced := newNode(p, func(c *Config) { c.KeyFile = signintest.WriteFile(t, newKey) })
	ada.signIn(s, "ada oncall")
	eve.signIn(replaced, "eve sre")
	own, other := ada.request(site).Cookies()[0], eve.request(site).Cookies()[0]
	for story, value := range map[string]string{
		"another key's":    other.Value,
		"changed groups":   strings.Replace(own.Value, strings.Split(own.Value, ".")[1], strings.Split(other.Value, ".")[1], 1),
		"another purpose":  must(s.newCookie(ada.request(site), attemptPurpose, Person{Groups: []string{"sre"}}, time.Hour)).Value,
		"an ID token":      p.IDToken("eve sre", nil),
		"not a JWT at all": "sre",
	} {
		r := newBrowser().request(site)
		if r.AddCookie(&http.Cookie{Name: own.Name, Value: value}); s.Session(r) != nil {
			t.Errorf("%s passes for a session", story)
		}
	}
	ada.want(t, "another client", newNode(p, func(c *Config) { c.ClientID = "wiki" }), site, false)

	reloads := make(chan os.Signal)
	go s.Follow(t.Context(), reloads)
	setKeys := func(keys ...string) {
		if err := os.Rename(signintest.WriteFile(t, keys...), p.KeyFile); err != nil {
			t.Fatal(err)
		}
		reloads <- os.Interrupt
		reloads <- os.Interrupt // It is taken once the first reload has ended.
	}
	setKeys(newKey, string(must(os.ReadFile(p.KeyFile))))
	setKeys("a key that is cut short")
	ada.want(t, "the second key", s, site, true)
	eve.want(t, "the first key", s, site, true)
	setKeys(newKey)
	ada.want(t, "a removed key", s, site, false)
}

func TestWhereACookieHolds(t *testing.T) {
	p := signintest.Start(t)
	for _, domain := range []string{"", "map.test", "elsewhere.test"} {
		s, b := newNode(p, func(c *Config) { c.CookieDomain = domain }), newBrowser()
		neighbour := newNode(p, func(c *Config) {
			c.CookieDomain, c.KeyFile = domain, signintest.WriteFile(t, strings.Repeat("k", minKeyBytes))
		})
		b.signIn(s, "ada oncall")
		b.signIn(neighbour, "ada oncall")
		b.want(t, domain+": beside another cluster's", s, site, true)
		b.want(t, domain+": at another node's name", s, "https://b.map.test", domain == "map.test")
		b.visit(s.SignOut, site+api.SignOutPath)
		b.want(t, domain+": signed out", s, site, false)
		if here, there := s.SignedOut(b.request(site)), s.SignedOut(b.request("https://b.map.test")); !here || there != (domain == "map.test") {
			t.Errorf("%s: the sign-out is known here: %v, and at another node's name: %v", domain, here, there)
		}
		if b.signIn(s, "ada oncall"); s.SignedOut(b.request(site)) {
			t.Errorf("%s: the sign-out outlasts a sign-in", domain)
		}
	}
}

func TestBadConfigIsRefused(t *testing.T) {
	p := signintest.Start(t)
	for want, change := range map[string]func(*Config){
		"sign-in needs":          func(c *Config) { c.KeyFile = "" },
		"not an https://":        func(c *Config) { c.Issuer = "http://id.test" },
		"nobody could":           func(c *Config) { c.Groups = nil },
		"--oidc-lifetime":        func(c *Config) { c.Lifetime = 0 },
		"not an address such as": func(c *Config) { c.URL = "map.test" },
		"not a domain":           func(c *Config) { c.CookieDomain = "https://map.test" },
		"is not in":              func(c *Config) { c.URL, c.CookieDomain = "https://roadmap.test", "map.test" },
		"at least 32":            func(c *Config) { c.KeyFile = p.SecretFile },
		"no client secret":       func(c *Config) { c.SecretFile = signintest.WriteFile(t) },
		"no PEM":                 func(c *Config) { c.CAFile = p.SecretFile },
	} {
		if _, err := New(configFor(p, change), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
