package main

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/ask"
)

// A doubt is why an answer that was printed in full still ends in failure. Its
// value is the exit code.
type doubt int

const (
	errIncomplete doubt = 3
	errUnhealthy  doubt = 4
)

func (d doubt) exitCode() int { return int(d) }

func (d doubt) Error() string {
	if d == errUnhealthy {
		return "the cluster is not healthy"
	}
	return "the answer may lack something; see its warnings"
}

const incompleteHelp = "\n\nThe exit code is 3 if the answer is stale or partial, or if it finds nothing while a warning\nsays that something could be hidden."

func doubtOf(c api.Coverage, empty bool) error {
	return doubtIf(ask.IsIncomplete(c, empty), errIncomplete)
}

func doubtIf(cond bool, d doubt) error {
	if cond {
		return d
	}
	return nil
}
