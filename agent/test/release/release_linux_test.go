package release

import (
	"crypto/x509"
	"debug/elf"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

var (
	release = flag.String("release", "", "the path of this platform's packages and image, without .deb, .rpm or .image.tar")
	version = flag.String("version", "", "the version that they were built as")
)

// outside moves the test to an empty directory outside the checkout, and returns that.
func outside(t *testing.T) string {
	if *release == "" {
		t.Skip("this test needs -release")
	}
	dir := t.TempDir()
	t.Chdir(dir)
	return dir
}

func output(t *testing.T, program string, args ...string) string {
	t.Helper()
	var complaints strings.Builder
	cmd := exec.Command(program, args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s%s", program, args, err, out, &complaints)
	}
	return strings.TrimSpace(string(out))
}

func TestDeb(t *testing.T) {
	root := outside(t)
	if got := output(t, "dpkg-deb", "--show", "--showformat", "${Package} ${Architecture}", *release+".deb"); got != "leasemap "+runtime.GOARCH {
		t.Errorf("the package is %q", got)
	}
	rig.Run(t, "dpkg-deb", "--extract", *release+".deb", root)
	doMainJob(t, filepath.Join(root, "usr/bin"), *version)
}

func TestRPM(t *testing.T) {
	root := outside(t)
	rig.Run(t, "bsdtar", "-xpf", *release+".rpm")
	doMainJob(t, filepath.Join(root, "usr/bin"), *version)
}

func TestImage(t *testing.T) {
	outside(t)
	rig.Run(t, "tar", "-xf", *release+".image.tar")
	var manifests [1]struct {
		Config           string
		RepoTags, Layers []string
	}
	var image struct {
		Architecture string
		Config       struct {
			User       string
			Entrypoint []string
		}
	}
	rig.Check(t, json.Unmarshal([]byte(output(t, "cat", "manifest.json")), &manifests))
	rig.Check(t, json.Unmarshal([]byte(output(t, "cat", "./"+manifests[0].Config)), &image))
	got := fmt.Sprint(manifests[0].RepoTags, image)
	if want := fmt.Sprintf("[leasemap:%s] {%s {65532:65532 [/leasemap]}}", *version, runtime.GOARCH); got != want {
		t.Errorf("the image is %s, want %s", got, want)
	}

	root := t.TempDir()
	for _, layer := range manifests[0].Layers {
		rig.Run(t, "tar", "-C", root, "-xpf", layer)
	}
	// Its user owns none of these.
	got = output(t, "stat", "--printf", "%a ", root+"/tmp", root+"/leasemap", root+"/leasemap-agent", root+"/etc/ssl/certs/ca-certificates.crt")
	if want := "1777 755 755 644"; got != want {
		t.Errorf("the modes are %s, want %s", got, want)
	}
	if !x509.NewCertPool().AppendCertsFromPEM([]byte(output(t, "cat", root+"/etc/ssl/certs/ca-certificates.crt"))) {
		t.Error("the image trusts no authority")
	}
	for _, name := range programs {
		program, err := elf.Open(filepath.Join(root, name))
		rig.Check(t, err)
		if program.Section(".interp") != nil {
			t.Errorf("%s needs a dynamic linker, which the image lacks", name)
		}
		rig.Check(t, program.Close())
	}
	doMainJob(t, root, *version)
}

// Git is told that the project's URL is a bare repository with the checkout's last commit.
func TestGoInstallFromGit(t *testing.T) {
	const module = "github.com/leasemap/leasemap"
	dir := outside(t)
	bare, bin := filepath.Join(dir, "leasemap.git"), filepath.Join(dir, "bin")
	// A commit of its own has no history to fetch, which the checkout may lack.
	rig.Run(t, "git", "init", "--bare", "--initial-branch", "main", bare)
	rig.Run(t, "git", "-C", rig.Repo(), "archive", "--output", filepath.Join(dir, "tree.tar"), "HEAD")
	tree := t.TempDir()
	rig.Run(t, "tar", "-C", tree, "-xf", "tree.tar")
	git := []string{"-C", tree, "--git-dir", bare, "--work-tree", tree, "-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "gc.auto=0"}
	rig.Run(t, "git", append(git, "add", "--all", "--force")...)
	rig.Run(t, "git", append(git, "commit", "--no-gpg-sign", "--message", "Release")...)

	// The machine's module cache is only read. The flags are the release's, so that the libraries are not compiled again.
	for name, value := range map[string]string{
		"GOPROXY":    "file://" + output(t, "go", "env", "GOMODCACHE") + "/cache/download," + output(t, "go", "env", "GOPROXY"),
		"GOMODCACHE": filepath.Join(dir, "modules"), "GONOPROXY": module, "GONOSUMDB": "*", "GOBIN": bin, "CGO_ENABLED": "0",
		"GIT_CONFIG_COUNT": "1", "GIT_CONFIG_KEY_0": "url.file://" + bare + ".insteadOf", "GIT_CONFIG_VALUE_0": "https://" + module,
	} {
		t.Setenv(name, value)
	}
	rig.Run(t, "go", "install", "-modcacherw", "-trimpath", "-ldflags", "-s -w", module+"/cmd/...@main", module+"/agent/cmd/...@main")
	doMainJob(t, bin, output(t, "git", "-C", bare, "rev-parse", "main")[:12])
}

var programs = []string{"leasemap", "leasemap-agent", "leasemap-backup"}

// doMainJob has one agent name two addresses, another read a call between them, and leasemap say who called.
func doMainJob(t *testing.T, bin, version string) {
	for _, name := range programs {
		if got := output(t, filepath.Join(bin, name), "--version"); !strings.HasSuffix(got, version) {
			t.Errorf("%s says %q, want %s", name, got, version)
		}
	}
	leasemap, agent := filepath.Join(bin, "leasemap"), filepath.Join(bin, "leasemap-agent")
	to := "--to=" + rig.StartClusterOf(t, leasemap).To()
	await := func(want string, before func(), args ...string) {
		t.Helper()
		rig.Eventually(t, func() error {
			before()
			out, err := exec.Command(leasemap, append(args, to)...).CombinedOutput() // It exits with 3 while an answer is stale.
			return rig.Unless(regexp.MustCompile(want).Match(out), "%v: %v, want %s in\n%s", args, err, want, out)
		})
	}

	rig.Check(t, os.WriteFile("hosts", []byte("10.0.0.7 cart\n10.0.0.9 checkout\n"), 0o600))
	rig.Start(t, agent, "static", "--dir", "leases", "hosts", to)
	await(`\bcart\b`, func() {}, "whois", "10.0.0.7")

	log, err := os.Create("access.log")
	rig.Check(t, err)
	defer log.Close()
	rig.Start(t, agent, "logs", "--dir", "requests", "--format", "nginx", "--from-start", "access.log", to)
	await(`(?m)^[ ?] cart .* requests `, func() {
		_, err := fmt.Fprintf(log, "leasemap=\"%.3f 0 10.0.0.7 10.0.0.9 80 200 - -\"\n", float64(time.Now().UnixMilli())/1000)
		rig.Check(t, err)
	}, "callers", "checkout")
}
