package node

import (
	"errors"
	"io"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/node/backup"
)

func groupOf(p backup.Part) replica.GroupID {
	switch p {
	case backup.Control:
		return controlGroup
	case backup.Outages:
		return outagesGroup
	}
	if log, ok := p.Log(); ok {
		return logGroup(log)
	}
	return shardGroup(int(p))
}

// Logs implements backup.Cluster.
func (n *Node) Logs() int { return n.count(logKind) }

// StoresOutages implements backup.Cluster.
func (n *Node) StoresOutages() bool { return n.count(outagesKind) > 0 }

// CallDonor implements backup.Cluster.
func (n *Node) CallDonor(p backup.Part, request []byte, timeout time.Duration, done func([]byte, error)) {
	n.Host().Call(groupOf(p), replica.Leader, backup.Method, request, timeout, done)
}

// SubmitToControl implements backup.Cluster.
func (n *Node) SubmitToControl(entry []byte, done func([]byte, error)) {
	n.Host().Submit(controlGroup, entry, writeTimeout, done)
}

// A Restoration says which founder of which new cluster a disk is for.
type Restoration struct {
	// Backup is what backup.Verify found.
	Backup   backup.Summary
	Name     string
	Founders []roster.Member
}

// Restore fills an empty data directory with its share of a backup. No node may be
// running on it. Done is called once, on any executor.
func Restore(env platform.Env, r Restoration, archive io.Reader, done func(error)) {
	n := &Node{cfg: Config{Shards: r.Backup.Shards}}
	f, err := replica.NewFounding(env, r.Backup.ID, r.Name, r.Founders, n.kinds())
	if err != nil {
		done(err)
		return
	}
	f.Version = compat.Version(r.Backup.Version)
	if err := r.fill(f, archive); err != nil {
		f.Abandon()
		done(err)
		return
	}
	f.Finish(done)
}

// fill starts every log at the backup's position, since leases are known by theirs.
func (r Restoration) fill(f *replica.Founding, archive io.Reader) error {
	logs := make([]flowlog.Restored, len(r.Founders))
	for n := range logs {
		logs[n] = flowlog.NewRestored(n, len(logs), hop.At(r.Backup.FinalBefore))
	}
	var renamed map[string]string
	found, err := backup.Read(archive, func(item backup.Item, content io.Reader) error {
		write := func(w io.Writer) error {
			_, err := io.Copy(w, content)
			return err
		}
		if log, parked := item.Part.Log(); parked {
			// The new cluster may have fewer logs. A ledger belongs to no slot, so any can take it.
			if log %= len(logs); item.File == "" {
				ledger, err := io.ReadAll(content)
				if err == nil {
					renamed, err = logs[log].Adopt(ledger)
				}
				return err
			}
			if item = (backup.Item{Part: backup.Ledger(log), File: renamed[item.File]}); item.File == "" {
				return nil
			}
		}
		switch g := groupOf(item.Part); {
		case !f.Holds(g):
			return nil
		case item.File == "":
			return f.SetState(g, r.Backup.Position, write)
		default:
			return f.AddFile(g, item.File, write)
		}
	})
	if err == nil && found.ID != r.Backup.ID {
		err = errors.New("the backup changed while it was being read")
	}
	for log := 0; log < len(r.Founders) && err == nil; log++ {
		if f.Holds(logGroup(log)) {
			err = f.SetState(logGroup(log), r.Backup.Position, func(w io.Writer) error {
				_, err := w.Write(logs[log].Snapshot())
				return err
			})
		}
	}
	return err
}
