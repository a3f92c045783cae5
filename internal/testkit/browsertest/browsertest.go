// Package browsertest uses the web map in a real browser, as a person would.
package browsertest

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

// Patience is how long a test waits for something to show before it fails. It is
// no claim about speed.
const Patience = 30 * time.Second

// Start runs Chromium, or skips the test if there is none. The default
// options turn background networking off, and the sandbox only for root.
func Start(tb testing.TB, more ...chromedp.ExecAllocatorOption) context.Context {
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
	allocator, stop := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	tb.Cleanup(stop)
	browser, closeBrowser := chromedp.NewContext(allocator)
	tb.Cleanup(closeBrowser)
	check(tb, chromedp.Do(browser))
	return browser
}

// A Tab is a page of the map, used as a person would: by keys, clicks and reading.
type Tab struct {
	tb  testing.TB
	ctx context.Context
	// Close closes it before the test ends.
	Close func()
	// Patience starts as the constant.
	Patience time.Duration
}

// Open opens a tab with storage and a cache of its own. A script's exception in
// it fails the test.
func Open(browser context.Context, tb testing.TB, url string) Tab {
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
			} else if strings.Contains(message.Text, "Failed to load") {
				tb.Logf("in the page: %s", message.Text) // A script that is not loaded leaves the page blank.
			}
		}
	}()
	tb.Cleanup(func() {
		closeTab()
		<-watched
	})
	t := Tab{tb, ctx, closeTab, Patience}
	t.Do(chromedp.Navigate(url))
	return t
}

// Do runs an action of the browser's.
func (t Tab) Do(action chromedp.Action[chromedp.Void]) {
	t.tb.Helper()
	ctx, cancel := context.WithTimeout(t.ctx, t.Patience)
	defer cancel()
	check(t.tb, chromedp.Do(ctx, action))
}

// Press sends each key's text with its key-down, as a keyboard does. Sent apart,
// as chromedp.KeyEvent does it, a shortcut would also be typed.
func (t Tab) Press(keys string) {
	t.tb.Helper()
	for _, key := range keys {
		events := kb.Encode(key)
		down, up := events[0], events[len(events)-1]
		down.Text = events[1].Text
		for _, event := range []*input.DispatchKeyEventParams{down, up} {
			t.Do(chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
				_, err := cdp.Call(ctx, target, input.DispatchKeyEvent, *event)
				return err
			}))
		}
	}
}

// aim notes whether the next click lands beside the first element of a selector, and swallows it if so.
const aim = `(selector => {
	let pressed = false;
	const within = (node) => document.querySelector(selector)?.contains(node) ?? false, once = { capture: true, once: true };
	window.clickMissed = false;
	addEventListener("pointerdown", (event) => { pressed = within(event.target); }, once);
	addEventListener("click", (event) => {
		window.clickMissed = !pressed || !within(document.elementFromPoint(event.clientX, event.clientY));
		if (window.clickMissed) { event.preventDefault(); event.stopImmediatePropagation(); }
	}, once);
	return true;
})(%q)`

// Click clicks the first element that a selector finds, once there is one. If an answer that arrives
// meanwhile moves the element from under the pointer, it aims again, as a person would.
func (t Tab) Click(selector string) {
	t.tb.Helper()
	for deadline := time.Now().Add(t.Patience); time.Now().Before(deadline); {
		t.Do(chromedp.WaitVisible(chromedp.CSS(selector)))
		Evaluate[bool](t, fmt.Sprintf(aim, selector))
		t.Do(chromedp.Click(chromedp.CSS(selector)))
		// The script fails only if the click has led to another document.
		if missed, err := chromedp.Run(t.ctx, chromedp.Evaluate[bool]("window.clickMissed === true")); err != nil || !missed {
			return
		}
	}
	t.tb.Fatalf("no click lands on %s", selector)
}

// Evaluate returns the value of a script.
func Evaluate[T any](t Tab, script string) T {
	t.tb.Helper()
	value, err := chromedp.Run(t.ctx, chromedp.Evaluate[T](script))
	check(t.tb, err)
	return value
}

const textsOf = "[...document.querySelectorAll(%q)].map(e => e.textContent)"

// Texts returns the text of each element that a selector finds.
func (t Tab) Texts(selector string) []string {
	t.tb.Helper()
	return Evaluate[[]string](t, fmt.Sprintf(textsOf, selector))
}

// await looks again if it can't read the page, since that may be on its way to another.
func (t Tab) await(selector, want string, ok func(texts []string) bool) {
	t.tb.Helper()
	for deadline := time.Now().Add(t.Patience); ; time.Sleep(10 * time.Millisecond) {
		if texts, err := chromedp.Run(t.ctx, chromedp.Evaluate[[]string](fmt.Sprintf(textsOf, selector))); err == nil && ok(texts) {
			return
		}
		if time.Now().After(deadline) {
			t.tb.Fatalf("%s holds %q, want %s. The page says:\n%s", selector, t.Texts(selector), want, Evaluate[string](t, "document.body.innerText"))
		}
	}
}

// WantAll waits until the selector finds exactly these texts, in this order.
func (t Tab) WantAll(selector string, want ...string) {
	t.tb.Helper()
	t.await(selector, fmt.Sprintf("%q", want), func(texts []string) bool { return slices.Equal(texts, want) })
}

// WantText waits until the selector finds something with part in its text.
func (t Tab) WantText(selector, part string) {
	t.tb.Helper()
	t.await(selector, fmt.Sprintf("%q in one of them", part), func(texts []string) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, part) })
	})
}

// WantRows waits until a table lists exactly these services.
func (t Tab) WantRows(table string, services ...string) {
	t.tb.Helper()
	t.WantAll("#"+table+" td.subject > .name", services...)
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}
