package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	statusTimeout = 3 * time.Second
	// quoteBytes is how much of a log or a status an error quotes.
	quoteBytes = 1500
)

// errRemoved says that a node was taken out of the cluster, and will never be healthy.
var errRemoved = errors.New("removed from the cluster")

// WaitHealthy returns once every node has reported a healthy cluster, or that it was
// removed. It fails at once if a node has exited, and quotes the end of that node's log.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	var problem error
	c.serving = nil
	for ready := 0; ready < c.Nodes(); {
		for node := range c.Nodes() {
			if _, running := c.PID(node); !running {
				return fmt.Errorf("%s has exited; %s ends with:\n%s", nodeName(node), c.logFile(node), c.LogTail(node))
			}
		}
		err := checkHealth(ctx, c.Addr(ready))
		if err == nil {
			c.serving = append(c.serving, c.Addr(ready))
		}
		if err == nil || errors.Is(err, errRemoved) {
			ready, problem = ready+1, nil
			continue
		}
		if problem == nil || ctx.Err() == nil {
			problem = err
		}
		if !wait.For(ctx, 2*pollEvery) {
			return fmt.Errorf("stopped waiting for %s (its log is %s): %w", nodeName(ready), c.logFile(ready), problem)
		}
	}
	if len(c.serving) == 0 {
		return errors.New("every node was removed from the cluster")
	}
	return nil
}

// Serving returns the Addr of each node that WaitHealthy last found in the cluster.
func (c *Cluster) Serving() []string { return c.serving }

func checkHealth(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/v1/status", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	var status struct {
		Healthy  bool
		Node     string
		Problems []string
	}
	if json.Unmarshal(body, &status) != nil || !status.Healthy {
		if slices.Contains(status.Problems, fmt.Sprintf("node %s is %v", status.Node, errRemoved)) {
			return errRemoved
		}
		return fmt.Errorf("the cluster is not healthy: %s", body[:min(len(body), quoteBytes)])
	}
	return nil
}

// LogTail returns the last lines of a node's log.
func (c *Cluster) LogTail(node int) string {
	log, err := os.ReadFile(c.logFile(node))
	if err != nil {
		return err.Error()
	}
	if len(log) > quoteBytes {
		_, log, _ = bytes.Cut(log[len(log)-quoteBytes:], []byte("\n"))
	}
	return string(bytes.TrimSpace(log))
}
