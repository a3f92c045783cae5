// Package programtest builds the leasemap program, for tests that run it.
package programtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const mainPackage = "github.com/leasemap/leasemap/cmd/leasemap"

// listSources is a template for "go list". It names the files of this module's packages.
const listSources = `{{if and .Module .Module.Main}}{{.Module.GoMod}}
{{.Dir}}
{{range .EmbedFiles}}{{$.Dir}}/{{.}}
{{end}}{{end}}`

// Build builds the program in dir, and returns its path.
//
// Go's test cache keeps a result until a file that the test itself opened has changed, so
// Build opens the sources. That counts only while a test runs, and not yet in TestMain.
func Build(dir string) (string, error) {
	path := filepath.Join(dir, "leasemap")
	if out, err := exec.Command("go", "build", "-o", path, mainPackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the program: %w\n%s", err, out)
	}
	sources, err := exec.Command("go", "list", "-deps", "-f", listSources, mainPackage).Output()
	if err != nil {
		return "", fmt.Errorf("list the program's sources: %w", err)
	}
	for source := range strings.FieldsFuncSeq(string(sources), func(r rune) bool { return r == '\n' }) {
		file, err := os.Open(source) // A directory stands for its files.
		if err != nil {
			return "", err
		}
		file.Close()
	}
	return path, nil
}
