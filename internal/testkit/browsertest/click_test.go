package browsertest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestClickAimsAgainWhenThePageMoves(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		// The first press puts another button where the wanted one was.
		fmt.Fprint(w, `<!doctype html><h1></h1><script>const say = (text) => document.querySelector("p").append(text)</script>
			<button id=other hidden onclick="say('other')">other</button><button id=wanted onclick="say('wanted')" onpointerdown="other.hidden = false">hit</button><p></p>`)
	}))
	defer server.Close()
	page := Open(Start(t), t, server.URL)
	page.Click("#wanted")
	page.WantAll("p", "wanted")
}
