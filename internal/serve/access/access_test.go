package access

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/client"
)

func issueAndLoad(t *testing.T, dir string, h Host) *Credentials {
	t.Helper()
	issued, err := Issue(dir, h)
	if err != nil {
		t.Fatal(err)
	}
	c, err := Load(issued[0].Dir)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestEachTokenOpensOnlyItsScope(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	c := issueAndLoad(t, dir, Host{"a.test"})
	for _, have := range scopes {
		token, err := ReadToken(filepath.Join(dir, have.TokenFile()))
		if err != nil {
			t.Fatal(err)
		}
		for _, need := range scopes {
			var want error
			if have != need && have != Admin {
				want = ErrWrongScope
			}
			if _, err := c.Check(token, need); !errors.Is(err, want) {
				t.Errorf("the %s token for %s: got %v, want %v", have, need, err, want)
			}
		}
		for _, wrong := range []string{"", token[:len(token)-1], token + "A"} {
			if _, err := c.Check(wrong, have); !errors.Is(err, ErrUnknownToken) {
				t.Errorf("token %q: got %v", wrong, err)
			}
		}
	}
}

func handshake(client, server *tls.Config, name string) error {
	client = client.Clone()
	client.ServerName = name
	a, b := net.Pipe()
	defer a.Close()
	go func() {
		defer b.Close()
		_, _ = tls.Server(b, server).Write([]byte{1})
	}()
	_, err := tls.Client(a, client).Read(make([]byte, 1))
	return err
}

func TestHostAddedLaterJoinsTheSameCluster(t *testing.T) {
	dir := t.TempDir()
	first := issueAndLoad(t, dir, Host{"a.test"})
	later := issueAndLoad(t, dir, Host{"b.test", "192.0.2.7"})
	probe, err := client.LoadCA(filepath.Join(dir, CAFile))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(handshake(first.PeerTLS(), later.PeerTLS(), "192.0.2.7"), handshake(probe, later.ServerTLS(), "b.test")); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(first.now.Load().tokens, later.now.Load().tokens) {
		t.Error("the tokens changed")
	}
	if first.Require("localhost") != nil || first.Require("b.test") == nil {
		t.Error("a certificate should cover its own host and loopback, and no other")
	}
}

func TestSecretsArePrivateAndHostsDoNotGetTheAuthoritysKey(t *testing.T) {
	dir := t.TempDir()
	issueAndLoad(t, dir, Host{"a.test"})
	for _, name := range []string{caKeyFile, Admin.TokenFile(), "hosts/a.test/" + nodeKeyFile} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, "hosts/a.test", caKeyFile)); err == nil {
		t.Error("the host has the authority's key")
	}
}

func TestMistakesAreExplained(t *testing.T) {
	dir := t.TempDir()
	host := filepath.Join(dir, "hosts/a.test")
	issueAndLoad(t, dir, Host{"a.test"})
	if err := os.WriteFile(filepath.Join(host, Read.TokenFile()), []byte("\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for want, err := range map[string]error{
		"its own directory":      errorOf(Load(dir)),
		"shorter than":           errorOf(Load(host)),
		"that was first made":    errorOf(Issue(host, Host{"b.test"})),
		"any scheme or port":     errorOf(Issue(dir, Host{"b.test:7400"})),
		`"../b" is not a host n`: errorOf(Issue(dir, Host{"../b"})),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
