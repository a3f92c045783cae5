package httpapi

import "testing"

func TestRegionsAreSetAndAddedOnlyWhereAllowed(t *testing.T) {
	const (
		set    = `{"action": "set", "name": "east", "ranges": ["10.0.0.0/10"]}`
		add    = `{"action": "add", "name": "west", "at": ["127.0.0.1:1"]}`
		retire = `{"action": "retire", "name": "west", "yes": true}`
	)
	off, on := newFixture(t, nil), newFixture(t, nil)
	on.server.AllowRegions = true
	for _, change := range []string{set, add} {
		off.want(400, "regions are switched off", "POST /v1/regions", change)
		on.want(503, errNoFleet.Message, "POST /v1/regions", change)
	}
	off.want(503, errNoFleet.Message, "POST /v1/regions", retire)
}
