// Package credfile reads the token and CA files of nodes and clients, and follows their changes.
package credfile

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// DefaultName is that of a token whose line gives none.
const DefaultName = "default"

// minTokenBytes refuses a token that was cut short, or could be guessed. Made tokens are longer.
const minTokenBytes = 16

// A list that has its first line must have its last, so that a part of it is not taken for the whole.
const (
	firstLine = `# A list of tokens, which is whole only with its line "# end"`
	lastLine  = "# end"
)

const byteOrderMark = "\ufeff"

var (
	tokenName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)
	// cutToken matches the start of a made token, which has 26 random characters.
	cutToken = regexp.MustCompile(`^lm-(read|flows|leases|admin)-[A-Z2-7]{0,25}$`)
)

// A Token is one line of a token file: "NAME: SECRET", or the secret alone.
type Token struct{ Name, Secret string }

// CheckName returns an error unless a token may have the name.
func CheckName(name string) error {
	if !tokenName.MatchString(name) {
		return fmt.Errorf("%.80q can't name a token: use up to 64 letters, digits, '.', '_' and '-', and start with a letter or digit", name)
	}
	return nil
}

// Tokens returns a file's tokens, of which there is at least one. Its errors quote nothing from the file.
func Tokens(file string, data []byte) ([]Token, error) {
	var tokens []Token
	whole := true
	for i, line := range strings.Split(strings.TrimPrefix(string(data), byteOrderMark), "\n") {
		line = strings.TrimSpace(line)
		if line == firstLine || line == lastLine {
			whole = line == lastLine
		}
		if line == "" || line == "#" || strings.HasPrefix(line, "# ") {
			continue
		}
		t := Token{DefaultName, line}
		if name, secret, found := strings.Cut(line, ": "); found && tokenName.MatchString(name) {
			t = Token{name, strings.TrimSpace(secret)}
		}
		if !utf8.ValidString(t.Secret) || strings.ContainsFunc(t.Secret, unicode.IsControl) {
			return nil, fmt.Errorf("line %d of %s is not plain text: save it as UTF-8, with one token a line", i+1, file)
		}
		if len(t.Secret) < minTokenBytes {
			return nil, fmt.Errorf("the token on line %d of %s is shorter than %d characters", i+1, file, minTokenBytes)
		}
		if cutToken.MatchString(t.Secret) {
			return nil, fmt.Errorf("the token on line %d of %s is cut short", i+1, file)
		}
		tokens = append(tokens, t)
	}
	if !whole {
		return nil, fmt.Errorf("%s is cut short: it lacks its line %q", file, lastLine)
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s holds no token, or one shorter than %d characters", file, minTokenBytes)
	}
	return tokens, nil
}

// FormatTokens is the reverse of Tokens. A lone default token is written bare, so any program can use the file.
func FormatTokens(tokens []Token) []byte {
	if len(tokens) == 1 && tokens[0].Name == DefaultName {
		return []byte(tokens[0].Secret + "\n")
	}
	data := []byte(firstLine + "\n")
	for _, t := range tokens {
		data = fmt.Appendf(data, "%s: %s\n", t.Name, t.Secret)
	}
	return append(data, lastLine+"\n"...)
}

// Certificates returns those of a PEM file, of which there is at least one.
func Certificates(file string, data []byte) ([]*x509.Certificate, error) {
	var certificates []*x509.Certificate
	rest := bytes.TrimPrefix(data, []byte(byteOrderMark))
	for {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			break
		}
		// A system's bundle may have certificates that Go refuses, which crypto/x509 skips too.
		if c, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates = append(certificates, c)
		}
	}
	if bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) {
		return nil, fmt.Errorf("%s is cut short: its last certificate has no end", file)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", file)
	}
	return certificates, nil
}

// Pool returns a pool of the certificates.
func Pool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, c := range certificates {
		pool.AddCert(c)
	}
	return pool
}

// Verify returns the way from chain[0] to one of the roots, if they vouch for it now.
func Verify(chain []*x509.Certificate, roots *x509.CertPool) ([]*x509.Certificate, error) {
	ways, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: Pool(chain[1:]), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	if err != nil {
		return nil, err
	}
	return ways[0], nil
}

// Expiry returns the earliest expiry in a chain.
func Expiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}
