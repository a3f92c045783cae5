package main

import (
	"slices"

	"github.com/leasemap/leasemap/api"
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

// doubtOf keeps a script from taking an empty answer under a warning for an all-clear.
// A name that no lease has used is an answer in itself, unless its first lease may be on its way.
func doubtOf(c api.Coverage, empty bool) error {
	hidden := slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code != api.WarnUnknownService })
	return doubtIf(c.Stale || c.Partial || empty && hidden, errIncomplete)
}

func doubtIf(cond bool, d doubt) error {
	if cond {
		return d
	}
	return nil
}
