package bench

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/google/pprof/profile"
)

// A stageRule gives a stage the samples that have a matching function anywhere in their stacks.
type stageRule struct {
	stage     string
	functions *regexp.Regexp
}

// stageRules are tried in order.
var stageRules = []stageRule{
	{"garbage", regexp.MustCompile(`runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)`)},
	{"labels", regexp.MustCompile(`ingest/baseline|Joiner\)\.[Nn]ote|node\.\(\*(hinter|judgeHost\)\.Serve\.)|notebook`)},
	{"snapshots", regexp.MustCompile(`driver\.Snapshot|\)\.Snapshot`)},
	{"receive", regexp.MustCompile(`serve/stream\.|flowlog\.\(\*intake\)|[Hh]andshake|node\.\(\*Node\)\.[Ii]ngest`)},
	{"index", regexp.MustCompile(`Joiner\)\.(Store|Index|WriteBack)|join\.\(\*indexer`)},
	{"correct", regexp.MustCompile(`flowlog\.\(\*pass\)|Joiner\)\.(Move|Seek)`)},
	{"count", regexp.MustCompile(`flowlog\.\(\*worker\)`)},
	{"queries", regexp.MustCompile(`net/http\.|internal/query|shard\.\(\*(Machine\)\.Read|reading)`)},
	{"shards", regexp.MustCompile(`internal/count/`)},
	{"replicate", regexp.MustCompile(`cluster/(wal|store|mesh|calls|driver|replica)|ingest/flowlog|internal/leases`)},
}

// restStage has the CPU time that no rule explains. Go's profiler does not see its own monitor thread.
const restStage = "scheduler and rest"

// stageSeconds is CPU time by stage.
type stageSeconds map[string]float64

// add takes a node's CPU profile.
func (s stageSeconds) add(data []byte) error {
	p, err := profile.ParseData(data)
	if err != nil {
		return err
	}
	firstRule := map[*profile.Location]int{}
	for _, l := range p.Location {
		firstRule[l] = slices.IndexFunc(stageRules, func(r stageRule) bool {
			return slices.ContainsFunc(l.Line, func(line profile.Line) bool { return r.functions.MatchString(line.Function.Name) })
		})
	}
	for _, sample := range p.Sample {
		first := len(stageRules)
		for _, l := range sample.Location {
			if rule := firstRule[l]; rule >= 0 {
				first = min(first, rule)
			}
		}
		if first < len(stageRules) {
			s[stageRules[first].stage] += float64(sample.Value[0]*p.Period) / 1e9
		}
	}
	return nil
}

// describe gives each stage's ns a flow, where the nodes took cpu seconds in all.
func (s stageSeconds) describe(cpu, flows float64) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f: ", ratio(cpu*1e9, flows))
	for _, r := range slices.Backward(stageRules) {
		fmt.Fprintf(&text, "%s %.0f, ", r.stage, ratio(s[r.stage]*1e9, flows))
		cpu -= s[r.stage]
	}
	fmt.Fprintf(&text, "%s %.0f", restStage, ratio(cpu*1e9, flows))
	return text.String()
}
