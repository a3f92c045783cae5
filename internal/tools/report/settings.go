package report

import "github.com/leasemap/leasemap/api"

// Settings lists the cluster's settings, after any flags that it overrules.
func (p *Page) Settings(a *api.SettingsAnswer) {
	p.OverruledFlags(a)
	p.section(tabulate(a.Settings, []string{"SETTING", "VALUE", "DEFAULT", "MEANING"}, func(s api.Setting) []string {
		return []string{s.Name, s.Value, s.Default, s.Help}
	}), "The cluster's settings")
}

// OverruledFlags names each flag of the answering node that differs from the cluster's setting.
func (p *Page) OverruledFlags(a *api.SettingsAnswer) {
	for _, s := range a.Settings {
		if s.Flag != "" {
			p.line(notice, "%s was started with --%s %s, and follows the cluster's %s. To change that: leasemap settings set %[2]s %[3]s",
				a.Node, s.Name, s.Flag, s.Value)
		}
	}
}
