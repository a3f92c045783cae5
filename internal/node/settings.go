package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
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

// checkFlags logs each flag that the cluster overrules, once the node has caught up.
func (n *Node) checkFlags() {
	view := n.currentView()
	a, refusal := n.Settings()
	if view == nil || refusal != nil {
		n.timers.After(time.Second, n.checkFlags)
		return
	}
	if seed, own := n.cfg.Region, view.Regions; seed != nil && (seed.Peer.Name != own.Name || !slices.Equal(api.Scope{Local: seed.Peer.Ranges}.Normal().Local, own.Ranges)) {
		n.env.Log().Warn(`--region or --region-ranges differs from the cluster's, which counts; see "leasemap regions set"`, "region", own.Name, "ranges", own.Ranges)
	}
	for _, s := range a.Settings {
		if s.Flag != "" {
			n.env.Log().Warn(`a flag differs from the cluster's setting, which counts; "leasemap settings set" changes that`,
				"setting", s.Name, "flag", s.Flag, "cluster", s.Value)
		}
	}
}

func parseSetting(c api.SettingChange) (control.Setting, int64, *api.Error) {
	setting, refusal := control.FindSetting(c.Name)
	if refusal != nil {
		return setting, 0, refusal
	}
	value, err := setting.Parse(c.Value)
	if err != nil {
		return setting, 0, api.Errorf(api.CodeInvalid, "%s: %.200v", c.Name, err)
	}
	return setting, value, nil
}

// judge gives done the value that a setting has now, and what the change would delete. It
// refuses to delete without c.Yes.
func (n *Node) judge(c api.SettingChange, done func(was int64, deletes string, refusal *api.Error)) {
	setting, value, refusal := parseSetting(c)
	if refusal != nil {
		done(0, "", refusal)
		return
	}
	if setting.Since(value) > n.Version() {
		done(0, "", api.Errorf(api.CodeInvalid, "%s can be %s only once the upgrade is finalized", c.Name, setting.Format(value)))
		return
	}
	n.catchUp(func(view *control.View, refusal *api.Error) {
		if refusal != nil {
			done(0, "", refusal)
			return
		}
		n.deletedBy(setting, value, view, func(deletes string) {
			if deletes != "" && !c.Yes {
				refusal = api.Errorf(api.CodeConflict, "%s %s", api.WouldDelete, deletes)
			}
			done(*setting.In(&view.Settings), deletes, refusal)
		})
	})
}

// ChangeSetting changes a setting, unless that would delete history without c.Yes.
func (n *Node) ChangeSetting(c api.SettingChange, done func(api.SettingChanged, *api.Error)) {
	refuse := func(refusal *api.Error) { done(api.SettingChanged{}, refusal) }
	n.withIdempotencyKey(api.TicketRequest{Setting: &c}, c.Ticket, refuse, func(t idempotencyKey) {
		if t.Deletes != "" && c.Yes {
			n.submitSetting(c, t, done)
			return
		}
		// History may have come since the ticket said that none would go.
		c.Yes = false
		n.judge(c, func(_ int64, _ string, refusal *api.Error) {
			if refusal != nil && refusal.Code != api.CodeConflict {
				refuse(refusal)
				return
			}
			t.Refusal = cmp.Or(t.Refusal, refusal)
			n.submitSetting(c, t, done)
		})
	})
}

func (n *Node) submitSetting(c api.SettingChange, t idempotencyKey, done func(api.SettingChanged, *api.Error)) {
	setting, value, refusal := parseSetting(c)
	if refusal != nil {
		done(api.SettingChanged{}, refusal)
		return
	}
	entry := control.EncodeSettingChange(control.SettingChange{Name: c.Name, From: t.Was, To: value}, &t.IdempotencyKey)
	n.submitAdminCommand(controlGroup, entry, control.DecodeSourceResult, func(refusal *api.Error) {
		if refusal != nil {
			done(api.SettingChanged{}, refusal)
			return
		}
		changed := api.SettingChanged{Name: c.Name, Was: setting.Format(t.Was), Value: setting.Format(value), Deletes: t.Deletes}
		n.env.Log().Warn("an operator has changed a setting", "setting", changed.Name, "was", changed.Was, "now", changed.Value, "deletes", changed.Deletes)
		n.catchUp(func(*control.View, *api.Error) { done(changed, nil) }) // So that this node's next answer shows it.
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
