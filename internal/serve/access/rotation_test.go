package access

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/credfile"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func errorOf(_ any, err error) error { return err }

func (c *Credentials) reload() error {
	files, err := credfile.Read(hostFiles(c.dir)...)
	return errors.Join(err, c.take(files))
}

func TestOnlyARemovedTokenLosesItsGrant(t *testing.T) {
	dir := t.TempDir()
	c := issueAndLoad(t, dir, Host{"a.test"})
	peer := c.PeerTLS()
	grant := func(name string) *Grant {
		token, err := ReadToken(tokenPath(dir, Flows, name))
		check(t, err)
		g, err := c.Check(token, Flows)
		check(t, err)
		return g
	}
	first := grant("default")
	check(t, errors.Join(errorOf(AddToken(dir, Flows, "east")), c.reload()))
	east := grant("east")
	if !first.Use(time.Now()) {
		t.Error("adding a token ended another's grant")
	}
	check(t, errors.Join(RemoveToken(dir, Flows, "default"), c.reload()))
	if first.Use(time.Now()) || !east.Use(time.Now()) || c.PeerTLS() != peer {
		t.Error("removing a token should end its own grant, and change nothing else")
	}
}

func TestNoPartOfAFileIsTakenForTheWhole(t *testing.T) {
	dir := t.TempDir()
	c := issueAndLoad(t, dir, Host{"a.test"})
	check(t, errors.Join(errorOf(AddToken(dir, Flows, "east")), AddAuthority(dir), errorOf(SwitchAuthority(dir)), c.reload()))
	files, err := credfile.Read(hostFiles(c.dir)...)
	check(t, err)
	for _, name := range []string{CAFile, nodeCertFile, nodeKeyFile, Flows.TokenFile(), Read.TokenFile()} {
		path := filepath.Join(c.dir, name)
		whole := files[path]
		for n := range len(whole) - 1 {
			if files[path] = whole[:n]; c.take(files) == nil {
				t.Fatalf("%d of the %d bytes of %s were taken", n, len(whole), name)
			}
		}
		files[path] = whole
	}
}

func TestCertificateMustStillCoverItsHost(t *testing.T) {
	dir := t.TempDir()
	c := issueAndLoad(t, dir, Host{"a.test", "other.test", "192.0.2.7"})
	check(t, errors.Join(c.Require("192.0.2.7"), errorOf(Renew(dir, "a.test")), c.reload(), c.Require("other.test")))
	if check(t, errorOf(Issue(dir, Host{"a.test"}))); c.reload() == nil {
		t.Error("it took a certificate without its name")
	}
}

func TestACertificateForServersOnlyIsNotTaken(t *testing.T) {
	dir := t.TempDir()
	c := issueAndLoad(t, dir, Host{"a.test"})
	signer, err := readSigner(dir, caKeyFile)
	check(t, err)
	for uses, taken := range map[int]bool{1: false, 2: true} {
		template, files := Host{"a.test"}.template(), map[string][]byte{}
		template.ExtKeyUsage = template.ExtKeyUsage[:uses]
		files[nodeCertFile], files[nodeKeyFile], err = certify(template, signer)
		if check(t, errors.Join(err, writeFiles(c.dir, files))); (c.reload() == nil) != taken {
			t.Errorf("with the uses %v, the reload gives %v", template.ExtKeyUsage, c.reload())
		}
	}
}

func TestEachStepOfReplacingTheAuthorityWorksWithTheLast(t *testing.T) {
	dir := t.TempDir()
	first := issueAndLoad(t, dir, Host{"a.test"})
	last := first
	for i, step := range []func(string) error{AddAuthority, func(dir string) error { return errorOf(SwitchAuthority(dir)) }, RemoveAuthority} {
		check(t, errors.Join(step(dir), step(dir)))
		next, err := Load(last.dir)
		check(t, err)
		check(t, errors.Join(handshake(last.PeerTLS(), next.PeerTLS(), "a.test"), handshake(next.PeerTLS(), last.PeerTLS(), "a.test")))
		if i == 0 && RemoveAuthority(dir) == nil {
			t.Fatal("the authority that signed the hosts was removed")
		}
		last = next
	}
	if errorOf(credfile.Verify(first.now.Load().chain, last.PeerTLS().ClientCAs)) == nil {
		t.Error("the first certificate is still trusted")
	}
}

func TestCertificatesExpireApart(t *testing.T) {
	dir := t.TempDir()
	for i := range 6 {
		check(t, errorOf(Issue(dir, Host{fmt.Sprint("host", i)})))
	}
	issued, err := Renew(dir)
	check(t, err)
	slices.SortFunc(issued, func(a, b Issued) int { return a.Expires.Compare(b.Expires) })
	for i := 1; i < len(issued); i++ {
		if gap := issued[i].Expires.Sub(issued[i-1].Expires); gap < expiryGap-time.Minute {
			t.Errorf("two expire %s apart", gap)
		}
	}
}

func TestTokenFilesAsPeopleSaveThem(t *testing.T) {
	const a, b = "0123456789abcdef", "correct horse battery staple"
	for text, want := range map[string]string{
		a:                                       "[{default " + a + "}]",
		"\ufeff" + a + "\r\n\r\n" + b + " \r\n": "[{default " + a + "} {default " + b + "}]",
		"# Probes\neast:  " + a + "\n":          "[{east " + a + "}]",
		"east: short":                           "line 1",
		"\xff\xfe0\x001\x00":                    "UTF-8",
	} {
		file := filepath.Join(t.TempDir(), "token")
		check(t, os.WriteFile(file, []byte(text), 0o600))
		if got := fmt.Sprint(readTokens(file)); !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", text, got, want)
		}
	}
}

func TestUnsafeStepsAreRefused(t *testing.T) {
	dir := t.TempDir()
	issueAndLoad(t, dir, Host{"a.test"})
	for want, err := range map[string]error{
		"add another first": RemoveToken(dir, Admin, "default"),
		"the names are":     RemoveToken(dir, Admin, "other"),
		"already":           errorOf(AddToken(dir, Read, "default")),
		"can't name":        errorOf(AddToken(dir, Read, "a/b")),
		"is not read":       errorOf(AddToken(dir, "write", "a")),
		"first made":        errorOf(AddToken(filepath.Join(dir, "hosts/a.test"), Read, "a")),
		"add-ca first":      errorOf(SwitchAuthority(dir)),
		"no host named":     errorOf(Renew(dir, "b.test")),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
