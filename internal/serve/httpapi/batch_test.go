package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/batch"
)

func TestABatchAnswersEachQuestionAsIfItHadComeAlone(t *testing.T) {
	f := newFixture(t, nil)
	params := url.Values{"q": {"edges?callee=checkout", "edges?limit=many"}, "heavy": {"series?callee=checkout", "blast?service=checkout"}}
	questions := slices.Concat(params["q"], params["heavy"])
	all := f.want(http.StatusOK, "", "GET /v1/batch?"+params.Encode(), "")
	answered := 0
	err := batch.Read(strings.NewReader(all.body), func(head batch.Head, got *http.Response) {
		body, _ := io.ReadAll(got.Body)
		alone := f.do("GET /v1/"+questions[head.Question], "")
		if answered++; got.StatusCode != alone.status || string(body) != alone.body || (got.Header.Get(api.FreshHeader) == "") != (alone.header.Get(api.FreshHeader) == "") {
			t.Errorf("%s:\n got %d %v %s\nwant %d %v %s", questions[head.Question], got.StatusCode, got.Header, body, alone.status, alone.header, alone.body)
		}
	})
	if err != nil || answered != len(questions) {
		t.Errorf("%d questions were answered: %v", answered, err)
	}
}

func TestABatchTakesOnlyAFewQuestions(t *testing.T) {
	f := newFixture(t, nil)
	for _, question := range []string{"batch?q=status", "flows", "../metrics", "backup", "edges\n"} {
		f.want(http.StatusBadRequest, "is no question", "GET /v1/batch?q=status&q="+url.QueryEscape(question), "")
	}
	for _, n := range []int{0, batch.MaxQuestions + 1} {
		f.want(http.StatusBadRequest, fmt.Sprint("1 to ", batch.MaxQuestions), "GET /v1/batch?"+strings.Repeat("q=status&", n), "")
	}
}
