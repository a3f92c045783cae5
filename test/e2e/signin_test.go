package e2e

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
	"github.com/leasemap/leasemap/internal/testkit/signintest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// Two regions have TLS, tokens and one provider. In the browser each node has a host name of its own, on loopback.
func TestSignInFromALinkHoldsThroughAnIncident(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	dir, provider, start := filepath.Join(t.TempDir(), "credentials"), signintest.Start(t), hoursAgo(1)
	host := must(access.Issue(dir, access.Host{"a.map.localhost", "b.map.localhost", "west.map.localhost", "wiki.map.localhost"}))[0].Dir
	certificate := must(tls.LoadX509KeyPair(filepath.Join(host, "node.pem"), filepath.Join(host, "node.key")))
	key := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	browser := browsertest.Start(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:])))
	ca, regionsToken := filepath.Join(dir, access.CAFile), must(access.ReadToken(must(access.AddToken(dir, access.Regions, "peers"))))

	names, regions, admins := []string{"east", "west"}, []*cluster{}, []*client.Client{}
	for i, name := range names {
		c := planCluster(t, map[string]string{
			"credentials": host, "outage-pause": "1s", "region": name, "region-ranges": fmt.Sprintf("10.%d.0.0/16", i),
			"oidc-issuer": provider.URL, "oidc-client-id": signintest.ClientID, "oidc-client-secret-file": provider.SecretFile, "oidc-key-file": provider.KeyFile,
			"oidc-read-groups": "oncall,support", "oidc-admin-groups": "sre", "oidc-cookie-domain": "map.localhost",
		})
		c.startWith(dir)
		regions, admins = append(regions, c), append(admins, must(client.New(client.Config{Nodes: c.Addrs(), CAFile: ca, TokenFile: filepath.Join(dir, "admin.token")})))
		t.Cleanup(admins[i].Close)
	}
	post := func(region int, path string, body any) {
		t.Helper()
		eventually(t, func() error { return admins[region].Post(t.Context(), path, body, new(any)) })
	}
	for i, name := range names {
		add := api.RegionChange{Action: "add", Name: names[1-i], At: regions[1-i].Addrs(), Token: regionsToken, CA: string(must(os.ReadFile(ca)))}
		eventually(t, func() error { return admins[i].ChangeRegion(t.Context(), add) })
		cart, db := netip.AddrFrom4([4]byte{10, byte(i), 0, 1}), netip.AddrFrom4([4]byte{10, byte(i), 0, 2})
		post(i, "/v1/leases", api.LeaseRequest{Source: name, CompleteBefore: start.Add(time.Minute), Events: []api.Event{
			{Kind: api.Acquire, Time: start, Address: cart, Workload: name + "-cart", Service: name + "-cart"},
			{Kind: api.Acquire, Time: start, Address: db, Workload: name + "-db", Service: "shop/db"},
		}})
		post(i, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: 1, CompleteBefore: start.Add(time.Minute), Flows: []api.Flow{
			{Time: start, Src: netip.AddrPortFrom(cart, 4000), Dst: netip.AddrPortFrom(db, 5432)},
		}})
	}
	east, west := regions[0], regions[1]
	site := func(name, addr string) string {
		return "https://" + strings.Replace(addr, "127.0.0.1", name+".map.localhost", 1)
	}
	view := "/?service=shop%2Fdb&from=" + start.UTC().Format(time.RFC3339) + "&to=" + start.Add(time.Minute).UTC().Format(time.RFC3339)
	link := site("a", east.Addr(0)) + view
	pager := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><a href="%s">map</a><form method=post enctype=text/plain action="%s/v1/settings">
			<input name='{"name": "retention", "value": "99d", "rest": "' value='"}'><button>win</button></form>`, html.EscapeString(link), site("a", east.Addr(0)))
	}))
	pager.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	pager.StartTLS()
	t.Cleanup(pager.Close)
	wantView := func(page browsertest.Tab, address string) {
		t.Helper()
		page.WantText("#callers", "east-cart")
		page.WantText("#callers", "west-cart")
		page.WantTrue(fmt.Sprintf("location.href === %q && document.cookie === ''", address))
	}
	typeName := func(page browsertest.Tab, user string) {
		t.Helper()
		page.WantText("h1", "Who are you?")
		page.Click("input")
		page.Press(user + kb.Enter)
	}

	// A page's link leads to the provider, and from a bad sign-in back to the door.
	page := browsertest.Open(browser, t, pager.URL)
	page.Patience = patience
	page.Click("a")
	for _, user := range signintest.BadUsers {
		typeName(page, user+" sre")
		page.WantText(".door", "The sign-in was refused")
		page.Click("#sign-in")
	}
	typeName(page, "bob sales")
	page.WantText(".door", "None of your groups")
	page.WantNothingCutOff("sign-in")
	page.Click("#sign-in")
	typeName(page, "ada sre")
	wantView(page, link)

	// A page of the cookie's own domain gives no order, and her ID token does.
	page.Do(chromedp.Navigate(strings.Replace(pager.URL, "127.0.0.1", "wiki.map.localhost", 1)))
	page.Click("button")
	page.WantText("body", "other sites")
	run(t, "settings", "set", "retention", "98d", "--to", east.Addr(0), "--ca", ca, "--token", provider.IDToken("ada sre", nil))
	var logs string
	for node := range east.Nodes() {
		logs += string(must(os.ReadFile(filepath.Join(filepath.Dir(east.DataDir(node)), "log"))))
	}
	if !strings.Contains(logs, `"who":"ada@example.com","subject":"id-ada","order":{"name":"retention","value":"98d"}`) || strings.Contains(logs, `"99d"`) ||
		!strings.Contains(logs, `"who":"admin/default","order":{"action":"add"`) || strings.Contains(logs, regionsToken) {
		t.Errorf("the logs have the wrong orders:\n%s", logs)
	}

	// The provider is lost, another node starts again, and then her own is lost too.
	provider.Down.Store(true)
	must(0, errors.Join(east.Kill(1), east.Start(1)))
	direct := http.Client{Transport: &http.Transport{TLSClientConfig: must(client.LoadCA(ca)), DisableKeepAlives: true}}
	eventually(t, func() error {
		response, err := direct.Get("https://" + east.Addr(1) + "/readyz")
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return errors.New("the node that started again is not ready")
		}
		return nil
	})
	must(0, east.Kill(0))
	for _, address := range []string{site("b", east.Addr(1)) + view, site("west", west.Addr(0)) + view} {
		page.Do(chromedp.Navigate(address))
		wantView(page, address)
	}

	// Once she has signed out, only a token opens the map.
	page.Click(".brand")
	page.WantText("#user", "ada@example.com")
	page.Click("#user button")
	page.WantText("#sign-in", "Sign in")
	// A page at another host name waits for a click too.
	page.Do(chromedp.Navigate(site("b", east.Addr(1)) + view))
	page.WantText("#sign-in", "Sign in")
	page.WantTrue(`sessionStorage.getItem("leasemap.signInTried") === null`)
	page.Click("#sign-in")
	page.WantText(".door", "The sign-in provider does not answer")
	page.Click(".door input")
	page.Press(must(access.ReadToken(filepath.Join(dir, "read.token"))) + kb.Enter)
	wantView(page, site("b", east.Addr(1))+view)
}
