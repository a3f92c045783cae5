package health

import (
	"testing"
	"time"
)

const tick = 100 * time.Millisecond

type patient struct {
	Judge
	now time.Duration
}

func (p *patient) run(d time.Duration, own Vitals, peers ...Vitals) Cause {
	var reports []Report
	for _, v := range peers {
		var peer Judge
		peer.Observe(tick, v, nil)
		reports = append(reports, peer.Report())
	}
	for end := p.now + d; p.now < end; {
		p.now += tick
		p.Observe(p.now, own, reports)
	}
	return p.Slow()
}

var (
	well     = Vitals{Sync: 5 * time.Millisecond, CPU: 0.3}
	slowDisk = Vitals{Sync: time.Second, Commit: time.Second, Backlog: time.Second}
)

func TestVerdicts(t *testing.T) {
	behind := func(cpu float64) Vitals {
		return Vitals{Backlog: 2 * time.Second, Timer: 20 * time.Millisecond, CPU: cpu}
	}
	for name, c := range map[string]struct {
		own   Vitals
		peers []Vitals
		want  Cause
	}{
		"well":                            {well, []Vitals{well, well}, ""},
		"slow disk":                       {slowDisk, []Vitals{well, well}, Disk},
		"far from all":                    {Vitals{RoundTrip: 700 * time.Millisecond}, []Vitals{well, well}, Network},
		"lossy":                           {Vitals{Commit: time.Second}, []Vitals{well, well}, Network},
		"behind with little CPU":          {behind(0.25), []Vitals{well, well}, CPU},
		"behind with a CPU to spare":      {Vitals{Backlog: time.Second, CPU: 0.25}, []Vitals{well, well}, ""},
		"starved beside a saturated peer": {behind(0.25), []Vitals{behind(0.5), well}, ""},
		"too starved to sync":             {Vitals{Sync: time.Second, Timer: 90 * time.Millisecond}, []Vitals{well, well}, CPU},
		"hardly running":                  {Vitals{Sync: time.Second, Timer: time.Second}, []Vitals{well, well}, CPU},
		"behind with much CPU":            {behind(0.5), []Vitals{well, well}, ""},
		"all disks slow":                  {slowDisk, []Vitals{slowDisk, slowDisk}, ""},
		"half are slow":                   {slowDisk, []Vitals{well, well, slowDisk, slowDisk}, ""},
		"peers that are busy":             {slowDisk, []Vitals{behind(0.5), well}, Disk},
		"another is dead":                 {slowDisk, []Vitals{well}, ""},
	} {
		if got := new(patient).run(time.Second, c.own, c.peers...); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestANodeIsNotSoundBetweenSlowSyncsNorWhileItRests(t *testing.T) {
	var p patient
	p.run(tick, slowDisk)
	if p.run(5*tick, well); p.Report().Sound {
		t.Error("it is sound half a second after a slow sync")
	}
	if p.run(time.Second, well); !p.Report().Sound {
		t.Error("one slow sync is still held against it")
	}
	p.run(time.Second, slowDisk, well, well)
	if p.run(10*time.Second, well); p.Report().Sound {
		t.Error("it is sound while it rests")
	}
}

func TestShortStallsAndAPauseAreForgiven(t *testing.T) {
	var p patient
	for range 100 {
		p.run(3*tick, slowDisk, well, well)
		p.run(time.Second, well, well, well)
	}
	p.now += time.Minute
	if got := p.run(2*tick, slowDisk, well, well); got != "" {
		t.Errorf("got %q", got)
	}
}

func TestWorkComesBackSlowlyAndMoreSoAfterARelapse(t *testing.T) {
	var p patient
	for _, rest := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
		for range 6 {
			p.run(10*time.Second, slowDisk, well, well)
			if p.run(10*time.Second, well, well, well) == "" {
				t.Fatal("a fault that comes and goes got the node its work back")
			}
		}
		if p.run(rest-11*time.Second, well) == "" || p.run(2*time.Second, well) != "" {
			t.Fatalf("it did not rest for %v", rest)
		}
	}
	p.run(time.Hour, well)
	if p.run(time.Second, slowDisk, well, well) == "" || p.run(firstRest, well) != "" {
		t.Error("an old fault was held against it")
	}
}
