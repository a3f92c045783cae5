package batch

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

// ask returns the answers to a batch in the order that they came. It tells heard of each.
func ask(t *testing.T, query string, handler http.HandlerFunc, heard func(string)) (answers []string, err error) {
	t.Helper()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		all, atOnce, _ := Parse(r)
		Serve(w, all, atOnce, handler)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Start()
	defer server.Close()
	response, err := server.Client().Get(server.URL + Path + "?" + query)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	err = Read(response.Body, func(head Head, one *http.Response) {
		body, _ := io.ReadAll(one.Body)
		answers = append(answers, fmt.Sprint(head.Question, " ", string(body)))
		heard(string(body))
	})
	return answers, err
}

func echo(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Length", fmt.Sprint(len(r.URL.Path)))
	_, _ = io.WriteString(w, r.URL.Path)
}

func TestASlowAnswerHoldsUpOnlyTheHeavyOnesAfterIt(t *testing.T) {
	heard := map[string]chan struct{}{"/v1/quick": make(chan struct{}), "/v1/slow": make(chan struct{})}
	after := map[string]string{"/v1/slow": "/v1/quick", "/v1/first": "/v1/slow"}
	answers, err := ask(t, "q=slow&q=quick&heavy=first&heavy=second", func(w http.ResponseWriter, r *http.Request) {
		if other, waits := after[r.URL.Path]; waits {
			<-heard[other]
		}
		echo(w, r)
	}, func(answer string) {
		if heard[answer] != nil {
			close(heard[answer])
		}
	})
	if want := []string{"1 /v1/quick", "0 /v1/slow", "2 /v1/first", "3 /v1/second"}; err != nil || !slices.Equal(answers, want) {
		t.Errorf("got %q and %v, want %q", answers, err, want)
	}
}

func TestAPanicEndsOnlyItsOwnResponse(t *testing.T) {
	answers, err := ask(t, "heavy=bad&heavy=good", func(w http.ResponseWriter, r *http.Request) {
		if echo(w, r); r.URL.Path == "/v1/bad" {
			panic("bad")
		}
	}, func(string) {})
	if err == nil || slices.Contains(answers, "1 /v1/good") {
		t.Errorf("got %q and %v", answers, err)
	}
}
