package httpapi

import (
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/serve/signin"
)

var errOtherSite = api.Errorf(api.CodeForbidden, "a sign-in does not hold for requests from other sites' pages")

func (s *server) signInRoutes() []*route {
	if s.SignIn == nil {
		return nil
	}
	return []*route{{
		method: http.MethodGet, path: api.SignInPath, raw: http.HandlerFunc(s.SignIn.Begin),
		summary: "Send a browser to the sign-in provider, and then to the map's page with this request's query",
	}, {
		method: http.MethodGet, path: api.SignInCallbackPath, raw: http.HandlerFunc(s.SignIn.Finish),
		summary: "Take a browser back from the sign-in provider, and give it a session",
	}, {
		method: http.MethodPost, path: api.SignOutPath, post: s.postSignOut, room: newRoom(0, freeBytes, defaultPatience),
		summary: "Have a browser forget its session", answer: api.Done{},
	}}
}

func (s *server) postSignOut(w http.ResponseWriter, r *http.Request, _ *body) reply {
	if !fromOwnPage(r) {
		return refuse(errOtherSite)
	}
	s.SignIn.SignOut(w, r)
	return done(nil)
}

// fromOwnPage believes the browser first, since a proxy may have changed the Host.
func fromOwnPage(r *http.Request) bool {
	return r.Header.Get("Sec-Fetch-Site") == "same-origin" || !fromOtherSite(r)
}

// admitSession admits a request by its cookie, which a browser adds whichever page asks.
func (s *server) admitSession(r *http.Request, rt *route) (caller, *api.Error) {
	p := s.SignIn.Session(r)
	switch {
	case p == nil:
		return caller{}, api.Errorf(api.CodeUnauthenticated, "this cluster needs a sign-in or a token: send Authorization: Bearer TOKEN")
	case !followsLink(r, rt) && !fromOwnPage(r):
		return caller{}, errOtherSite
	}
	return s.admitPerson(p, rt)
}

func (s *server) admitIDToken(r *http.Request, rt *route, token string) (caller, *api.Error) {
	p, err := s.SignIn.Verify(r.Context(), token)
	switch {
	case errors.Is(err, signin.ErrProvider):
		return caller{}, api.Errorf(api.CodeUnavailable, "the ID token can't be checked, since %v; the cluster's own tokens work", signin.ErrProvider)
	case err != nil:
		return caller{}, api.Errorf(api.CodeUnauthenticated, "the token is not one of this cluster's, nor a valid ID token: %.200s", err)
	}
	return s.admitPerson(p, rt)
}

func (s *server) admitPerson(p *signin.Person, rt *route) (caller, *api.Error) {
	if !slices.ContainsFunc(rt.scopes, func(role access.Scope) bool { return s.SignIn.May(p, role) }) {
		return caller{person: p}, api.Errorf(api.CodeForbidden, "%s %s needs the role %v, which no group of %s has", rt.method, rt.path, rt.scopes[0], p.Name)
	}
	return caller{person: p, grant: access.GrantUntil(p.Expires)}, nil
}

// tellOfSignIn tells the map's page who is signed in, or else where to sign in.
func (s *server) tellOfSignIn(h http.Header, r *http.Request, c caller, refusal *api.Error) {
	if c.person != nil {
		h.Set(api.UserHeader, url.PathEscape(c.person.Name))
	} else if s.SignIn != nil && refusal != nil && refusal.Code == api.CodeUnauthenticated {
		h.Set(api.SignInHeader, s.SignIn.Address())
		if s.SignIn.SignedOut(r) {
			h.Set(api.SignedOutHeader, "true")
		}
	}
}
