package main

import (
	"path/filepath"
	"strings"
	"testing"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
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
	k.Create(t, rig.ReadObjects(t, []byte(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: ciliumnodeconfigs.cilium.io},
 spec: {group: cilium.io, scope: Namespaced, names: {plural: ciliumnodeconfigs, kind: CiliumNodeConfig},
  versions: [{name: v2alpha1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}
---
{apiVersion: apps/v1, kind: DaemonSet, metadata: {name: cilium, namespace: kube-system, labels: &l {k8s-app: cilium}}, spec: {selector: {matchLabels: *l},
 template: {metadata: {labels: *l}, spec: {containers: [{name: a, image: a, args: [--limit=7, --limit, "6"], env: [{name: CILIUM_LIMIT, value: "5"}]}]}}}}`)))
	admin, err := (&kubeconfigFlags{path: k.AdminKubeconfig(t)}).load()
	rig.Check(t, err)
	overrides := dynamic.NewForConfigOrDie(admin).Resource(schema.GroupVersionResource{Group: "cilium.io", Version: "v2alpha1", Resource: "ciliumnodeconfigs"})
	override := rig.ReadObjects(t, []byte(`{apiVersion: cilium.io/v2alpha1, kind: CiliumNodeConfig, metadata: {name: edge}, spec: {defaults: {limit: "8"}}}`))[0]
	rig.Eventually(t, func() error {
		_, err := overrides.Namespace("kube-system").Create(t.Context(), override, metav1.CreateOptions{})
		return err
	})
	config, err := clientcmd.LoadFromFile(k.AdminKubeconfig(t))
	rig.Check(t, err)
	for _, user := range config.AuthInfos {
		user.Impersonate = "system:serviceaccount:leasemap:leasemap-hubble"
	}
	flags := &kubeconfigFlags{path: filepath.Join(t.TempDir(), "config")}
	rig.Check(t, clientcmd.WriteToFile(*config, flags.path))
	for name, want := range map[string]string{"cilium-config": "9 8 7 6 5", "other": ""} {
		read, err := ciliumSettings(flags, "kube-system/"+name)
		rig.Check(t, err)
		rig.Eventually(t, func() error {
			settings, err := read(t.Context())
			return rig.Unless(strings.Join(settings["limit"], " ") == want && (err != nil) == (want == ""), "%s has %v: %v", name, settings, err)
		})
	}
}

func TestAFollowerThatCannotLearnCiliumsSettingsIsRefused(t *testing.T) {
	t.Parallel()
	missing := &kubeconfigFlags{path: filepath.Join(t.TempDir(), "none")}
	if _, err := ciliumSettings(missing, "kube-system/cilium-config"); err == nil || !strings.Contains(err.Error(), "--cilium-config none") {
		t.Errorf("with no Kubernetes the error is %v", err)
	}
	_, err := ciliumSettings(missing, "none")
	rig.Check(t, err)
}
