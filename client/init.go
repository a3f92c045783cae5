package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	// Init asks ever less often, but well within the 5 s for which a node keeps a ticket.
	initFirstWait   = 50 * time.Millisecond
	initLongestWait = time.Second
	initTimeout     = 3 * time.Second
)

// Init founds a cluster from the empty nodes that the configured ones have as their peers, and returns
// its ID. If any of them knows of a cluster before the admin command is given, it returns that one, and founded is false.
// It waits for the founders until ctx ends. One call founds at most one cluster.
func (c *Client) Init(ctx context.Context) (id string, founded bool, err error) {
	var adminCommand api.InitRequest
	var obstacle error
	for wait := initFirstWait; ; wait = min(wait*5/4, initLongestWait) {
		answer, failure := c.askFounders(ctx, adminCommand)
		switch {
		case answer.ClusterID != "":
			return answer.ClusterID, adminCommand.Ticket != "", nil
		case failure != nil && !retryable(failure):
			return "", false, failure
		case adminCommand.Ticket == "" && answer.Ticket != "":
			adminCommand.Ticket, wait = answer.Ticket, initFirstWait
			continue
		case ctx.Err() == nil || obstacle == nil:
			obstacle = cmp.Or(failure, errors.New(cmp.Or(answer.Obstacle, "the founder whose address sorts first has not saved it; see its log")))
		}
		select {
		case <-ctx.Done():
			if adminCommand.Ticket != "" {
				return "", false, fmt.Errorf("the cluster may have been founded, and init is safe to repeat: %w", obstacle)
			}
			return "", false, fmt.Errorf("no cluster was founded: %w", obstacle)
		case <-time.After(wait):
		}
	}
}

// askFounders asks every configured node, since any may know of a cluster. It fails if none answers, or one refuses.
func (c *Client) askFounders(ctx context.Context, adminCommand api.InitRequest) (first api.InitAnswer, err error) {
	r, err := jsonRequest(api.InitPath, adminCommand)
	if err != nil {
		return first, err
	}
	var failures []error
	for _, node := range c.router.seeds {
		var answer api.InitAnswer
		asking, cancel := context.WithTimeout(ctx, initTimeout)
		body, _, err := c.roundTrip(asking, c.http, node, r)
		cancel()
		switch err = cmp.Or(err, decodeAnswer(body, &answer)); {
		case err == nil && answer.ClusterID != "":
			return answer, nil
		case err == nil:
			first = cmp.Or(first, answer)
		case !retryable(err):
			return api.InitAnswer{}, err
		default:
			failures = append(failures, err)
		}
	}
	if len(failures) < len(c.router.seeds) {
		return first, nil
	}
	return first, errors.Join(failures...)
}
