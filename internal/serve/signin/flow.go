package signin

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/access"
)

// attemptLifetime is how long someone may take at the provider.
const attemptLifetime = time.Hour

// signedOutLifetime is under the 400 days that browsers allow a cookie.
const signedOutLifetime = 365 * 24 * time.Hour

// An attempt is a sign-in under way. The browser keeps it, so any node can finish it, and no other browser can.
type attempt struct {
	// View is the query of the map's page. The browser returns to that page and no other, so there is no open redirect.
	View     string `json:"view"`
	Callback string `json:"callback"`
	Verifier string `json:"verifier"`
	Nonce    string `json:"nonce"`
}

// A problem tells the page why a sign-in failed. The page has the words, so that a link can't supply any.
type problem string

const (
	providerDown problem = "provider"
	linkTooLong  problem = "long"
	noAttempt    problem = "again"
	refused      problem = "refused"
	noRole       problem = "role"
	otherIssuer  problem = "issuer"
	noGroups     problem = "groups"
)

// problemOf returns that of an error on the way to an ID token's person.
func problemOf(err error) problem {
	switch _, mismatch := errors.AsType[*oidc.IssuerMismatchError](err); {
	case mismatch:
		return otherIssuer
	case errors.Is(err, ErrProvider):
		return providerDown
	case errors.Is(err, errGroupsLeftOut):
		return noGroups
	}
	return refused
}

// Begin serves api.SignInPath. It sends the browser to the provider, unless that is down.
func (s *Service) Begin(w http.ResponseWriter, r *http.Request) {
	a := attempt{
		View: r.URL.RawQuery, Callback: cmp.Or(s.cfg.URL, "https://"+r.Host) + api.SignInCallbackPath,
		Verifier: oauth2.GenerateVerifier(), Nonce: rand.Text(),
	}
	if len(a.View) > maxAddressBytes {
		s.fail(w, r, "", linkTooLong, fmt.Errorf("the link's query has over %d bytes", maxAddressBytes))
		return
	}
	d, err := s.provider.discover(r.Context())
	if err != nil {
		s.fail(w, r, a.View, problemOf(err), err)
		return
	}
	state := rand.Text()
	cookie, err := s.newCookie(r, attemptPurpose+state, a, attemptLifetime)
	page := s.oauth(d, a).AuthCodeURL(state, oidc.Nonce(a.Nonce), oauth2.S256ChallengeOption(a.Verifier))
	if len(page) > maxAddressBytes {
		err = fmt.Errorf("the address of the provider's page has over %d bytes", maxAddressBytes)
	}
	if err != nil {
		s.fail(w, r, "", linkTooLong, err)
		return
	}
	s.trimCookies(w, r, attemptPurpose, attemptsBytes-size(cookie))
	http.SetCookie(w, cookie)
	redirect(w, page)
}

// Finish serves api.SignInCallbackPath. It sends the browser to the view that it came from, with a session or a problem.
func (s *Service) Finish(w http.ResponseWriter, r *http.Request) {
	var a attempt
	purpose := attemptPurpose + r.URL.Query().Get("state")
	if s.readCookie(r, purpose, &a).IsZero() {
		s.fail(w, r, "", noAttempt, errors.New("this browser has no sign-in under way with that state"))
		return
	}
	s.trimCookies(w, r, purpose, 0)
	p, err := s.redeem(r, a)
	var cookie *http.Cookie
	if err == nil {
		cookie, err = s.newCookie(r, sessionPurpose, p, s.cfg.Lifetime)
	}
	switch {
	case err != nil:
		s.fail(w, r, a.View, problemOf(err), err)
	case !s.May(p, access.Read):
		s.fail(w, r, a.View, noRole, fmt.Errorf("the claim %q of %s has no group that may read", s.cfg.GroupsClaim, p.Name))
	default:
		s.log.Info("signed in", "who", p.Name, "subject", p.Subject, "groups", p.Groups, "from", r.RemoteAddr)
		s.trimCookies(w, r, signedOutPurpose, 0)
		http.SetCookie(w, cookie)
		redirect(w, pageAt(r, a.View))
	}
}

// redeem trades the request's code for an ID token, and checks that it was made for this attempt.
func (s *Service) redeem(r *http.Request, a attempt) (*Person, error) {
	ctx, query := oidc.ClientContext(r.Context(), s.provider.client), r.URL.Query()
	if query.Has("error") {
		return nil, fmt.Errorf("the provider says %q: %q", query.Get("error"), query.Get("error_description"))
	}
	d, err := s.provider.discover(ctx)
	if err != nil {
		return nil, err
	}
	tokens, err := s.oauth(d, a).Exchange(ctx, query.Get("code"), oauth2.VerifierOption(a.Verifier))
	if err != nil {
		return nil, err
	}
	idToken, _ := tokens.Extra("id_token").(string)
	token, err := s.provider.verify(ctx, idToken)
	if err != nil {
		return nil, err
	}
	if token.Nonce != a.Nonce {
		return nil, errors.New("the ID token has another sign-in's nonce")
	}
	return s.provider.person(token)
}

// SignOut has the browser forget its session, and remember that it has.
func (s *Service) SignOut(w http.ResponseWriter, r *http.Request) {
	s.trimCookies(w, r, sessionPurpose, 0)
	if cookie, err := s.newCookie(r, signedOutPurpose, struct{}{}, signedOutLifetime); err == nil {
		http.SetCookie(w, cookie)
	}
}

// SignedOut reports whether the browser has signed out since it last signed in.
func (s *Service) SignedOut(r *http.Request) bool {
	return !s.readCookie(r, signedOutPurpose, &struct{}{}).IsZero()
}

func (s *Service) oauth(d *discovery, a attempt) *oauth2.Config {
	endpoint := d.endpoint
	if s.cfg.SecretFile == "" { // The library would first try an empty secret, which providers refuse.
		endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return &oauth2.Config{
		ClientID: s.cfg.ClientID, ClientSecret: s.secrets.Load().client,
		Endpoint: endpoint, RedirectURL: a.Callback, Scopes: s.provider.scopes(d),
	}
}

func (s *Service) fail(w http.ResponseWriter, r *http.Request, view string, p problem, err error) {
	if s.failures.Allow() {
		s.log.Warn("a sign-in failed", "error", fmt.Sprintf("%.500s", err), "from", r.RemoteAddr)
	}
	redirect(w, pageAt(r, view)+"#signin-"+string(p))
}

// pageAt returns the map's page relative to the request, so that it is right behind any proxy.
func pageAt(r *http.Request, view string) string {
	page := strings.Repeat("../", strings.Count(r.URL.Path, "/")-1)
	if view == "" {
		return page
	}
	return page + "?" + view
}

// redirect leaves a relative address as it is, unlike http.Redirect.
func redirect(w http.ResponseWriter, to string) {
	h := w.Header()
	h.Set("Location", to)
	h.Set("Cache-Control", "no-store")
	h.Set("Referrer-Policy", "no-referrer")
	w.WriteHeader(http.StatusSeeOther)
}
