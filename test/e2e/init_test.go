package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func TestOnlyInitFoundsAClusterAndOnlyOnce(t *testing.T) {
	t.Parallel()
	c := planCluster(t, map[string]string{"create": "true"})
	says := func(want string, args ...string) func() error {
		return func() error {
			if out, _ := exec.CommandContext(t.Context(), program(), args...).CombinedOutput(); !strings.Contains(string(out), want) {
				return fmt.Errorf("%q said %s", args, out)
			}
			return nil
		}
	}
	check(t, errors.Join(c.Start(0), c.Start(1)))
	eventually(t, says("the same --peers: "+c.Members()[2].PeerAddr, "init", "--to", c.Addr(0), "--timeout", "1s"))
	check(t, c.Start(2))

	first := must(client.New(client.Config{Nodes: c.Addrs()[:1]}))
	defer first.Close()
	var answer api.InitAnswer
	eventually(t, func() error {
		if err := first.Post(t.Context(), api.InitPath, api.InitRequest{}, &answer); answer.Ticket == "" {
			return fmt.Errorf("got %+v, %w", answer, err)
		}
		return nil
	})
	for _, command := range [][]string{{"status"}, {"callers", "checkout"}, {"settings"}, {"sources"}, {"nodes", "drain", "node-1"}} {
		check(t, says(`found it with "leasemap init"`, append(command, "--to", c.Addr(1))...)())
	}
	for path, body := range map[string]any{
		"/v1/flows": api.FlowRequest{Source: "probe", Run: "r", Seq: 1}, "/v1/leases": api.LeaseRequest{Source: "scheduler", CompleteBefore: hoursAgo(1)},
	} {
		err := first.Post(t.Context(), path, body, nil)
		if api.CodeOf(err) != api.CodeOverloaded || !strings.Contains(err.Error(), "leasemap init") {
			t.Errorf("%s got %v", path, err)
		}
	}

	var both sync.WaitGroup
	var said [2][]byte
	var failed [2]error
	for i := range said {
		both.Go(func() {
			said[i], failed[i] = exec.CommandContext(t.Context(), program(), "init", "--to", c.Addr(1+i)).Output()
		})
	}
	both.Wait()
	check(t, errors.Join(failed[0], failed[1], c.WaitHealthy(t.Context())))
	again := run(t, "init", "--to", c.Addr(0))
	id := strings.Fields(again)[2]
	if !strings.Contains(again, "nothing was changed") || !strings.Contains(string(said[0]), id) || !strings.Contains(string(said[1]), id) {
		t.Errorf("two at once said %q, and a third %q", said, again)
	}

	for node := range c.Nodes() {
		check(t, errors.Join(c.Kill(node), os.RemoveAll(c.DataDir(node))))
	}
	check(t, errors.Join(c.Start(0), c.Start(1), c.Start(2)))
	eventually(t, func() error {
		var late api.InitAnswer
		err := first.Post(t.Context(), api.InitPath, api.InitRequest{Ticket: answer.Ticket}, &late)
		if late.ClusterID != "" {
			t.Fatal("a late copy of the order founded a second cluster")
		} else if api.CodeOf(err) != api.CodeConflict {
			return fmt.Errorf("a late copy of the order got %+v, %w", late, err)
		}
		return nil
	})
}
