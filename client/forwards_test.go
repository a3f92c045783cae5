package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestForwardsTurnsFromANodeThatHangs(t *testing.T) {
	var hung atomic.Bool
	node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == api.ForwardsPath && hung.CompareAndSwap(false, true) {
			<-r.Context().Done()
		}
		_, _ = io.WriteString(w, `{"published_digest":7}`)
	})
	a, b := httptest.NewServer(node), httptest.NewServer(node)
	defer a.Close()
	defer b.Close()
	c, err := New(Config{Nodes: []string{a.Listener.Addr().String(), b.Listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if answer, err := c.Forwards(ctx, "probe", &api.ForwardsQuery{}); err != nil || answer.PublishedDigest != 7 {
		t.Errorf("got %+v, %v", answer, err)
	}
}
