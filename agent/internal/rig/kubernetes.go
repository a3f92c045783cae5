package rig

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"
)

// Kubernetes is a real API server and etcd. It has no kubelet or controller, so tests write what those would.
type Kubernetes struct {
	// Clientset may do anything.
	*kubernetes.Clientset
	// Admin is its account. Agent is the lease source's, with only what the manifests grant.
	Admin, Agent *rest.Config
	// Manifests are the objects that Create made, as the API server stored them, by "Kind/name".
	Manifests map[string]*unstructured.Unstructured
}

// StartKubernetes starts one with deploy/kubernetes applied.
func StartKubernetes(t *testing.T) *Kubernetes {
	t.Helper()
	k := StartEmptyKubernetes(t)
	files, err := filepath.Glob(Repo("deploy/kubernetes/*.yaml"))
	Check(t, err)
	for _, file := range files {
		k.Create(t, ReadManifest(t, file))
	}
	k.Agent = k.account(t, "leasemap-leases")
	return k
}

// StartEmptyKubernetes starts one that has nothing of leasemap's, and so no Agent.
func StartEmptyKubernetes(t *testing.T) *Kubernetes {
	t.Helper()
	Need(t, "etcd", "kube-apiserver")
	dir, etcd, api, token := t.TempDir(), "http://"+FreeAddress(t), FreeAddress(t), rand.Text()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	Check(t, err)
	keyFile, tokenFile := filepath.Join(dir, "accounts.key"), filepath.Join(dir, "tokens.csv")
	Check(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}), 0o600))
	Check(t, os.WriteFile(tokenFile, []byte(token+",admin,admin,system:masters\n"), 0o600))

	// kubeadm asks etcd for the same notices, every 5 s.
	Start(t, "etcd", "--data-dir", filepath.Join(dir, "etcd"), "--listen-client-urls", etcd, "--advertise-client-urls", etcd,
		"--listen-peer-urls", "http://"+FreeAddress(t), "--experimental-watch-progress-notify-interval", "1s")
	host, port, _ := net.SplitHostPort(api)
	Start(t, "kube-apiserver", "--etcd-servers", etcd, "--cert-dir", dir, "--bind-address", host, "--secure-port", port,
		"--advertise-address", host, "--endpoint-reconciler-type", "none", "--service-cluster-ip-range", "10.96.0.0/16",
		"--token-auth-file", tokenFile, "--authorization-mode", "RBAC", "--disable-admission-plugins", "ServiceAccount",
		"--service-account-issuer", "test", "--service-account-key-file", keyFile, "--service-account-signing-key-file", keyFile)

	admin := &rest.Config{Host: "https://" + api, BearerToken: token, QPS: -1}
	admin.CAFile = filepath.Join(dir, "apiserver.crt")
	k := &Kubernetes{Admin: admin, Manifests: map[string]*unstructured.Unstructured{}}
	// Clients keep what they first read of the certificate, which is whole once the server listens.
	Eventually(t, func() error {
		conn, err := net.Dial("tcp", api)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	k.Clientset, err = kubernetes.NewForConfig(admin)
	Check(t, err)
	Eventually(t, func() error { return k.RESTClient().Get().AbsPath("/readyz").Do(t.Context()).Error() })
	return k
}

func (k *Kubernetes) account(t *testing.T, name string) *rest.Config {
	account, err := k.CoreV1().ServiceAccounts("leasemap").CreateToken(t.Context(), name, &authenticationv1.TokenRequest{}, metav1.CreateOptions{})
	Check(t, err)
	return &rest.Config{Host: k.Admin.Host, TLSClientConfig: k.Admin.TLSClientConfig, BearerToken: account.Status.Token}
}

// Kubeconfig returns the path of a file that gives the Agent's account.
func (k *Kubernetes) Kubeconfig(t *testing.T) string { return writeKubeconfig(t, k.Agent) }

// AdminKubeconfig does the same for the Admin.
func (k *Kubernetes) AdminKubeconfig(t *testing.T) string { return writeKubeconfig(t, k.Admin) }

// KubeconfigOf does the same for any account of the manifests.
func (k *Kubernetes) KubeconfigOf(t *testing.T, account string) string {
	return writeKubeconfig(t, k.account(t, account))
}

func writeKubeconfig(t *testing.T, account *rest.Config) string {
	config, path := clientcmdapi.NewConfig(), filepath.Join(t.TempDir(), "kubeconfig")
	config.Clusters["k"] = &clientcmdapi.Cluster{Server: account.Host, CertificateAuthority: account.CAFile}
	config.AuthInfos["k"] = &clientcmdapi.AuthInfo{Token: account.BearerToken}
	config.Contexts["k"], config.CurrentContext = &clientcmdapi.Context{Cluster: "k", AuthInfo: "k"}, "k"
	Check(t, clientcmd.WriteToFile(*config, path))
	return path
}

// RunPod makes a pod in the namespace default, whose container started at a time.
func (k *Kubernetes) RunPod(t *testing.T, name, address string, started time.Time) {
	t.Helper()
	pods := k.CoreV1().Pods(metav1.NamespaceDefault)
	pod, err := pods.Create(t.Context(), &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Name: name}, Spec: corev1.PodSpec{NodeName: "worker", Containers: []corev1.Container{{Name: "main", Image: "example"}}},
	}, metav1.CreateOptions{})
	Check(t, err)
	pod.Status.PodIP, pod.Status.ContainerStatuses = address, []corev1.ContainerStatus{{
		Name: "main", State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: metav1.NewTime(started)}},
	}}
	_, err = pods.UpdateStatus(t.Context(), pod, metav1.UpdateOptions{})
	Check(t, err)
}
