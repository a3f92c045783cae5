package httpapi

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/serve/signin"
)

// A caller is whom a request came from. It is zero if the request needed no credentials, or had no valid ones.
type caller struct {
	grant *access.Grant
	// At most one of person and token is set. The token's name is looked up only for routes that are logged.
	person *signin.Person
	token  string
}

// admit returns who made the request, and why they may not use the route, if so.
func (s *server) admit(r *http.Request, rt *route) (caller, *api.Error) {
	if s.Credentials == nil {
		return caller{}, s.checkBrowser(r, rt)
	}
	if len(rt.scopes) == 0 {
		return caller{}, nil
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); !strings.EqualFold(scheme, "Bearer") {
		if s.SignIn != nil {
			return s.admitSession(r, rt)
		}
		return caller{}, api.Errorf(api.CodeUnauthenticated, "this cluster needs a token: send Authorization: Bearer TOKEN")
	}
	var c caller
	if rt.room == s.adminCommandRoom || rt.path == api.BackupPath {
		c.token = s.Credentials.Name(token)
	}
	var err error
	for _, scope := range rt.scopes {
		if c.grant, err = s.Credentials.Check(token, scope); err == nil {
			return c, nil
		}
	}
	if errors.Is(err, access.ErrWrongScope) {
		return c, api.Errorf(api.CodeForbidden, "%s %s needs the %v token", rt.method, rt.path, rt.scopes[0])
	}
	if s.SignIn != nil && strings.Count(token, ".") == 2 {
		return s.admitIDToken(r, rt, token)
	}
	return caller{}, api.Errorf(api.CodeUnauthenticated, "the token is not one of this cluster's")
}

// checkBrowser keeps other sites' pages away from a cluster without credentials.
func (s *server) checkBrowser(r *http.Request, rt *route) *api.Error {
	if host := (&url.URL{Host: r.Host}).Hostname(); !s.ownName(strings.TrimSuffix(strings.ToLower(host), ".")) {
		return api.Errorf(api.CodeForbidden, "a cluster without credentials answers only to localhost or an IP address, not to %.100q", host)
	}
	if !followsLink(r, rt) && fromOtherSite(r) {
		return api.Errorf(api.CodeForbidden, "a cluster without credentials takes no requests from other sites' pages")
	}
	return nil
}

// followsLink reports whether someone followed a link to what any reader may see. The page that held it can't read the answer.
func followsLink(r *http.Request, rt *route) bool {
	return r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document" && (len(rt.scopes) == 0 || slices.Contains(rt.scopes, access.Read))
}

// fromOtherSite reports whether a browser made the request for a page of another origin.
func fromOtherSite(r *http.Request) bool {
	site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin")
	_, originHost, _ := strings.Cut(origin, "://")
	return (site != "" && site != "same-origin" && site != "none") || (origin != "" && !strings.EqualFold(originHost, r.Host))
}

// ownName reports whether host is a name that no other site can point at this
// node, which is what DNS rebinding needs.
func (s *server) ownName(host string) bool {
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	return host == "" || host == "localhost" || strings.HasSuffix(host, ".localhost") ||
		slices.ContainsFunc(s.Hosts, func(own string) bool { return strings.EqualFold(own, host) })
}

func fromLoopback(r *http.Request) bool {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	addr, _ := netip.ParseAddr(host)
	return addr.IsLoopback()
}
