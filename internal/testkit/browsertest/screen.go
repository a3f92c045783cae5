package browsertest

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/chromedp/chromedp"
)

// A Screen is the size of a page's viewport.
type Screen struct{ Width, Height int64 }

// The screens that the map must fit, without the browser's own bars.
var (
	Phone   = Screen{360, 750}
	Laptop  = Screen{1280, 720}
	Screens = []Screen{Phone, Laptop}
)

// Resize gives the page another screen.
func (t Tab) Resize(s Screen) {
	t.tb.Helper()
	t.Do(chromedp.EmulateViewport(s.Width, s.Height))
}

// WantTrue waits until a script's value is true.
func (t Tab) WantTrue(script string) {
	t.tb.Helper()
	t.await("h1", script, func([]string) bool { return Evaluate[bool](t, "Boolean("+script+")") })
}

// WantOnFirstScreen waits until the first element that a selector finds shows without scrolling.
func (t Tab) WantOnFirstScreen(selector string) {
	t.tb.Helper()
	t.WantTrue(fmt.Sprintf("(box => box?.width > 0 && box.bottom + scrollY <= innerHeight)(document.querySelector(%q)?.getBoundingClientRect())", selector))
}

// cutOff lists the names that reach past their cell or box, and the page itself if it scrolls sideways.
const cutOff = `[...document.querySelectorAll("main .name, main h1, .hub strong")].filter(name => {
	const frame = name.parentNode.closest("td, .box, .hub, main").getBoundingClientRect();
	return [...name.getClientRects()].some(line => line.right > frame.right + 1) || name.scrollWidth > name.clientWidth + 1;
}).map(name => name.textContent).concat(document.documentElement.scrollWidth > innerWidth ? ["the page"] : [])`

// WantNothingCutOff checks the page as it is. If $LEASEMAP_SCREENSHOTS names a folder, it saves
// a picture there, for a person to read.
func (t Tab) WantNothingCutOff(name string) {
	t.tb.Helper()
	name = fmt.Sprintf("%s-%d", name, Evaluate[int](t, "innerWidth"))
	if cut := Evaluate[[]string](t, cutOff); len(cut) > 0 {
		t.tb.Errorf("%s: these do not fit: %q", name, cut)
	}
	if dir := os.Getenv("LEASEMAP_SCREENSHOTS"); dir != "" {
		picture, err := chromedp.Run(t.ctx, chromedp.FullScreenshot(100))
		check(t.tb, err)
		check(t.tb, os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o600))
	}
}
