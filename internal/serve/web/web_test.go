package web_test

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/web"
)

func request(method, path, etag string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, nil)
	r.Header.Set("If-None-Match", etag)
	w := httptest.NewRecorder()
	web.Handler().ServeHTTP(w, r)
	return w
}

func TestEveryFileIsServedAndNeedsNoNetwork(t *testing.T) {
	outside := regexp.MustCompile(`https?://[^\s"')]+`)
	err := fs.WalkDir(os.DirFS("."), "assets", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		w := request(http.MethodGet, "/"+name, "")
		if w.Code != http.StatusOK || w.Header().Get("Content-Type") == "" {
			t.Errorf("%s: status %d, type %q", name, w.Code, w.Header().Get("Content-Type"))
		}
		for _, url := range outside.FindAllString(w.Body.String(), -1) {
			if url != "http://www.w3.org/2000/svg" { // A name, never fetched.
				t.Errorf("%s refers to %s", name, url)
			}
		}
		if again := request(http.MethodGet, "/"+name, w.Header().Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%s: status %d when the browser has it already", name, again.Code)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestPageRunsOnlyItsOwnScripts(t *testing.T) {
	policy := request(http.MethodGet, "/?service=checkout", "").Header().Get("Content-Security-Policy")
	if !strings.Contains(policy, "default-src 'none'; script-src 'self';") || strings.Contains(policy, "unsafe") {
		t.Errorf("the policy is %q", policy)
	}
}

func TestOtherRequestsAreRefused(t *testing.T) {
	for _, path := range []string{"/assets", "/assets/", "/assets/../web.go", "/package.json", "/checkout"} {
		if w := request(http.MethodGet, path, ""); w.Code != http.StatusNotFound {
			t.Errorf("GET %s: status %d", path, w.Code)
		}
	}
	if w := request(http.MethodPost, "/", ""); w.Code != http.StatusMethodNotAllowed {
		t.Errorf("POST /: status %d", w.Code)
	}
}

// The type checker holds the scripts to api.d.ts, and this holds api.d.ts to the API.
func TestTypesMatchTheAPI(t *testing.T) {
	sent := map[string]map[string]bool{}
	for _, answer := range []any{
		api.EdgesAnswer{}, api.HopsAnswer{}, api.SeriesAnswer{}, api.BlastAnswer{}, api.OutagesAnswer{}, api.ChangesAnswer{},
		api.ExplainAnswer{}, api.Hint{}, api.Witness{}, api.Breakdown{}, api.Share{}, api.ServicesAnswer{}, api.WhoisAnswer{}, api.HistoryAnswer{}, api.Status{},
	} {
		collectFields(reflect.TypeOf(answer), sent)
	}
	declarations, err := os.ReadFile("api.d.ts")
	if err != nil {
		t.Fatal(err)
	}
	interfaces := regexp.MustCompile(`  interface (\w+)[^{]*\{([^}]*)\}`).FindAllStringSubmatch(string(declarations), -1)
	if len(interfaces) == 0 {
		t.Fatal("api.d.ts declares nothing")
	}
	for _, declared := range interfaces {
		for _, field := range regexp.MustCompile(`(\w+)\??:`).FindAllStringSubmatch(declared[2], -1) {
			if !sent[declared[1]][field[1]] {
				t.Errorf("the map reads %s.%s, which the API does not send", declared[1], field[1])
			}
		}
	}
}

// collectFields notes the JSON names in t, and in the API's types that it holds.
func collectFields(t reflect.Type, into map[string]map[string]bool) {
	if t.Kind() == reflect.Slice || t.Kind() == reflect.Pointer || t.Kind() == reflect.Map {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct || t.PkgPath() != reflect.TypeFor[api.Edge]().PkgPath() {
		return
	}
	into[t.Name()] = map[string]bool{}
	for _, field := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		into[t.Name()][name] = true
		collectFields(field.Type, into)
	}
}
