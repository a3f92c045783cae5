// Package docs_test checks the links of the project's Markdown files.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)#\s]*)#?([^)\s]*)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
	// mention matches a page that a comment, a message or a manifest names by its path from the root.
	mention = regexp.MustCompile(`\b((?:docs|journal)/[\w/.-]+\.md)#?([\w-]*)`)
)

// anchors returns the fragments that GitHub gives a page's headings.
func anchors(page string) map[string]bool {
	found := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(page, ""), -1) {
		base := strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		name := base
		for i := 1; found[name]; i++ {
			name = fmt.Sprintf("%s-%d", base, i)
		}
		found[name] = true
	}
	return found
}

// A target is a path from the root, and perhaps an anchor in that file.
type target struct{ file, anchor string }

// targets returns a Markdown file's relative links, or the pages that any other file mentions.
func targets(name, text string) (found []target) {
	if path.Ext(name) != ".md" {
		if strings.Contains(text, ".md") {
			for _, match := range mention.FindAllStringSubmatch(text, -1) {
				found = append(found, target{match[1], match[2]})
			}
		}
		return found
	}
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(text, ""), "")
	for _, match := range link.FindAllStringSubmatch(prose, -1) {
		if match[1] == "" {
			found = append(found, target{name, match[2]})
		} else if !strings.Contains(match[1], ":") {
			found = append(found, target{path.Join(path.Dir(name), match[1]), match[2]})
		}
	}
	return found
}

func (to target) exists(tree fs.FS) bool {
	if to.anchor == "" {
		_, err := fs.Stat(tree, to.file)
		return err == nil
	}
	page, err := fs.ReadFile(tree, to.file)
	return err == nil && anchors(string(page))[to.anchor]
}

func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	t.Helper()
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == "test/docs" || slices.Contains([]string{".git", ".ruff_cache", "__pycache__", "node_modules", "testdata"}, entry.Name())):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains([]string{".md", ".go", ".js", ".json", ".yaml", ".tpl", ".txt", ".py"}, path.Ext(name)):
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		for _, to := range targets(name, string(text)) {
			if !to.exists(tree) {
				broken = append(broken, fmt.Sprintf("%s: %s#%s", name, to.file, to.anchor))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return broken
}

func TestEveryLinkAndAnchorResolves(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS("../..")) {
		t.Errorf("%s does not exist", broken)
	}
}

func TestPlantedBrokenLinksAreFound(t *testing.T) {
	got := brokenLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#its-0-flag) [b](docs/b.md) [c](docs/a.md#comment) [d](https://example.com) `[e](f)`")},
		"docs/a.md": {Data: []byte("## It's 0. `flag`\n```sh\n# comment\n```\n[up](../README.md) [here](#nowhere)")},
		"main.go":   {Data: []byte("// See docs/a.md and docs/gone.md.")},
	})
	want := []string{"README.md: docs/b.md#", "README.md: docs/a.md#comment", "docs/a.md: docs/a.md#nowhere", "main.go: docs/gone.md#"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
