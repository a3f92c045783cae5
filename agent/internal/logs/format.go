package logs

import (
	"errors"
	"fmt"
	"strings"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
)

// isLack reports whether a line's error is one that all lines of its format have.
func isLack(err error) bool {
	_, lacks := errors.AsType[*accesslog.LackError](err)
	return lacks || errors.Is(err, accesslog.ErrNoMiddlebox)
}

// checkFormats refuses a log whose newest lines all lack a needed field. Older lines may be from before a remedy.
func (f *follower) checkFormats() error {
	for _, l := range f.logs {
		if l.live == nil {
			continue
		}
		from := max(0, l.live.size-int64(len(f.text)))
		n, _ := l.live.handle.ReadAt(f.text, from) // Reading the log reports any failure.
		text := string(f.text[:n])
		if from > 0 {
			_, text, _ = strings.Cut(text, "\n")
		}
		var lack error
		p := f.parser(accesslog.Memory{})
		for line := range strings.Lines(text[:strings.LastIndexByte(text, '\n')+1]) {
			if _, ok, err := p.Parse(line); ok {
				lack, f.proven = nil, true
				break
			} else if isLack(err) {
				lack = refusal(l.live, line, err)
			}
		}
		if lack != nil {
			return fmt.Errorf("%w\nIf you have done that, let one request through first", lack)
		}
	}
	return nil
}

func refusal(f *file, line string, cause error) error {
	return fmt.Errorf("%s has the line %.120q: %w", f.handle.Name(), strings.TrimSpace(line), cause)
}
