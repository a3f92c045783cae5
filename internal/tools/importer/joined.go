package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// chooseFiles decides what is sent. Captures that the cluster has one by one, as releases up to
// 0.4.0 sent them, go that way again: joined they would have another ID, and count twice.
func (im *importer) chooseFiles(ctx context.Context) error {
	known := map[string]bool{}
	_, withdrawn := im.earlierMarks()
	for _, name := range im.earlier.Sources {
		if withdrawn[name].id == "" {
			known[idOf(name)] = true
		}
	}
	im.files = slices.Clone(im.set.Files)
	for _, f := range im.set.Files {
		old := slices.IndexFunc(f.Parts, func(p *records.File) bool { return known[p.ID] && p.ID != f.ID })
		if old < 0 {
			continue
		}
		apart := 0
		for _, p := range f.Fellows {
			apart += p.Flows
		}
		if f.Mixed || f.Flows > apart || slices.ContainsFunc(f.Fellows, func(p *records.File) bool { return p.Flows > 0 && !known[p.ID] }) {
			return fmt.Errorf("%s was imported before, and shares connections with captures that come with it now, which would count twice; "+
				"leave it out, and their events in its windows", f.Parts[old].Name)
		}
		im.files = slices.DeleteFunc(im.files, func(g *records.File) bool { return g == f || g.JoinedTo == f.Name })
		im.files = append(im.files, f.Parts...)
	}
	if err := im.dropForerunners(ctx, known); err != nil {
		return err
	}
	im.sources, im.losses = sourcesOf(im.files), lossesOf(im.files)
	return nil
}

// dropForerunners leaves out a rotated capture that comes with a later one, if the cluster has its share from a
// command with those before it. Joining has taken the connections that it counted out of the later one's share.
func (im *importer) dropForerunners(ctx context.Context, known map[string]bool) error {
	im.forerunners = map[string]*records.File{}
	marks, _ := im.earlierMarks()
	for _, f := range slices.Clone(im.files) {
		if f.LastSeen == 0 || len(f.Batches) == 0 || len(f.Parts) > 0 || known[f.ID] ||
			!slices.ContainsFunc(im.files, func(g *records.File) bool { return follows(g, f) }) {
			continue
		}
		own, err := im.markOf(ctx, f)
		if err != nil {
			return err
		}
		own.Shared = true
		for _, m := range marks {
			if m.flows == own.flows && m.traits == own.traits && im.begun(m.id) {
				im.forerunners[m.id], im.result.Forerunners = f, append(im.result.Forerunners, f.Name)
				im.files = slices.DeleteFunc(im.files, func(g *records.File) bool { return g == f })
				break
			}
		}
	}
	return nil
}

// follows reports whether f is a capture whose flows all come after those of another, which may be nil.
func follows(f, other *records.File) bool {
	if other == nil || f.LastSeen == 0 || len(f.Batches) == 0 {
		return false
	}
	first, _ := spanOf(f)
	_, last := spanOf(other)
	return first > last
}

// idOf returns the ID of the file that a source is named after.
func idOf(source string) string {
	id, _, _ := strings.Cut(strings.TrimPrefix(source, api.ImportPrefix), "-")
	return id
}
