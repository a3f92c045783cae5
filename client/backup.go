package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// backupAttempts, with backupRetry between them, outlast an election or a repair.
	backupAttempts = 10
	backupRetry    = time.Second
	// backupStall is how long a node may send nothing before the next is tried.
	backupStall = time.Minute
)

// Backup passes an archive of the cluster's history and leases to save, as it arrives.
// It needs a backup or admin token. If the download breaks, it turns to another node and calls
// save again with a new archive. Any other error of save ends it.
func (c *Client) Backup(ctx context.Context, save func(io.Reader) error) error {
	nodes := c.router.inOrder()
	var refused refusals
	for attempt := 1; ; attempt++ {
		saveErr, err := c.backupFrom(ctx, nodes[(attempt-1)%len(nodes)], save)
		if err == nil {
			return saveErr
		}
		if attempt == backupAttempts || refused.firm(err) {
			return err
		}
		if !wait.For(ctx, backupRetry) {
			return ctx.Err()
		}
	}
}

// backupFrom returns what save did, and what went wrong with the download.
func (c *Client) backupFrom(ctx context.Context, node string, save func(io.Reader) error) (saveErr, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(backupStall, func() { cancel(fmt.Errorf("nothing came for %v", backupStall)) })
	defer stall.Stop()
	req, err := c.newRequest(ctx, node, request{method: http.MethodGet, target: api.BackupPath})
	if err != nil {
		return nil, err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, readRefusal(node, resp)
	}
	d := &download{resp: resp, stall: stall}
	if saveErr = save(d); d.err != nil {
		return saveErr, fmt.Errorf("%s: the backup broke off: %w", node, d.err)
	}
	return saveErr, nil
}

// A download remembers why it ended early.
type download struct {
	resp  *http.Response
	stall *time.Timer
	err   error
}

func (d *download) Read(p []byte) (int, error) {
	d.stall.Reset(backupStall)
	n, err := d.resp.Body.Read(p)
	d.stall.Stop() // The time that save takes between reads is not the node's.
	if !errors.Is(err, io.EOF) {
		d.err = err
	} else if why := d.resp.Trailer.Get(api.BackupErrorTrailer); why != "" {
		d.err = errors.New(why)
	} else {
		return n, err
	}
	return n, d.err
}
