package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/node/backup"
)

const (
	// firstRetry doubles with each failure in a row.
	firstRetry = 10 * time.Second
	// longestPause between rounds bounds how long a revoked key, an emptied bucket or a new cluster goes unnoticed.
	longestPause = 15 * time.Minute
	// missedRenewals of a marker show that its upload has ended.
	missedRenewals = 3
)

// A Schedule backs one cluster up. The bucket is its only lasting state, so a restart neither skips nor repeats a backup.
// It deletes a backup only after it has read a later one of the same cluster back whole. So an empty
// cluster that takes a lost one's place never pushes the lost one's backups out.
//
// An upload that does not finish leaves its marker, so it is reported even if its process died. The schedule
// takes it for cut off once a later backup is whole and nobody renews it, since another process may be at work on it.
type Schedule struct {
	bucket  *Bucket
	cluster *client.Client
	every   time.Duration
	keep    int
	now     func() time.Time
	pause   func(context.Context, time.Duration) bool

	// verified names the backup that was last read back whole.
	verified string
	// damaged has the error of each backup that came back in full and failed its checks.
	damaged map[string]error
	// reported has the markers of cut uploads that the last round found.
	reported                      []Backup
	newest, failing, failedUpload prometheus.Gauge
}

// NewSchedule returns a schedule that keeps the newest keep backups, which must be at least one.
// If every is 0, each round takes a backup.
func NewSchedule(b *Bucket, cluster *client.Client, every time.Duration, keep int, metrics prometheus.Registerer) *Schedule {
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	gauge("leasemap_backup_interval_seconds", "The time from one backup to the next.").Set(every.Seconds())
	return &Schedule{
		bucket: b, cluster: cluster, every: every, keep: keep, now: time.Now, pause: wait.For, damaged: map[string]error{},
		newest:       gauge("leasemap_backup_newest_timestamp_seconds", "When the newest backup that was read back whole began, or 0."),
		failing:      gauge("leasemap_backup_failing", "1 if the last round failed to list, take, read back or delete."),
		failedUpload: gauge("leasemap_backup_failed_upload_timestamp_seconds", "When an upload was last found to have been cut off or damaged, or 0."),
	}
}

// Run does rounds until ctx ends.
func (s *Schedule) Run(ctx context.Context) {
	for retry := firstRetry; ctx.Err() == nil; {
		if newest, err := s.Round(ctx); err == nil {
			retry = firstRetry
			wait.For(ctx, min(newest.Time.Add(s.every).Sub(s.now()), longestPause))
		} else if ctx.Err() == nil {
			slog.Error("the backup failed", "error", err, "retry_in", retry.String())
			wait.For(ctx, retry)
			retry = min(2*retry, longestPause)
		}
	}
}

// Round takes a backup if one is due, reads the newest back, and deletes those that are too many. It returns the newest.
func (s *Schedule) Round(ctx context.Context) (Backup, error) {
	newest, err := s.round(ctx)
	if err != nil {
		s.failing.Set(1)
	} else {
		s.failing.Set(0)
	}
	return newest, err
}

func (s *Schedule) round(ctx context.Context) (Backup, error) {
	cluster, err := s.clusterID(ctx)
	if err != nil {
		return Backup{}, err
	}
	backups, markers, err := s.bucket.list(ctx)
	if err != nil {
		return Backup{}, err
	}
	// A backup that a fast clock has named must not put off the next.
	now := s.now()
	backups = slices.DeleteFunc(backups, func(b Backup) bool { return b.Cluster != cluster || b.Time.After(now) })
	markers = slices.DeleteFunc(markers, func(m Backup) bool { return m.Cluster != cluster })
	if s.isDue(backups, now) {
		taken, err := s.take(ctx, cluster, now)
		if err != nil {
			return Backup{}, err
		}
		backups = append(slices.DeleteFunc(backups, func(b Backup) bool { return b.Name == taken.Name }), taken)
	}
	newest := backups[len(backups)-1]
	if err := s.verify(ctx, newest); err != nil {
		return Backup{}, err
	}
	whole := slices.DeleteFunc(slices.Clone(backups), func(b Backup) bool { return s.damaged[b.Name] != nil })
	for _, old := range backups[:slices.Index(backups, whole[max(0, len(whole)-s.keep)])] {
		if err := s.bucket.delete(ctx, old.Name); err != nil {
			return Backup{}, err
		}
		delete(s.damaged, old.Name)
		slog.Info("deleted an old backup", "name", old.Name)
	}
	return newest, s.reportCutUploads(ctx, markers, backups)
}

