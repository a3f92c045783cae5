package bench

import (
	"bytes"
	"testing"

	"github.com/google/pprof/profile"
)

func TestEachSampleGoesToOneStageAndTheRestIsNamed(t *testing.T) {
	p := &profile.Profile{SampleType: []*profile.ValueType{{Type: "samples"}}, Period: 1e7}
	for samples, stack := range map[int64][]string{
		10: {"ingest/join.(*Joiner).note", "ingest/flowlog.(*worker).count"},
		20: {"ingest/join.(*table).glance", "ingest/flowlog.(*worker).count"},
		30: {"internal/count/shard.seek", "cluster/driver.(*Group).apply"},
		5:  {"runtime.findRunnable"},
	} {
		sample := &profile.Sample{Value: []int64{samples}}
		for _, name := range stack {
			f := &profile.Function{ID: uint64(len(p.Function) + 1), Name: name}
			l := &profile.Location{ID: f.ID, Line: []profile.Line{{Function: f}}}
			p.Function, p.Location, sample.Location = append(p.Function, f), append(p.Location, l), append(sample.Location, l)
		}
		p.Sample = append(p.Sample, sample)
	}
	var data bytes.Buffer
	stages := stageSeconds{}
	if err := p.Write(&data); err != nil {
		t.Fatal(err)
	}
	if err := stages.add(data.Bytes()); err != nil {
		t.Fatal(err)
	}
	const want = "1000: replicate 0, shards 300, queries 0, count 200, correct 0, index 0, receive 0, snapshots 0, labels 100, garbage 0, scheduler and rest 400"
	if got := stages.describe(1, 1e6); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
