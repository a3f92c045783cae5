package control

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/imports"
)

// An importEntry begins or finishes the imports of one command.
type importEntry struct {
	Request imports.Request
	// Notices mark what the files lack. They come in the entry that ends the hold, so no window is final without them.
	Notices []Notice `cbor:",omitempty"`
}

// EncodeImport returns the entry for a request that has been checked. DecodeSourceResult reads its result.
func EncodeImport(r *api.ImportRequest) []byte {
	e := &importEntry{Request: imports.NewRequest(r)}
	for _, g := range r.Gaps {
		from, to := hop.At(g.First), hop.At(g.Last)+1
		if g.Lost > 0 {
			e.Notices = append(e.Notices, Notice{Code: FlowsLost, Source: g.Source, From: from, To: to, Lost: g.Lost})
		}
		if g.Blind != "" {
			e.Notices = append(e.Notices, Notice{Code: ProbeBlind, Source: g.Source, From: from, To: to, Detail: g.Blind})
		}
	}
	return entry{Import: e}.encode()
}

func (c *core) applyImport(e *importEntry) *result {
	for _, n := range e.Notices {
		c.note(n)
	}
	return &result{Refusal: c.Imports.Apply(e.Request, c.publishedFinal(), c.Uptime)}
}

// abandonImports retires the source of some imports, and reports whether it is one.
func (c *core) abandonImports(source string) bool {
	abandoned, known := c.Imports.Abandon(source)
	for _, i := range abandoned {
		if i.Flows == 0 { // An event that is missing may leave a wrong owner at any later time.
			c.note(Notice{Code: LeaseTooLate, Source: source, From: max(i.First, c.FixedBefore), To: c.Clock})
		} else if i.Last >= c.lateBefore() {
			c.note(Notice{Code: FlowsLost, Source: api.ImportPrefix + i.Name, From: max(i.First, c.lateBefore()), To: i.Last + 1})
		}
	}
	return known
}
