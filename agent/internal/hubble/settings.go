package hubble

import (
	"context"
	"fmt"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
)

// Settings has, by its key, every value that a setting of Cilium may have on some node.
type Settings map[string][]string

// ReadSettings reads the places from which a Cilium agent takes them: its ConfigMap, the CiliumNodeConfigs
// beside that, and the arguments and environment of its DaemonSet.
func ReadSettings(ctx context.Context, c dynamic.Interface, namespace, configMap string) (Settings, error) {
	in := func(group, version, resource string) dynamic.ResourceInterface {
		return c.Resource(schema.GroupVersionResource{Group: group, Version: version, Resource: resource}).Namespace(namespace)
	}
	s := Settings{}
	common, err := in("", "v1", "configmaps").Get(ctx, configMap, metav1.GetOptions{})
	if err != nil {
		return nil, err
	}
	s.addMap(common, "data")
	for _, version := range [...]string{"v2", "v2alpha1"} {
		overrides, err := in("cilium.io", version, "ciliumnodeconfigs").List(ctx, metav1.ListOptions{})
		if apierrors.IsNotFound(err) { // This release has the other version.
			continue
		} else if err != nil {
			return nil, err
		}
		for i := range overrides.Items {
			s.addMap(&overrides.Items[i], "spec", "defaults")
		}
		break
	}
	agents, err := in("apps", "v1", "daemonsets").List(ctx, metav1.ListOptions{LabelSelector: "k8s-app=cilium"})
	if err != nil {
		return nil, err
	}
	for _, item := range agents.Items {
		var set appsv1.DaemonSet
		if err := runtime.DefaultUnstructuredConverter.FromUnstructured(item.Object, &set); err != nil {
			return nil, fmt.Errorf("the DaemonSet %s: %w", item.GetName(), err)
		}
		s.addCommandLines(&set)
	}
	return s, nil
}

func (s Settings) add(key, value string) { s[key] = append(s[key], value) }

func (s Settings) addMap(object *unstructured.Unstructured, path ...string) {
	values, _, _ := unstructured.NestedStringMap(object.Object, path...)
	for key, value := range values {
		s.add(key, value)
	}
}

// addCommandLines gives a variable that comes from another object the value "?".
func (s Settings) addCommandLines(set *appsv1.DaemonSet) {
	for _, c := range set.Spec.Template.Spec.Containers {
		for i, arg := range c.Args {
			key, value, joined := strings.Cut(arg, "=")
			if !joined && i+1 < len(c.Args) && !strings.HasPrefix(c.Args[i+1], "-") {
				value = c.Args[i+1]
			}
			s.add(strings.TrimPrefix(key, "--"), value)
		}
		for _, v := range c.Env {
			if v.ValueFrom != nil {
				v.Value = "?"
			}
			if name, is := strings.CutPrefix(v.Name, "CILIUM_"); is {
				s.add(strings.ReplaceAll(strings.ToLower(name), "_", "-"), v.Value)
			}
		}
	}
}
