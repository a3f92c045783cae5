package rig

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/restmapper"
)

// Objects are Kubernetes objects, in the order in which they are to be created.
type Objects []*unstructured.Unstructured

// Chart returns what the chart makes in the namespace leasemap, given these arguments of Helm.
func Chart(t *testing.T, args ...string) Objects {
	t.Helper()
	Need(t, "helm")
	var complaints bytes.Buffer
	cmd := exec.Command("helm", append([]string{"template", "leasemap", Repo("deploy"), "--namespace", "leasemap", "--kube-version", "1.34.0"}, args...)...)
	cmd.Stderr = &complaints
	text, err := cmd.Output()
	if err != nil {
		t.Fatalf("helm template %v: %v\n%s", args, err, &complaints)
	}
	return ReadObjects(t, text)
}

// ReadManifest returns the objects in a file.
func ReadManifest(t *testing.T, file string) Objects {
	t.Helper()
	text, err := os.ReadFile(file)
	Check(t, err)
	return ReadObjects(t, text)
}

// ReadObjects reads YAML documents.
func ReadObjects(t *testing.T, text []byte) (objects Objects) {
	t.Helper()
	for documents := yaml.NewYAMLToJSONDecoder(bytes.NewReader(text)); ; {
		o := &unstructured.Unstructured{}
		err := documents.Decode(o)
		if errors.Is(err, io.EOF) {
			return objects
		}
		Check(t, err)
		if !o.IsList() {
			objects = append(objects, o)
			continue
		}
		Check(t, o.EachListItem(func(item runtime.Object) error {
			objects = append(objects, item.(*unstructured.Unstructured))
			return nil
		}))
	}
}

// Find copies the object "Kind/name" to a struct that has its fields.
func (objects Objects) Find(t *testing.T, name string, to any) {
	t.Helper()
	for _, o := range objects {
		if o.GetKind()+"/"+o.GetName() == name {
			text, err := o.MarshalJSON()
			Check(t, err)
			Check(t, json.Unmarshal(text, to))
			return
		}
	}
	t.Fatalf("there is no %s", name)
}

// warningsFail fails the test on a warning, such as for a broken pod security standard.
type warningsFail struct{ t *testing.T }

func (w warningsFail) HandleWarningHeader(_ int, _, text string) {
	w.t.Error("the API server warns:", text)
}

// Create creates objects. An unknown field or a warning fails the test.
func (k *Kubernetes) Create(t *testing.T, objects Objects) {
	t.Helper()
	strict := rest.CopyConfig(k.Admin)
	strict.WarningHandler = warningsFail{t}
	groups, err := restmapper.GetAPIGroupResources(k)
	Check(t, err)
	mapper, server := restmapper.NewDiscoveryRESTMapper(groups), dynamic.NewForConfigOrDie(strict)
	for _, o := range objects {
		kind, err := mapper.RESTMapping(o.GroupVersionKind().GroupKind(), o.GroupVersionKind().Version)
		Check(t, err)
		k.Manifests[o.GetKind()+"/"+o.GetName()], err = server.Resource(kind.Resource).Namespace(o.GetNamespace()).
			Create(t.Context(), o, metav1.CreateOptions{FieldValidation: metav1.FieldValidationStrict})
		Check(t, err)
	}
}

// CreateNamespace creates one that takes only pods of the restricted security standard.
func (k *Kubernetes) CreateNamespace(t *testing.T, name string) {
	t.Helper()
	k.Create(t, ReadObjects(t, []byte(`{apiVersion: v1, kind: Namespace, metadata: {name: `+name+`,
  labels: {pod-security.kubernetes.io/enforce: restricted, pod-security.kubernetes.io/warn: restricted}}}`)))
}
