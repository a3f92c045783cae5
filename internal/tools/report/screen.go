package report

import (
	"regexp"
	"strings"

	"github.com/rivo/uniseg"
)

// A Screen is the size of a terminal, in characters.
type Screen struct{ Width, Height int }

var colourCode = regexp.MustCompile("\x1b\\[[0-9;]*m")

// Fill returns what replaces the screen's contents with a page. Tables get fewer
// rows until the page fits, so that a long first table never pushes the doubtful
// ones out. If one row each is too many the end is cut, never the warnings.
func (s Screen) Fill(opts Options, draw func(*Page)) string {
	const wipe = "\x1b[H\x1b[2J"
	if opts.Rows == 0 || opts.Rows > s.Height {
		opts.Rows = s.Height
	}
	for ; ; opts.Rows-- {
		p := NewPage(opts)
		draw(p)
		text := p.String()
		if s.head(text, s.Height-1) == text { // The cursor needs a line.
			return wipe + text
		}
		if opts.Rows <= 1 {
			return wipe + s.head(text, s.Height-1) + "... the rest does not fit"
		}
	}
}

// head returns the lines of text that fit in so many rows, once wrapped.
func (s Screen) head(text string, rows int) string {
	var kept strings.Builder
	for line := range strings.Lines(text) {
		width := uniseg.StringWidth(colourCode.ReplaceAllString(line, ""))
		if rows -= max(1, (width+s.Width-1)/s.Width); rows < 0 {
			break
		}
		kept.WriteString(line)
	}
	return kept.String()
}
