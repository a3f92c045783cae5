package node

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// currentView returns the control state, or nil until this node's copy has caught up.
func (n *Node) currentView() *control.View {
	if !n.Host().Current(controlGroup) {
		return nil
	}
	return n.View()
}

// Settings lists the cluster's settings, and this node's flags where they differ.
func (n *Node) Settings() (api.SettingsAnswer, *api.Error) {
	view := n.currentView()
	if view == nil {
		return api.SettingsAnswer{}, errStarting
	}
	a, defaults := api.SettingsAnswer{Node: n.cfg.Replica.Name}, control.DefaultSettings()
	for _, s := range control.AllSettings() {
		value, flag := *s.In(&view.Settings), *s.In(&n.cfg.Settings)
		row := api.Setting{Name: s.Name, Value: s.Format(value), Default: s.Format(*s.In(&defaults)), Help: s.Help}
		if flag != 0 && flag != value {
			row.Flag = s.Format(flag)
		}
		a.Settings = append(a.Settings, row)
	}
	return a, nil
}

// checkFlags logs each flag that the cluster overrules, once the node has caught up. A
// cluster from a release that kept no history budget takes the first that a flag offers.
func (n *Node) checkFlags() {
	again := func() { n.timers.After(time.Second, n.checkFlags) }
	view, budget := n.currentView(), n.cfg.Settings.HistoryBudget
	switch {
	case view == nil:
		again()
	case view.Settings.HistoryBudget == 0 && budget != 0:
		entry := control.EncodeSettingChange(control.SettingChange{Name: control.HistoryBudgetSetting, To: budget}, nil)
		n.submit(controlGroup, entry, func([]byte, *api.Error) { again() })
	default:
		a, _ := n.Settings()
		for _, s := range a.Settings {
			if s.Flag != "" {
				n.env.Log().Warn(`a flag differs from the cluster's setting, which counts; "leasemap settings set" changes that`,
					"setting", s.Name, "flag", s.Flag, "cluster", s.Value)
			}
		}
	}
}

// judge gives done a change of setting in the log's form, with what it deletes. The setting is
// taken to have the value that was points to, unless that is nil.
func (n *Node) judge(c api.SettingChange, was *int64, refuse func(*api.Error), done func(control.SettingChange, api.SettingChanged)) {
	setting, refusal := control.FindSetting(c.Name)
	if refusal != nil {
		refuse(refusal)
		return
	}
	value, err := setting.Parse(c.Value)
	if err != nil {
		refuse(api.Errorf(api.CodeInvalid, "%s: %.200v", c.Name, err))
		return
	}
	n.catchUp(func(view *control.View, refusal *api.Error) {
		if refusal != nil {
			refuse(refusal)
			return
		}
		change := control.SettingChange{Name: c.Name, From: *cmp.Or(was, setting.In(&view.Settings)), To: value}
		n.deletedBy(change, view, func(deletes string) {
			done(change, api.SettingChanged{Name: c.Name, Was: setting.Format(change.From), Value: setting.Format(value), Deletes: deletes})
		})
	})
}

func unconfirmed(c api.SettingChange, deletes string) *api.Error {
	if deletes == "" || c.Yes {
		return nil
	}
	return api.Errorf(api.CodeConflict, "%s %s", api.WouldDelete, deletes)
}

func (n *Node) settingTicket(c api.SettingChange, t ticket, done func(api.TicketAnswer, *api.Error)) {
	refuse := func(refusal *api.Error) { done(api.TicketAnswer{}, refusal) }
	n.judge(c, nil, refuse, func(change control.SettingChange, changed api.SettingChanged) {
		if refusal := unconfirmed(c, changed.Deletes); refusal != nil {
			refuse(refusal)
			return
		}
		t.Was = change.From
		done(api.TicketAnswer{Ticket: t.String(), Deletes: changed.Deletes}, nil)
	})
}

