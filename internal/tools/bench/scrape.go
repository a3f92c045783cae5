package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	scrapeLimit = time.Second
	// profileGrace is how long after the steady span a node may take to give its profiles.
	profileGrace = 30 * time.Second
)

// A scraper reads the pages that are about one node: its metrics and its profiles.
type scraper struct {
	nodes []string // Base URLs.
	token string
	http  *http.Client
}

// newScraper returns one for every node of the cluster, be it in the target or not.
func newScraper(ctx context.Context, target Target, c *client.Client) (*scraper, error) {
	config, err := target.config()
	if err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	addresses := target.Nodes
	if len(status.Nodes) > len(addresses) {
		addresses = nil
		for _, node := range status.Nodes {
			addresses = append(addresses, node.Address)
		}
	}
	scheme := "http://"
	if config.TLS != nil || strings.HasPrefix(target.Nodes[0], "https://") {
		scheme = "https://"
	}
	s := &scraper{token: config.Token, http: &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS}}}
	for _, address := range addresses {
		if !strings.Contains(address, "://") {
			address = scheme + address
		}
		s.nodes = append(s.nodes, address)
	}
	return s, nil
}

func (s *scraper) close() { s.http.CloseIdleConnections() }

func (s *scraper) get(ctx context.Context, node int, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.nodes[node]+path, nil)
	if err != nil {
		return nil, err
	}
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	response, err := s.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// metrics returns those of a node's metrics that have no labels.
func (s *scraper) metrics(ctx context.Context, node int) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeLimit)
	defer cancel()
	page, err := s.get(ctx, node, "/metrics")
	values := map[string]float64{}
	for line := range strings.Lines(string(page)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	return values, err
}

func (s *scraper) saveProfile(ctx context.Context, node int, page, dir, name string) error {
	profile, err := s.get(ctx, node, "/debug/pprof/"+page)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, name), profile, 0o644))
}

// saveProfiles saves each node's CPU profile of the steady span and then its heap profile, and sums
// the first by stage. A node that can't give one does not spoil the run.
func (r *run) saveProfiles(ctx context.Context, s *scraper) error {
	if err := os.MkdirAll(r.ProfileDir, 0o755); err != nil {
		return err
	}
	from, until := r.Plan.Steady()
	if !wait.Until(ctx, from) {
		return ctx.Err()
	}
	ctx, cancel := context.WithDeadline(ctx, until.Add(profileGrace))
	defer cancel()
	name := func(node int, kind string) string { return fmt.Sprintf("node-%d.%s.pprof", node, kind) }
	save := func(node int, kind, page string) {
		if err := s.saveProfile(ctx, node, page, r.ProfileDir, name(node, kind)); err != nil {
			r.logf("no %s profile of node %d: %v", kind, node, err)
		}
	}
	var nodes sync.WaitGroup
	for node := range s.nodes {
		nodes.Go(func() {
			save(node, "cpu", fmt.Sprintf("profile?seconds=%.0f", until.Sub(from).Seconds()))
			save(node, "heap", "heap")
		})
	}
	nodes.Wait()
	stages := stageSeconds{}
	for node := range s.nodes {
		data, err := os.ReadFile(filepath.Join(r.ProfileDir, name(node, "cpu")))
		if err = cmp.Or(err, stages.add(data)); err != nil {
			r.logf("no stages: %v", err)
			return nil
		}
	}
	r.observed.Stages = stages
	return nil
}
