package web_test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// patience is how long a test waits for something to show before it fails. It is
// no claim about speed.
const patience = 30 * time.Second

// startBrowser runs Chromium, or skips the test if there is none. The default
// options turn background networking off, and the sandbox only for root.
func startBrowser(tb testing.TB) context.Context {
	tb.Helper()
	if testing.Short() {
		tb.Skip("skipping the browser tests: -short")
	}
	program, err := exec.LookPath("chromium")
	if err != nil {
		tb.Skip("skipping the browser tests: chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.WindowSize(1440, 1000), chromedp.Flag("disable-component-update", true))
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	tb.Cleanup(stop)
	browser, closeBrowser := chromedp.NewContext(allocator)
	tb.Cleanup(closeBrowser)
	check(tb, chromedp.Do(browser))
	return browser
}

// A tab is a page of the map, used as a person would: by keys, clicks and reading.
type tab struct {
	tb  testing.TB
	ctx context.Context
}

// openTab opens a tab with storage and a cache of its own. A script's exception in
// it fails the test.
func openTab(browser context.Context, tb testing.TB, url string) tab {
	tb.Helper()
	ctx, closeTab := chromedp.NewContext(browser, chromedp.WithNewBrowserContext())
	messages, watched := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(watched)
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || strings.Contains(message.Text, "Content Security Policy") {
				tb.Errorf("in the page: %s", message.Text)
			}
		}
	}()
	tb.Cleanup(func() {
		closeTab()
		<-watched
	})
	t := tab{tb, ctx}
	t.do(chromedp.Navigate(url))
	return t
}

func (t tab) do(action chromedp.Action[chromedp.Void]) {
	t.tb.Helper()
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	check(t.tb, chromedp.Do(ctx, action))
}

// press sends each key's text with its key-down, as a keyboard does. Sent apart,
// as chromedp.KeyEvent does it, a shortcut would also be typed.
func (t tab) press(keys string) {
	t.tb.Helper()
	for _, key := range keys {
		events := kb.Encode(key)
		down, up := events[0], events[len(events)-1]
		down.Text = events[1].Text
		for _, event := range []*input.DispatchKeyEventParams{down, up} {
			t.do(chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
				_, err := cdp.Call(ctx, target, input.DispatchKeyEvent, *event)
				return err
			}))
		}
	}
}

func (t tab) click(selector string) {
	t.tb.Helper()
	t.do(chromedp.Click(chromedp.CSS(selector)))
}

func evaluate[T any](t tab, script string) T {
	t.tb.Helper()
	value, err := chromedp.Run(t.ctx, chromedp.Evaluate[T](script))
	check(t.tb, err)
	return value
}

func (t tab) texts(selector string) []string {
	t.tb.Helper()
	return evaluate[[]string](t, fmt.Sprintf("[...document.querySelectorAll(%q)].map(e => e.textContent)", selector))
}

func (t tab) await(selector, want string, ok func(texts []string) bool) {
	t.tb.Helper()
	for deadline := time.Now().Add(patience); !ok(t.texts(selector)); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.tb.Fatalf("%s holds %q, want %s. The page says:\n%s", selector, t.texts(selector), want, evaluate[string](t, "document.body.innerText"))
		}
	}
}

// wantAll waits until the selector finds exactly these texts, in this order.
func (t tab) wantAll(selector string, want ...string) {
	t.tb.Helper()
	t.await(selector, fmt.Sprintf("%q", want), func(texts []string) bool { return slices.Equal(texts, want) })
}

// wantText waits until the selector finds something with part in its text.
func (t tab) wantText(selector, part string) {
	t.tb.Helper()
	t.await(selector, fmt.Sprintf("%q in one of them", part), func(texts []string) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, part) })
	})
}

// wantRows waits until a table lists exactly these services.
func (t tab) wantRows(table string, services ...string) {
	t.tb.Helper()
	t.wantAll("#"+table+" td.subject > .name", services...)
}
