package deploytest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// The objects are created as a GitOps tool would, from Helm's output, in a namespace of another name.
func TestChartRunsARegionInThreeZonesWithCertManagersSecret(t *testing.T) {
	t.Parallel()
	s, objects := newSite(t, "maps"), rig.Chart(t, "--namespace", "maps", everything)
	s.define("cert-manager.io", "Certificate")
	s.define("monitoring.coreos.com", "ServiceMonitor")
	s.define("monitoring.coreos.com", "PodMonitor")
	s.define("monitoring.coreos.com", "PrometheusRule")
	// Zone c has no machine yet, and zone d only one that takes no such pod.
	s.patchMachine("c1", `{"metadata": {"labels": {"topology.kubernetes.io/zone": "zone-d"}}, "spec": {"taints": [{"key": "gpu", "effect": "NoSchedule"}]}}`)
	s.api.CreateNamespace(t, "maps")
	s.api.Create(t, objects)
	authority := s.issue(objects)
	s.create(`{apiVersion: v1, kind: ConfigMap, metadata: {name: leasemap-ca, namespace: maps-probe}, data: {ca.crt: %q}}`, authority)
	s.giveTokens("maps", "leasemap-node", "read", "flows", "leases", "admin", "backup")
	s.giveTokens("maps", "leasemap-guard", "read")
	s.giveTokens("maps", "leasemap-leases", "leases")
	s.giveTokens("maps", "leasemap-hubble", "flows")
	s.giveTokens("maps-probe", "leasemap-probe", "flows")
	s.create(`{apiVersion: v1, kind: Secret, metadata: {name: leasemap-signin, namespace: maps}, stringData: {client.secret: secret, signin.key: %s}}`, strings.Repeat("ab", 32))
	s.giveTokens("maps", "leasemap-backup", "backup")
	s.create(`{apiVersion: v1, kind: Secret, metadata: {name: bucket-keys, namespace: maps}, stringData: {AWS_ACCESS_KEY_ID: id, AWS_SECRET_ACCESS_KEY: key}}`)
	s.create(`{apiVersion: v1, kind: ConfigMap, metadata: {name: cilium-config, namespace: kube-system}, data: {bpf-events-default-rate-limit: "1000"}}`)
	s.connect(authority, []byte(tokenOf("admin")))

	// The third node waits for its zone, though zone a has a free machine.
	rig.Eventually(t, func() error {
		waits := func(c corev1.PodCondition) bool { return strings.Contains(c.Message, "topology spread constraints") }
		return rig.Unless(slices.ContainsFunc(s.sync(), func(p corev1.Pod) bool { return slices.ContainsFunc(p.Status.Conditions, waits) }), "no node waits for zone c")
	})
	s.patchMachine("c1", `{"metadata": {"labels": {"topology.kubernetes.io/zone": "zone-c"}}, "spec": {"taints": null}}`)
	s.awaitZones(3)

	log := filepath.Join(s.disks, "b1/var/log/pods/ingress-nginx_controller_1/controller/0.log")
	rig.Check(t, os.MkdirAll(filepath.Dir(log), 0o750))
	file, err := os.OpenFile(log, os.O_CREATE|os.O_WRONLY, 0o640)
	rig.Check(t, err)
	defer file.Close()
	s.sources = true
	// The Hubble follower only becomes ready, since it has no Relay.
	s.awaitSources("kubernetes-east", "static-east", "logs-east-", "probe-east-a1", "probe-east-a2", "probe-east-b1", "probe-east-c1")
	s.await(func() error {
		now := time.Now().UTC()
		_, err := fmt.Fprintf(file, `%s stdout F 10.1.0.1 - - [%s] "GET / HTTP/1.1" 200 5 "-" "curl" 80 0.001 [shop-checkout-80] [] 10.1.0.3:8080 5 0.001 200 f00d`+"\n",
			now.Format(time.RFC3339Nano), now.Format("02/Jan/2006:15:04:05 -0700"))
		rig.Check(t, err)
		answer, err := s.Edges(t.Context(), client.Query{Callee: "checkout"})
		logged := func(e api.Edge) bool {
			return e.Caller == "web" && slices.Equal(e.Via, []string{"ingress"}) && e.Requests > 0
		}
		return rig.Unless(slices.ContainsFunc(answer.Edges, logged), "checkout's callers are %+v: %v", answer.Edges, err)
	})
	s.scrape(objects)
	s.awaitUse("backup")

	s.run("kubectl -n maps scale statefulset leasemap --replicas 4")
	s.awaitZones(4)
}

