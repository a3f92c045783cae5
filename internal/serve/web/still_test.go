package web_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A still has a node's answers at one moment of a story that runs by the clock, by their questions.
// A browser can then take as long over that moment as its machine needs.
type still map[string][]byte

// stillKey leaves out the limits, which follow the size of the screen.
func stillKey(question *url.URL) string {
	params := question.Query()
	params.Del("limit")
	params.Del("shares")
	return question.Path + "?" + params.Encode()
}

// takeStill asks the questions until the first one's answer shows the moment. That one is asked
// both before and after the others, so all their answers are of that moment.
func takeStill(t *testing.T, node, moment string, questions []string, shows func(*api.EdgesAnswer) bool) still {
	t.Helper()
	var latest []byte
	ask := func(s still, question string) bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node+question, nil)
		check(t, err)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		defer response.Body.Close()
		latest, err = io.ReadAll(response.Body)
		check(t, err)
		s[stillKey(request.URL)] = latest
		return response.StatusCode == http.StatusOK
	}
	showing := func(s still) bool {
		var answer api.EdgesAnswer
		return ask(s, questions[0]) && json.Unmarshal(latest, &answer) == nil && !answer.Stale && shows(&answer)
	}
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		s := still{}
		whole := showing(s)
		for _, question := range questions[1:] {
			whole = whole && ask(s, question)
		}
		if whole && showing(s) {
			return s
		}
	}
	t.Fatalf("the story never showed %s. The last answer was:\n%s", moment, latest)
	return nil
}

// serveStills serves a node's pages, and answers their questions from the still on show.
// The node itself says who held an address, since a page takes that question from an answer.
func serveStills(t *testing.T, node string, onShow *atomic.Pointer[still]) string {
	target, err := url.Parse(node)
	check(t, err)
	pages := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/v1/") || r.URL.Path == "/v1/whois" {
			pages.ServeHTTP(w, r)
		} else if answer, taken := (*onShow.Load())[stillKey(r.URL)]; taken {
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write(answer)
		} else {
			problem := fmt.Sprint("the page asks ", r.URL, ", which is not among the still's questions")
			t.Error(problem)
			http.Error(w, problem, http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}