// isDue has a damaged backup replaced at once, but not its replacement: a store that damages all would fill up.
func (s *Schedule) isDue(backups []Backup, now time.Time) bool {
	last := len(backups) - 1
	return last < 0 || now.Sub(backups[last].Time) >= s.every || s.damaged[backups[last].Name] != nil && (last == 0 || s.damaged[backups[last-1].Name] == nil)
}

// reportCutUploads deletes a cut upload's marker a round after it has reported it, so that a restart before the next scrape loses no alert.
func (s *Schedule) reportCutUploads(ctx context.Context, markers, backups []Backup) error {
	var overtaken []Backup
	for _, m := range markers {
		switch finished := slices.ContainsFunc(backups, func(b Backup) bool { return b.marker() == m.Name }); {
		case finished || slices.Contains(s.reported, m):
			if err := s.bucket.delete(ctx, m.Name); err != nil {
				return err
			}
		case m.Time.Before(backups[len(backups)-1].Time):
			overtaken = append(overtaken, m)
		}
	}
	cut, err := s.unrenewed(ctx, overtaken, backups)
	for _, m := range cut {
		s.failedUpload.Set(float64(s.now().Unix()))
		slog.Warn("an earlier upload was cut off", "began", m.Time)
	}
	s.reported = cut
	return err
}

// unrenewed returns the markers that have missed their renewals. It watches them for that long unless the backups that were
// listed with them show it, so it needs no earlier round, and compares no two clocks. A round that is run by hand does not wait.
func (s *Schedule) unrenewed(ctx context.Context, markers, backups []Backup) ([]Backup, error) {
	patience := missedRenewals * s.bucket.renewal
	mayGoOn := func(m Backup) bool {
		return !slices.ContainsFunc(backups, func(b Backup) bool { return b.written.After(m.written.Add(patience)) })
	}
	if s.every == 0 || !slices.ContainsFunc(markers, mayGoOn) {
		return slices.DeleteFunc(markers, mayGoOn), nil
	}
	s.failing.Set(0) // The round has done all else.
	if !s.pause(ctx, patience) {
		return nil, ctx.Err()
	}
	_, later, err := s.bucket.list(ctx)
	return slices.DeleteFunc(markers, func(m Backup) bool { return !slices.Contains(later, m) }), err
}

func (s *Schedule) clusterID(ctx context.Context) (string, error) {
	var answer api.BackupCluster
	if err := s.cluster.Get(ctx, api.BackupClusterPath, nil, &answer); err != nil {
		return "", fmt.Errorf("ask for the cluster's ID: %w", err)
	}
	return answer.ClusterID, nil
}

func (s *Schedule) take(ctx context.Context, cluster string, now time.Time) (Backup, error) {
	taken, ok := parseName(fmt.Sprintf("leasemap-%s-%s.tar", now.UTC().Format(timeLayout), cluster))
	if !ok {
		return Backup{}, fmt.Errorf("%.80q is not a cluster's ID", cluster)
	}
	s.cluster.Pin(cluster)
	defer s.cluster.Pin("")
	begun := false
	err := s.bucket.unlessStalled(ctx, func(ctx context.Context, moved progress) error {
		return s.cluster.Backup(ctx, func(archive io.Reader) error { // It starts again if the download breaks.
			begun = true
			return s.bucket.write(ctx, taken, io.TeeReader(archive, moved))
		})
	})
	if err != nil {
		if begun {
			s.failedUpload.Set(float64(s.now().Unix()))
		}
		return Backup{}, fmt.Errorf("take %s: %w", taken.Name, err)
	}
	return taken, s.bucket.delete(ctx, taken.marker())
}

func (s *Schedule) verify(ctx context.Context, b Backup) error {
	if s.verified == b.Name || s.damaged[b.Name] != nil {
		return s.damaged[b.Name]
	}
	summary, err := s.bucket.Read(ctx, b.Name, backup.Verify)
	if errors.Is(err, backup.ErrDamaged) {
		s.damaged[b.Name] = err
		s.failedUpload.Set(float64(s.now().Unix()))
	}
	if err != nil {
		return err
	}
	s.verified = b.Name
	s.newest.Set(float64(b.Time.Unix()))
	slog.Info("the newest backup is whole", "name", b.Name, "bytes", summary.Bytes, "final_before", summary.FinalBefore)
	return nil
}
