package api

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestEveryWarningAndNoticeHasAdvice(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	declaration := regexp.MustCompile(`(?:Warning|Notice)Code = "(\w+)"`)
	declared := map[WarningCode]bool{}
	for _, file := range append(files, "../internal/leases/control/notice.go") {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			code := WarningCode(match[1])
			declared[code] = true
			if _, has := advice[code]; !has {
				t.Errorf("nothing says what to do about %s", code)
			}
		}
	}
	for code := range advice {
		if !declared[code] {
			t.Errorf("%s has advice, but is no code", code)
		}
	}
}

func TestAdviceFollowsAMessageOnce(t *testing.T) {
	for message, want := range map[string]string{
		"A sentence.":                      "A sentence.",
		"a notice":                         "a notice.",
		"a notice (And 2 more like this.)": "a notice (And 2 more like this.)",
	} {
		if got := (Warning{WarnStale, message}).Advised().Advised().Message; got != want+adviceMark+advice[WarnStale] {
			t.Errorf("%q became %q", message, got)
		}
	}
	if w := (Warning{"of_a_later_release", "as it is"}); w.Advised() != w {
		t.Errorf("%v became %v", w, w.Advised())
	}
}
