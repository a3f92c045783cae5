package main

import (
	"path/filepath"
	"testing"

	"k8s.io/client-go/tools/clientcmd"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestTheChartsFollowerMayReadOnlyCiliumsSettings(t *testing.T) {
	t.Parallel()
	k := rig.StartEmptyKubernetes(t)
	k.CreateNamespace(t, "leasemap")
	k.Create(t, rig.Chart(t, "--set", "hubble.enabled=true"))
	for _, name := range []string{"cilium-config", "other"} {
		k.Create(t, rig.ReadObjects(t, []byte(`{apiVersion: v1, kind: ConfigMap, metadata: {name: `+name+`, namespace: kube-system}, data: {limit: "9"}}`)))
	}
	config, err := clientcmd.LoadFromFile(k.AdminKubeconfig(t))
	rig.Check(t, err)
	for _, user := range config.AuthInfos {
		user.Impersonate = "system:serviceaccount:leasemap:leasemap-hubble"
	}
	flags := &kubeconfigFlags{path: filepath.Join(t.TempDir(), "config")}
	rig.Check(t, clientcmd.WriteToFile(*config, flags.path))
	for name, want := range map[string]string{"cilium-config": "9", "other": ""} {
		read, err := ciliumSettings(flags, "kube-system/"+name)
		rig.Check(t, err)
		rig.Eventually(t, func() error {
			settings, err := read(t.Context())
			return rig.Unless(settings["limit"] == want && (err != nil) == (want == ""), "%s has %v: %v", name, settings, err)
		})
	}
}
