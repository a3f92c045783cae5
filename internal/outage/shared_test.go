package outage

import "testing"

func TestARegionThatCallsLittleInAnotherDoesNotBlameThat(t *testing.T) {
	root := func(service, countedBy string, well int) Ranked {
		r := Ranked{CountedBy: countedBy, Root: true, Critical: true}
		r.Service, r.Region, r.Kind, r.Since, r.Found = service, "west", FailedFlows, 100, 101
		r.Places = []Place{{Level: Region, Name: "west", Spared: true, Well: well}}
		return r
	}
	for wellInWest, blamed := range map[int]bool{4: false, 0: true} {
		all := []Ranked{root("search", "east", 0), root("shop", "west", wellInWest)}
		if Share(all); all[0].Shared.Together != blamed || all[1].Shared.Together != blamed {
			t.Errorf("with %d services well in west, they share %+v and %+v", wellInWest, all[0].Shared, all[1].Shared)
		}
	}
}
