package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

// A reply is one answer, ready to be printed either way.
type reply struct {
	answer any
	print  func(*report.Page)
	doubt  error
}

// covered is the reply for an answer about a range, which is empty if it found nothing.
func covered(answer any, c api.Coverage, empty bool, page func(*report.Page)) reply {
	return reply{answer, page, doubtOf(c, empty)}
}

// A question is asked once, or again and again under --watch.
type question func(context.Context, *client.Client) (reply, error)

// askFlags are the flags of every command that prints an answer.
type askFlags struct {
	clusterFlags
	json, watch bool
	every       time.Duration
	limit       int
	limitGiven  bool
}

const (
	// defaultRows lets the warnings and all tables of a page share one screen or two.
	defaultRows = 20
	// minWatchInterval keeps a forgotten --watch from loading the cluster.
	minWatchInterval = 100 * time.Millisecond
	// watchPatience is how long --watch waits for an answer before it says that there is none.
	watchPatience = 10 * time.Second
)

func (f *askFlags) register(cmd *cobra.Command) {
	f.clusterFlags.register(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&f.json, "json", false, "print the HTTP API's answer; under --watch, one a line")
	flags.BoolVarP(&f.watch, "watch", "w", false, "ask again and again, until Ctrl-C")
	flags.DurationVar(&f.every, "every", 2*time.Second, "how often --watch asks")
}

func (f *askFlags) registerLimit(cmd *cobra.Command) {
	cmd.Flags().IntVarP(&f.limit, "limit", "n", defaultRows, "the most rows in each table, or 0 for all; --json has 1000 unless told")
}

// rows is the limit to ask the cluster for.
func (f *askFlags) rows() int {
	switch {
	case f.json && !f.limitGiven:
		return 0
	case f.limit == 0:
		return client.All
	}
	return f.limit
}

// splitRows is like rows, for a list that the page splits into several tables.
// The busiest rows could all belong to one of them, so the page needs every row.
func (f *askFlags) splitRows() int {
	if f.json {
		return f.rows()
	}
	return client.All
}

func (f *askFlags) check(cmd *cobra.Command) error {
	f.limitGiven = cmd.Flags().Changed("limit")
	switch {
	case f.limit < 0:
		return errors.New("--limit can't be negative; 0 shows all rows")
	case f.every < minWatchInterval:
		return fmt.Errorf("--every must be at least %v", minWatchInterval)
	}
	return nil
}

// ask puts the question to the cluster and prints the reply.
func (f *askFlags) ask(cmd *cobra.Command, q question) error {
	if err := f.check(cmd); err != nil {
		return err
	}
	return withCluster(&f.clusterFlags, func(c *client.Client) error {
		if f.watch {
			return f.keepAsking(cmd, c, q)
		}
		r, err := q(cmd.Context(), c)
		if err != nil {
			return err
		}
		if err := f.show(cmd.OutOrStdout(), r); err != nil {
			return err
		}
		return r.doubt
	})
}

// keepAsking outlives failures, since that is when people watch, but never leaves
// an old answer on the screen as if it were current.
func (f *askFlags) keepAsking(cmd *cobra.Command, c *client.Client, q question) error {
	ctx := cmd.Context()
	tick := time.NewTicker(f.every)
	defer tick.Stop()
	for {
		r, err := f.await(cmd, c, q)
		switch {
		case ctx.Err() != nil:
			return nil
		case isFirmRefusal(err):
			return err
		case err != nil:
			r = failure(err)
		}
		if err := f.show(cmd.OutOrStdout(), r); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick.C:
		}
	}
}

// await asks once. A slow answer is still taken, but the last one does not stand meanwhile.
func (f *askFlags) await(cmd *cobra.Command, c *client.Client, q question) (r reply, err error) {
	began, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		r, err = q(cmd.Context(), c)
	}()
	overdue := time.NewTicker(watchPatience)
	defer overdue.Stop()
	for {
		select {
		case <-done:
			return r, err
		case <-overdue.C:
			silence := fmt.Errorf("no node has answered for %v", time.Since(began).Round(time.Second))
			_ = f.show(cmd.OutOrStdout(), failure(silence)) // Showing the reply will fail too.
		}
	}
}

func isFirmRefusal(err error) bool {
	code := api.CodeOf(err)
	return code != "" && code != api.CodeUnavailable && code != api.CodeOverloaded
}

func failure(err error) reply {
	return reply{
		answer: api.ErrorResponse{Error: api.Errorf(api.CodeUnavailable, "%v", err)},
		print:  func(p *report.Page) { p.Failure(err) },
	}
}

func (f *askFlags) show(w io.Writer, r reply) error {
	text, err := f.render(w, r)
	if err != nil {
		return err
	}
	_, err = io.WriteString(w, text)
	return err
}

func (f *askFlags) render(w io.Writer, r reply) (string, error) {
	if f.json {
		document, err := json.Marshal(r.answer)
		if err != nil {
			return "", err
		}
		return report.JSON(document, f.watch)
	}
	screen, terminal := screenOf(w)
	opts := report.Options{Rows: f.limit, Color: terminal && os.Getenv("NO_COLOR") == ""}
	if f.watch && terminal {
		return screen.Fill(opts, r.print), nil
	}
	page := report.NewPage(opts)
	r.print(page)
	if f.watch {
		return page.String() + "\n", nil
	}
	return page.String(), nil
}

// screenOf returns the size of the terminal that w is, if it is one.
func screenOf(w io.Writer) (report.Screen, bool) {
	file, ok := w.(*os.File)
	if !ok || os.Getenv("TERM") == "dumb" {
		return report.Screen{}, false
	}
	width, height, err := term.GetSize(int(file.Fd()))
	return report.Screen{Width: width, Height: height}, err == nil && width > 0 && height > 0
}