// ChangeSetting changes a setting, unless that would delete history without c.Yes.
func (n *Node) ChangeSetting(c api.SettingChange, done func(api.SettingChanged, *api.Error)) {
	refuse := func(refusal *api.Error) { done(api.SettingChanged{}, refusal) }
	n.withTicket(api.TicketRequest{Setting: &c}, c.Ticket, refuse, func(t ticket) {
		n.judge(c, &t.Was, refuse, func(change control.SettingChange, changed api.SettingChanged) {
			t.Refusal = cmp.Or(t.Refusal, unconfirmed(c, changed.Deletes))
			n.submitOrder(controlGroup, control.EncodeSettingChange(change, &t.Ticket), control.DecodeSourceResult, func(refusal *api.Error) {
				if refusal != nil {
					refuse(refusal)
					return
				}
				n.env.Log().Warn("an operator has changed a setting", "setting", changed.Name, "was", changed.Was, "now", changed.Value, "deletes", changed.Deletes)
				n.catchUp(func(*control.View, *api.Error) { done(changed, nil) }) // So that this node's next answer shows it.
			})
		})
	})
}

// catchUp gives done a view that has all that was acknowledged before the call. A copy that has
// once caught up may have fallen behind since, unknowingly, so an order must be judged by no other.
func (n *Node) catchUp(done func(*control.View, *api.Error)) {
	n.submit(controlGroup, control.EncodeBarrier(), func(result []byte, refusal *api.Error) {
		var barrier lease.Position
		if refusal != nil || codec.Decode(result, &barrier) != nil {
			done(nil, errStarting)
			return
		}
		deadline := n.env.Uptime() + writeTimeout
		var await func()
		await = func() {
			switch view := n.View(); {
			case view != nil && view.Position >= barrier:
				done(view, nil)
			case n.env.Uptime() >= deadline:
				done(nil, errStarting)
			default:
				n.timers.After(leaderRetry, await)
			}
		}
		n.timers.Do(await)
	})
}

// deletedBy says what history a change would delete, or "".
func (n *Node) deletedBy(change control.SettingChange, view *control.View, done func(string)) {
	before := func(d int64) hop.Time { return view.FinalBefore.Add(-time.Duration(d)).Floor() }
	switch {
	case change.From != 0 && change.To >= change.From:
		done("")
	case change.Name == control.RetentionSetting:
		done(describeHistory("all history", view, 0, before(change.To)))
	case change.Name == control.FineRetentionSetting:
		done(describeHistory("the single windows, but not the hourly sums,", view, view.Settings.CoarseBefore(view.FinalBefore), before(change.To)))
	case change.Name == control.HistoryBudgetSetting:
		n.overBudget(change.To, done)
	default:
		done("")
	}
}

func describeHistory(what string, view *control.View, from, to hop.Time) string {
	// History is deleted by whole hours, so up to one more is still there.
	from = max(from, view.ExpiredBefore()).Add(-time.Hour)
	kept := view.Watched(max(0, from), to)
	if len(kept) == 0 {
		return ""
	}
	from, to = kept[0].From, kept[len(kept)-1].To
	return fmt.Sprintf("%s from %s to %s (%.1f hours)", what, show(from), show(to), time.Duration(to-from).Hours())
}

// overBudget asks every shard what its history takes. One that can't say may lose anything.
func (n *Node) overBudget(budget int64, done func(string)) {
	var (
		mu          sync.Mutex
		waiting     = n.Shards()
		total, over int64
		failures    error
		epoch       hop.Epoch
	)
	if view := n.View(); view != nil {
		epoch = view.Epoch
	}
	for i := range waiting {
		n.ReadShard(i, shard.Question{Kind: shard.Hops, Caller: shard.Any, Epoch: epoch}, func(part shard.Part, err error) {
			mu.Lock()
			defer mu.Unlock()
			failures = errors.Join(failures, err)
			total += part.HistoryBytes
			over += max(0, part.HistoryBytes-budget/max(1, int64(part.BudgetShare)))
			waiting--
			switch {
			case waiting > 0:
			case failures != nil:
				done(fmt.Sprintf("an unknown amount of history, since a shard can't be read: %v", failures))
			case over > 0:
				done(fmt.Sprintf("the oldest %s or so of the %s of history", humanize.Bytes(uint64(over)), humanize.Bytes(uint64(total))))
			default:
				done("")
			}
		})
	}
}
