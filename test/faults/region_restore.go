package main

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"time"
)

var backedUpWindows = regexp.MustCompile(`the windows before (\S+)\.`)

// restoreRegion backs a region up under load, and lets the fleet make later windows final. It then puts a cluster
// from the backup at the region's addresses, so the others have leases and watermarks that the region has lost.
func restoreRegion(f *federation, r *region) bool {
	file := filepath.Join(f.dir, fmt.Sprintf("%s-%d.tar", r.region(), r.era))
	text, ok := r.command("backup", file)
	if !ok || !r.endEra() || !f.awaitFinal(r.work.finalBefore.get()) {
		return false
	}
	kept := f.Start
	if found := backedUpWindows.FindStringSubmatch(text); found != nil {
		must(kept.UnmarshalText([]byte(found[1])))
	}
	r.busy.Lock()
	defer r.busy.Unlock()
	old := r.work
	r.warden.settledBefore.raise(old.finalBefore.get())
	r.close()
	r.log.fault("  lost, with a backup of the windows before %s", stamp(kept))
	time.Sleep(freshness)
	lost := now()
	r.made, r.dir = 0, r.dir+"-restored" // The nodes keep their names and addresses.
	if !r.restore(archive{file: file}) || !r.awaitHealth() {
		return false
	}
	r.tell(lost, tiding{Kind: eraRestored, At: kept})
	r.endOldSources(old)

	var err error
	r.era++
	r.log, r.Prefix, r.Fresh = f.log.of(origin{r.region(), r.era}), "", false // The new workload gets names of its own.
	r.caller, err = newCaller(r.allNodes(), "", "", r.log)
	must(err)
	r.only = r.region()
	return r.beginEra()
}

// endOldSources has the lease sources of a workload that is over list nothing, and end.
func (r *region) endOldSources(old *workload) {
	ctx, giveUp := context.WithTimeout(context.Background(), r.patience)
	defer giveUp()
	for _, s := range append(old.sources, &scheduler{name: "straggler"}) {
		request := leaseRequest{Source: old.Prefix + s.name, CompleteBefore: now(), Events: []event{}}
		request.Listed, request.Last = r.outer.sendLeases(ctx, request, "").RestoredAt, true
		r.outer.sendLeases(ctx, request, "")
	}
	for _, was := range old.claimants {
		c := claimant{workload: &workload{plan: old.plan, caller: r.outer}, index: was.index, revision: was.revision}
		c.list(ctx, now())
		c.send(ctx, leaseRequest{CompleteBefore: now(), Last: true})
	}
}