// define adds a kind of object to the API server, which takes any fields.
func (s *site) define(group, kind string) {
	plural := strings.ToLower(kind) + "s"
	s.create(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: %s.%s},
  spec: {group: %[2]s, scope: Namespaced, names: {plural: %[1]s, kind: %[3]s},
    versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}`, plural, group, kind)
	rig.Eventually(s.t, func() error {
		_, lists, err := s.api.ServerGroupsAndResources()
		return rig.Unless(slices.ContainsFunc(lists, func(l *metav1.APIResourceList) bool {
			return slices.ContainsFunc(l.APIResources, func(r metav1.APIResource) bool { return r.Kind == kind })
		}), "%s is not served: %v", kind, err)
	})
}

// issue fills the Secret of the chart's Certificate as cert-manager would, and returns the authority's certificate.
func (s *site) issue(objects rig.Objects) []byte {
	var order struct {
		Spec struct {
			SecretName string
			Usages     []string
			Names      []string `json:"dnsNames"`
		}
	}
	objects.Find(s.t, "Certificate/leasemap", &order)
	newKey := func() *ecdsa.PrivateKey {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		rig.Check(s.t, err)
		return key
	}
	authority, authorityKey := &x509.Certificate{Subject: pkix.Name{CommonName: "issuer"}, IsCA: true, BasicConstraintsValid: true}, newKey()
	sign := func(c *x509.Certificate, key *ecdsa.PrivateKey) []byte {
		c.NotBefore, c.NotAfter = time.Now().Add(-time.Minute), time.Now().AddDate(0, 0, 90)
		der, err := x509.CreateCertificate(rand.Reader, c, authority, key.Public(), authorityKey)
		rig.Check(s.t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	}
	leaf, key := &x509.Certificate{DNSNames: order.Spec.Names, KeyUsage: x509.KeyUsageDigitalSignature}, newKey()
	for _, name := range order.Spec.Usages {
		if usage, ok := map[string]x509.ExtKeyUsage{"server auth": x509.ExtKeyUsageServerAuth, "client auth": x509.ExtKeyUsageClientAuth}[name]; ok {
			leaf.ExtKeyUsage = append(leaf.ExtKeyUsage, usage)
		}
	}
	der, err := x509.MarshalECPrivateKey(key)
	rig.Check(s.t, err)
	root := sign(authority, authorityKey)
	s.create(`{apiVersion: v1, kind: Secret, type: kubernetes.io/tls, metadata: {name: %s, namespace: %s}, stringData: {ca.crt: %q, tls.crt: %q, tls.key: %q}}`,
		order.Spec.SecretName, s.namespace, root, sign(leaf, key), pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der}))
	return root
}

func tokenOf(role string) string { return "the-token-of-the-role-" + role }

// giveTokens makes a Secret that has only tokens.
func (s *site) giveTokens(namespace, name string, roles ...string) {
	secret := &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Name: name}, StringData: map[string]string{}}
	for _, role := range roles {
		secret.StringData[role+".token"] = tokenOf(role)
	}
	_, err := s.api.CoreV1().Secrets(namespace).Create(s.t.Context(), secret, metav1.CreateOptions{})
	rig.Check(s.t, err)
}

// awaitSources waits until every pod is ready, and the map has heard a source whose name starts with each prefix.
func (s *site) awaitSources(prefixes ...string) {
	s.t.Helper()
	rig.Eventually(s.t, func() error {
		for _, p := range s.sync() {
			if !containerIsReady(p) && p.Status.Phase != corev1.PodSucceeded {
				return fmt.Errorf("%s is not ready: %+v", p.Name, p.Status)
			}
		}
		answer, err := s.Sources(s.t.Context(), "", "", 0)
		for _, prefix := range prefixes {
			heard := func(source api.Source) bool {
				return strings.HasPrefix(source.Name, prefix) && source.State != api.SourceDeclared
			}
			if !slices.ContainsFunc(answer.Sources, heard) {
				return rig.Unless(false, "%s is not heard among %+v: %v", prefix, answer.Sources, err)
			}
		}
		return nil
	})
}

// awaitUse waits until some node has been shown a role's token.
func (s *site) awaitUse(role string) {
	s.t.Helper()
	authority := s.secret(s.namespace, "leasemap-tls")["ca.crt"]
	var nodes []*client.Client
	for _, node := range founders {
		nodes = append(nodes, s.clientOf(authority, []byte(tokenOf("admin")), node))
	}
	s.await(func() error {
		return rig.Unless(slices.ContainsFunc(nodes, func(node *client.Client) bool {
			status, err := node.Status(s.t.Context())
			return err == nil && slices.ContainsFunc(status.Credentials.Tokens, func(u api.TokenUse) bool { return u.Role == role && !u.LastUsed.IsZero() })
		}), "no node has seen the %s token", role)
	})
}

// scrape asks a node for each of the monitor's endpoints, by its address and with the Secrets that the monitor names.
func (s *site) scrape(objects rig.Objects) {
	var monitor serviceMonitor
	objects.Find(s.t, "ServiceMonitor/leasemap", &monitor)
	services, err := s.api.CoreV1().Services(s.namespace).List(s.t.Context(), metav1.ListOptions{LabelSelector: labels.FormatLabels(monitor.Spec.Selector.MatchLabels)})
	if err != nil || len(services.Items) != 1 {
		s.t.Fatalf("the monitor selects %d Services: %v", len(services.Items), err)
	}
	ports := services.Items[0].Spec.Ports
	read := func(key corev1.SecretKeySelector) []byte { return s.secret(s.namespace, key.Name)[key.Key] }
	for _, e := range monitor.Spec.Endpoints {
		port := ports[slices.IndexFunc(ports, func(p corev1.ServicePort) bool { return p.Name == e.Port })].Port
		request, err := http.NewRequest(http.MethodGet, fmt.Sprintf("%s://%s:%d%s?%s", e.Scheme, s.machine("leasemap-0").address, port, e.Path, url.Values(e.Params).Encode()), nil)
		rig.Check(s.t, err)
		request.Header.Set("Authorization", "Bearer "+string(read(e.Authorization.Credentials)))
		config := trusting(read(e.TLS.CA.Secret))
		config.ServerName = e.TLS.ServerName
		s.await(func() error {
			response, err := clientOn(s.router, config).Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			return rig.Unless(response.StatusCode == http.StatusOK && strings.Contains(string(text), "\nleasemap_"), "%s gives %s, %v: %.200s", request.URL, response.Status, err, text)
		})
	}
}
