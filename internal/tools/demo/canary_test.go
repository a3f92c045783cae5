package demo

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/testkit/programtest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/local"
)

func TestTheBadDeployIsFoundAndToldOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	binary, err := programtest.Build(t.TempDir())
	check(err)
	port, err := local.FreePort(0, local.MinNodes)
	check(err)
	cluster, err := local.Open(local.Options{Binary: binary, Dir: t.TempDir(), Port: port, Attached: true})
	check(err)
	defer func() { check(cluster.Destroy()) }()
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	c, err := connect(ctx, cluster)
	check(err)
	defer c.Close()
	played := make(chan error)
	go func() {
		played <- playCanary(ctx, c, time.Now().Truncate(time.Second).Add(-firstCanary-40*time.Second))
	}()
	n, told := narrator{client: c}, []string(nil)
	for len(told) == 0 && wait.For(ctx, 100*time.Millisecond) {
		told = n.badDeploys(ctx, "map")
	}
	told = append(told, n.badDeploys(ctx, "map")...)
	stop()
	if err := <-played; len(told) != 1 || !strings.HasPrefix(told[0], "calls to cropper are failing, and only on its new version v2: http://map/?outage=") {
		t.Errorf("it told %q, and the story ended with %v", told, err)
	}
}
