package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"reflect"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/serve/signin"
)

var noSignIn = signin.Config{GroupsClaim: "groups", Lifetime: 12 * time.Hour}

type signInFlags struct {
	cfg    signin.Config
	groups map[access.Scope]*[]string
}

func (o *signInFlags) register(f *pflag.FlagSet) {
	c := &o.cfg
	f.StringVar(&c.Issuer, "oidc-issuer", "", "the `URL` of the OpenID Connect provider at which people sign in")
	f.StringVar(&c.ClientID, "oidc-client-id", "", "the map's `ID` at the provider")
	f.StringVar(&c.SecretFile, "oidc-client-secret-file", "", "the `FILE` with its secret, unless it is a public client")
	f.StringVar(&c.KeyFile, "oidc-key-file", "", "the `FILE` with the key that signs sessions, the same on every node")
	f.StringVar(&c.CAFile, "oidc-ca", "", "the `FILE` with the provider's certificate authority (default: the system's)")
	f.StringVar(&c.URL, "oidc-url", "", "the `URL` at which people open the map, behind a proxy (default: the host that the browser asked)")
	f.StringVar(&c.CookieDomain, "oidc-cookie-domain", "", "a `DOMAIN` whose hosts all get the session's cookie (default: only the host that set it)")
	f.StringSliceVar(&c.Scopes, "oidc-scopes", nil, "what to ask the provider for, as `SCOPE,...` (default: email, profile, and groups if it has that)")
	f.StringVar(&c.GroupsClaim, "oidc-groups-claim", noSignIn.GroupsClaim, "the ID token's `CLAIM` that lists a person's groups")
	f.DurationVar(&c.Lifetime, "oidc-lifetime", noSignIn.Lifetime, "how long a sign-in holds, without the provider")
	o.groups = map[access.Scope]*[]string{}
	for _, role := range signin.Roles {
		o.groups[role] = f.StringSlice(fmt.Sprintf("oidc-%s-groups", role), nil, fmt.Sprintf("who has the role %s, as `GROUP,...`", role))
	}
}

// start returns nil if no flag asks for sign-in.
func (o *signInFlags) start(ctx context.Context, credentials *access.Credentials, log *slog.Logger) (*signin.Service, error) {
	cfg := o.cfg
	cfg.Groups = map[access.Scope][]string{}
	for role, groups := range o.groups {
		if len(*groups) > 0 {
			cfg.Groups[role] = *groups
		}
	}
	if reflect.DeepEqual(o.cfg, noSignIn) && len(cfg.Groups) == 0 {
		return nil, nil
	}
	if credentials == nil {
		return nil, errors.New("sign-in needs --credentials: without them, anyone can do anything")
	}
	service, err := signin.New(cfg, log)
	if err != nil {
		return nil, err
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go service.Follow(ctx, hangups)
	return service, nil
}
