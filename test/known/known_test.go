package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestKnownIssuesListEveryScriptAndNoOther(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	var listed, present []string
	for _, row := range regexp.MustCompile(`(?m)^\| ([a-z][a-z0-9-]+) \|.*$`).FindAllStringSubmatch(string(page), -1) {
		for _, link := range regexp.MustCompile(`\(\.\./test/known/([^)]+)\)`).FindAllStringSubmatch(row[0], -1) {
			listed = append(listed, row[1]+" "+link[1])
		}
	}
	for _, s := range allScripts() {
		i := slices.IndexFunc(s.command, func(word string) bool { _, err := os.Stat(word); return err == nil })
		if i < 0 {
			t.Fatalf("%s names no file", s.name)
		}
		present = append(present, s.bug()+" "+s.command[i])
	}
	for _, pair := range slices.Concat(listed, present) {
		if !slices.Contains(listed, pair) || !slices.Contains(present, pair) {
			t.Errorf("%s is in only one of known-issues.md and scripts.txt", pair)
		}
	}
}

func TestAScriptIsJudgedByItsExitCode(t *testing.T) {
	for body, want := range map[string]verdict{"echo BUG: it showed; exit 1": shown, "exit 1": broken, "exit 0": hidden, "echo BUG; exit 2": broken} {
		got, out := runner{timeout: time.Minute}.run(script{command: []string{"MODE=a", "sh", "-c", "echo $MODE $PORT; " + body}}, 7)
		if got != want || !strings.HasPrefix(out, "a 7") {
			t.Errorf("%s gave %s and %q", body, got, out)
		}
	}
	if got, out := (runner{timeout: time.Second}).run(script{command: []string{"sleep", "60"}}, 7); got != broken || !strings.Contains(out, "ran for over") {
		t.Errorf("a script that hangs gave %s and %q", got, out)
	}
}
