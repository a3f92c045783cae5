package access

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/credfile"
)

// In the cluster's directory each token has a file of its own, to give to its clients.
// The hosts' lists are made from those files.

func newToken(s Scope) []byte { return fmt.Appendf(nil, "lm-%s-%s\n", s, rand.Text()) }

func tokenPath(dir string, s Scope, name string) string {
	if name == credfile.DefaultName {
		return filepath.Join(dir, s.TokenFile())
	}
	return filepath.Join(dir, tokensDir, string(s), name+".token")
}

// tokenNames returns the names of a scope's tokens, with the default one first.
func tokenNames(dir string, s Scope) ([]string, error) {
	var names []string
	if _, err := os.Stat(tokenPath(dir, s, credfile.DefaultName)); !errors.Is(err, fs.ErrNotExist) {
		names = append(names, credfile.DefaultName)
	}
	entries, err := os.ReadDir(filepath.Join(dir, tokensDir, string(s)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		if name, isToken := strings.CutSuffix(e.Name(), ".token"); isToken && credfile.CheckName(name) == nil {
			names = append(names, name)
		}
	}
	return names, nil
}

// TokenFiles returns the path of every token in the cluster's directory.
func TokenFiles(dir string) (paths []string, _ error) {
	for _, s := range allScopes {
		names, err := tokenNames(dir, s)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			paths = append(paths, tokenPath(dir, s, name))
		}
	}
	return paths, nil
}

func listTokens(dir string, s Scope) (list []credfile.Token, _ error) {
	names, err := tokenNames(dir, s)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%s has no %s token", dir, s)
	}
	for _, name := range names {
		tokens, err := readTokens(tokenPath(dir, s, name))
		if err != nil {
			return nil, err
		}
		for _, t := range tokens {
			list = append(list, credfile.Token{Name: name, Secret: t.Secret})
		}
	}
	return list, nil
}

// checkChange returns the names of a scope's tokens, if name could be one of them.
func checkChange(dir string, s Scope, name string) ([]string, error) {
	if !slices.Contains(allScopes, s) {
		return nil, fmt.Errorf("the role %.80q is not read, flows, leases, regions, backup or admin", s)
	}
	if err := credfile.CheckName(name); err != nil {
		return nil, err
	}
	if _, err := readSigner(dir, caKeyFile); err != nil {
		return nil, err
	}
	return tokenNames(dir, s)
}

// AddToken makes a token, adds it to every host's list, and returns the file for its clients.
func AddToken(dir string, s Scope, name string) (string, error) {
	names, err := checkChange(dir, s, name)
	if err != nil {
		return "", err
	}
	file := tokenPath(dir, s, name)
	if slices.Contains(names, name) {
		// Sharing finishes a run that was cut short.
		return "", errors.Join(fmt.Errorf("there is a %s token named %s already, in %s", s, name, file), share(dir))
	}
	if err := writeFiles(filepath.Dir(file), map[string][]byte{filepath.Base(file): newToken(s)}); err != nil {
		return "", err
	}
	return file, share(dir)
}

// RemoveToken deletes a token, and takes it from every host's list.
func RemoveToken(dir string, s Scope, name string) error {
	names, err := checkChange(dir, s, name)
	switch {
	case err != nil:
		return err
	case !slices.Contains(names, name):
		// Sharing finishes a run that was cut short.
		return errors.Join(fmt.Errorf("no %s token is named %s; the names are %s", s, name, strings.Join(names, ", ")), share(dir))
	case len(names) == 1:
		return fmt.Errorf("%s is the last %s token: add another first", name, s)
	}
	if err := os.Remove(tokenPath(dir, s, name)); err != nil {
		return err
	}
	return share(dir)
}
