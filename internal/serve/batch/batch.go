// Package batch answers several questions in one HTTP response, so that an open page of the web map makes one request at a time.
//
// Each answer is sent as soon as it is ready, so a slow one holds up no other. It is a line with a Head, and then the bytes that its own
// request would have had. Those keep their own compression, which many readers share.
package batch

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/leasemap/leasemap/api"
)

const (
	// Path takes questions such as "edges?callee=db". Those in the parameter q are asked at once, and those in heavy one after another.
	Path = "/v1/batch"
	// MaxQuestions is twice what a page asks.
	MaxQuestions = 32
	// flushAfter is how long a finished answer waits for others to share its packets.
	flushAfter = 20 * time.Millisecond
)

// A Head describes the answer that follows it.
type Head struct {
	// Question counts from 0, through q and then heavy.
	Question int `json:"question"`
	Status   int `json:"status"`
	// WaitedMillis is how long after the request came this question was asked.
	WaitedMillis int64             `json:"waited_ms"`
	Headers      map[string]string `json:"headers"`
	Bytes        int64             `json:"bytes"`
}

// passedOn lists the headers that are an answer's own.
var passedOn = []string{"Age", "Content-Encoding", api.FreshHeader}

// Parse returns the requests in a batch, and how many of the first are asked at once.
func Parse(r *http.Request) (all []*http.Request, atOnce int, _ error) {
	params, err := url.ParseQuery(r.URL.RawQuery)
	questions := slices.Concat(params["q"], params["heavy"])
	if err != nil || len(questions) == 0 || len(questions) > MaxQuestions {
		return nil, 0, fmt.Errorf("a batch has 1 to %d questions, in the parameters q and heavy", MaxQuestions)
	}
	for _, question := range questions {
		one := r.WithContext(r.Context())
		if one.URL, err = url.ParseRequestURI("/v1/" + question); err != nil {
			return nil, 0, fmt.Errorf("%.100q is no question", question)
		}
		one.Method, one.RequestURI, one.Body, one.ContentLength = http.MethodGet, "", http.NoBody, 0
		all = append(all, one)
	}
	return all, len(params["q"]), nil
}

// Serve has a handler answer what Parse has returned. The handler must set Content-Length.
func Serve(w http.ResponseWriter, all []*http.Request, atOnce int, handler http.Handler) {
	h := w.Header()
	h.Set("Content-Type", "application/octet-stream")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-store")
	h.Set("X-Accel-Buffering", "no") // For nginx.
	out, began := &output{to: w}, time.Now()
	var asking sync.WaitGroup
	ask := func(from, to int) {
		asking.Go(func() {
			for i := from; i < to; i++ {
				out.answer(Head{Question: i, WaitedMillis: time.Since(began).Milliseconds()}, all[i], handler)
			}
		})
	}
	for i := range atOnce {
		ask(i, i+1)
	}
	ask(atOnce, len(all))
	asking.Wait()
	out.mu.Lock()
	defer out.mu.Unlock()
	if out.to = nil; out.panicked != nil {
		panic(out.panicked)
	}
}

// An output is the response, which one answer has at a time.
type output struct {
	mu       sync.Mutex
	to       http.ResponseWriter // Nil once the response is over.
	flushing bool
	// panicked is passed on to the request's own goroutine, whose server ends the connection. Nothing is written after it.
	panicked any
}

func (o *output) answer(head Head, r *http.Request, handler http.Handler) {
	p := &part{output: o, head: head, header: http.Header{}}
	defer func() {
		cause := recover()
		if !p.began {
			o.mu.Lock()
		}
		defer o.mu.Unlock()
		if cause != nil {
			o.panicked = cause
		}
		if !o.flushing {
			o.flushing = true
			time.AfterFunc(flushAfter, o.flush)
		}
	}()
	handler.ServeHTTP(p, r)
}

func (o *output) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.flushing = false; o.to != nil {
		_ = http.NewResponseController(o.to).Flush() // A client that has gone needs no answer.
	}
}

// A part is the response to one question. It holds the output's mutex from its first byte on.
type part struct {
	*output
	head     Head
	header   http.Header
	deadline time.Time
	began    bool
}

func (p *part) Header() http.Header { return p.header }

// SetWriteDeadline serves http.ResponseController.
func (p *part) SetWriteDeadline(deadline time.Time) error {
	p.deadline = deadline
	return nil
}

func (p *part) WriteHeader(status int) {
	if p.began {
		return
	}
	p.head.Status, p.head.Headers = status, map[string]string{}
	p.head.Bytes, _ = strconv.ParseInt(p.header.Get("Content-Length"), 10, 64)
	for _, name := range passedOn {
		if value := p.header.Get(name); value != "" {
			p.head.Headers[name] = value
		}
	}
	p.mu.Lock()
	p.began = true
	_ = http.NewResponseController(p.to).SetWriteDeadline(p.deadline)
	_ = json.NewEncoder(p).Encode(p.head)
}

func (p *part) Write(data []byte) (int, error) {
	if p.WriteHeader(http.StatusOK); p.panicked != nil {
		return 0, http.ErrAbortHandler
	}
	return p.to.Write(data)
}

// Read passes on each answer in a response's body, as the response to its own request.
func Read(body io.Reader, use func(Head, *http.Response)) error {
	for r := bufio.NewReader(body); ; {
		line, err := r.ReadSlice('\n')
		if len(line) == 0 && errors.Is(err, io.EOF) {
			return nil
		}
		var head Head
		if err = cmp.Or(err, json.Unmarshal(line, &head)); err != nil {
			return err
		}
		rest := &io.LimitedReader{R: r, N: head.Bytes}
		response := &http.Response{StatusCode: head.Status, Header: http.Header{}, Body: io.NopCloser(rest)}
		for name, value := range head.Headers {
			response.Header.Set(name, value)
		}
		if response.Header.Get("Content-Encoding") == "gzip" {
			if response.Body, err = gzip.NewReader(rest); err != nil {
				return err
			}
		}
		use(head, response)
		if _, err := io.Copy(io.Discard, rest); err != nil || rest.N > 0 {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
	}
}
