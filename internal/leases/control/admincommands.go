package control

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// EncodeLook returns the entry that makes an idempotency key for an admin command about a lease source, or about
// a setting if the name is empty. Its result is an once.IdempotencyKey, in the codec's form.
func EncodeLook(source string) []byte { return entry{Look: &source}.encode() }

// EncodeSourceChange returns the entry that declares or retires a lease source.
func EncodeSourceChange(c api.SourceChange, t *once.IdempotencyKey) []byte {
	return entry{Source: &c, Ticket: t}.encode()
}

// EncodeSettingChange returns the entry that changes a setting. DecodeSourceResult reads its result.
func EncodeSettingChange(c SettingChange, t *once.IdempotencyKey) []byte {
	return entry{Setting: &c, Ticket: t}.encode()
}

// EncodeRegionOrder is EncodeRegionChange for an operator's change.
func EncodeRegionOrder(c RegionChange, t *once.IdempotencyKey) []byte {
	return entry{Region: &c, Ticket: t}.encode()
}

func (c *core) progressOf(source string) *progress.Source {
	if i, known := c.findSource(source); known {
		return &c.Sources[i].Source
	}
	return nil
}

func (c *core) look(source string) once.IdempotencyKey {
	return once.IdempotencyKey{Index: uint64(c.Position), Source: once.StandingOf(c.progressOf(source), c.Uptime)}
}

func (c *core) obey(t *once.IdempotencyKey, subject string, carryOut func() *api.Error) *result {
	var refusal *api.Error
	c.Orders, refusal = c.Orders.Once(once.Entry{Ticket: t, Index: uint64(c.Position), Clock: c.Clock, Subject: subject}, carryOut)
	return &result{Refusal: refusal}
}

func (c *core) obeySource(change api.SourceChange, t *once.IdempotencyKey) *result {
	return c.obey(t, "source "+change.Name, func() *api.Error {
		// A name may be both a lease source's and that of some imports. Retiring it ends both.
		standing := c.progressOf(change.Name)
		if change.Action == api.Retire && c.abandonImports(change.Name) && (standing == nil || c.firstClaims()) {
			return nil
		}
		if refusal := t.CheckSource(change, standing); refusal != nil {
			return refusal
		}
		return c.changeSource(change)
	})
}

func (c *core) obeySetting(change SettingChange, t *once.IdempotencyKey) *result {
	return c.obey(t, change.Name, func() *api.Error { return c.changeSetting(change) })
}
