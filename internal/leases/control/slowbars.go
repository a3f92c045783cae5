package control

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	// SlowAfterPrefix and a service's name make that of the setting that says which of its requests are slow.
	SlowAfterPrefix = "slow-after:"
	maxSlowBars     = 10_000
)

// SlowBars has the services whose requests are slow over a set duration. It is immutable, and nil has none.
type SlowBars struct{ ByService map[string]hop.Bar }

// Of returns a service's bar, or 0 if each of its paths has its own.
func (b *SlowBars) Of(service string) hop.Bar {
	if b == nil {
		return 0
	}
	return b.ByService[service]
}

// Settings lists them by service.
func (b *SlowBars) Settings() (all []Setting) {
	if b != nil {
		for _, service := range slices.Sorted(maps.Keys(b.ByService)) {
			all = append(all, slowAfterSetting(service))
		}
	}
	return all
}

// slowAfterSetting returns a service's. Its value is its bar plus one.
func slowAfterSetting(service string) Setting {
	return Setting{
		Name: SlowAfterPrefix + service, Help: "how long a request to the service may take and not be slow", service: service,
		In:      func(s *Settings) *int64 { return new(int64(s.SlowAfter.Of(service)) + 1) },
		Choices: []string{"auto", "250ms", "500ms", "1s", "2s", "4s", "8s", "16s", "32s", "64s", "never"},
	}
}

func (s *Settings) setSlowAfter(service string, bar hop.Bar) *api.Error {
	bars := map[string]hop.Bar{}
	if s.SlowAfter != nil {
		maps.Copy(bars, s.SlowAfter.ByService)
	}
	if bars[service] = min(bar, hop.NeverSlow); bar == 0 {
		delete(bars, service)
	}
	if len(bars) > maxSlowBars {
		return api.Errorf(api.CodeTooLarge, "%d services have that setting, which is the limit; set one to auto", maxSlowBars)
	}
	s.SlowAfter = &SlowBars{bars}
	return nil
}
