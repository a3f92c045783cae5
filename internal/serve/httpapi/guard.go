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
)

// admit returns the grant of the request's token, if it needs one, or why it may not use the route.
func (s *server) admit(r *http.Request, rt *route) (*access.Grant, *api.Error) {
	if s.Credentials == nil {
		return nil, s.checkBrowser(r, rt)
	}
	if len(rt.scopes) == 0 {
		return nil, nil
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, api.Errorf(api.CodeUnauthenticated, "this cluster needs a token: send Authorization: Bearer TOKEN")
	}
	var err error
	for _, scope := range rt.scopes {
		var grant *access.Grant
		if grant, err = s.Credentials.Check(strings.TrimSpace(token), scope); err == nil {
			return grant, nil
		}
	}
	if errors.Is(err, access.ErrWrongScope) {
		return nil, api.Errorf(api.CodeForbidden, "%s %s needs the %v token", rt.method, rt.path, rt.scopes[0])
	}
	return nil, api.Errorf(api.CodeUnauthenticated, "the token is not one of this cluster's")
}

// checkBrowser keeps other sites' pages away from a cluster without credentials.
// With credentials there is no need, as a browser never adds a token by itself.
func (s *server) checkBrowser(r *http.Request, rt *route) *api.Error {
	if host := (&url.URL{Host: r.Host}).Hostname(); !s.ownName(strings.TrimSuffix(strings.ToLower(host), ".")) {
		return api.Errorf(api.CodeForbidden, "a cluster without credentials answers only to localhost or an IP address, not to %.100q", host)
	}
	if r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document" && !slices.Equal(rt.scopes, []access.Scope{access.Admin}) {
		return nil // Someone followed a link. The page that held it can't read the answer.
	}
	site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin")
	_, originHost, _ := strings.Cut(origin, "://")
	if (site != "" && site != "same-origin" && site != "none") || (origin != "" && !strings.EqualFold(originHost, r.Host)) {
		return api.Errorf(api.CodeForbidden, "a cluster without credentials takes no requests from other sites' pages")
	}
	return nil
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
