package deploytest

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// containers stand in for a container runtime. A program gets exactly its container's arguments, variables,
// user and volumes, in a read-only root. It gets no limits, and no seccomp profile.
type containers struct {
	podNetwork
	t   *testing.T
	api *rig.Kubernetes
	// image holds the programs, and disks a directory for each machine's own files.
	image, disks string
	// relayed has the pods from which the API server can be reached.
	relayed map[string]bool
}

// buildImage returns a directory with the programs, and the libraries that a build with cgo needs.
func buildImage(t *testing.T) string {
	image := t.TempDir()
	for name, module := range programs {
		program := filepath.Join(image, name)
		rig.Check(t, os.Rename(rig.Build(t, module, name), program))
		libraries, _ := exec.Command("ldd", program).Output() // It fails for a program that needs none.
		for _, library := range regexp.MustCompile(`/\S+`).FindAllString(string(libraries), -1) {
			rig.Run(t, "install", "-D", library, filepath.Join(image, library))
		}
	}
	return image
}

// mountAndRun takes a root, then a source, a path and a mode for each mount, then "--" and a command.
const mountAndRun = `set -e
root=$1; shift
mount -o bind,ro "$root" "$root"
mount -t proc -o ro proc "$root/proc"
while [ "$1" != -- ]; do mount -o "bind,$3" "$1" "$root$2"; shift 3; done
shift; exec "$@"`

func (r *containers) start(p *corev1.Pod, c corev1.Container) *rig.Process {
	t, root, machine := r.t, r.t.TempDir(), r.machine(p.Name)
	server := strings.TrimPrefix(r.api.Admin.Host, "https://")
	if !r.relayed[p.Name] {
		machine.Relay(server)
		r.relayed[p.Name] = true
	}
	rig.Run(t, "cp", "--archive", "--link", r.image+"/.", root)
	rig.Run(t, "mkdir", root+"/proc", root+"/etc")
	rig.Check(t, os.WriteFile(root+"/etc/hosts", r.hosts(), 0o644))

	line := []string{"unshare", "--mount", "--propagation", "private", "sh", "-c", mountAndRun, "sh", root}
	for _, m := range c.VolumeMounts {
		volume := p.Spec.Volumes[slices.IndexFunc(p.Spec.Volumes, func(v corev1.Volume) bool { return v.Name == m.Name })]
		rig.Check(t, os.MkdirAll(root+m.MountPath, 0o755))
		line = append(line, r.directory(p, volume), m.MountPath, map[bool]string{true: "ro", false: "rw"}[m.ReadOnly])
	}
	rig.Run(t, "chmod", "-R", "a+rX", root)

	capabilities := "-all,+sys_chroot,+setuid,+setgid" // For chroot itself.
	for _, added := range c.SecurityContext.Capabilities.Add {
		capabilities += ",+" + strings.ToLower(string(added))
	}
	host, port, _ := net.SplitHostPort(server)
	line = append(line, "--", "setpriv", "--bounding-set", capabilities, "env", "-i", "KUBERNETES_SERVICE_HOST="+host, "KUBERNETES_SERVICE_PORT="+port)
	var references []string
	for name, value := range r.variables(p, c) {
		line, references = append(line, name+"="+string(value)), append(references, "$("+name+")", string(value))
	}
	chroot, err := exec.LookPath("chroot")
	rig.Check(t, err)
	line = append(line, chroot, fmt.Sprintf("--userspec=%d:%[1]d", *cmp.Or(c.SecurityContext.RunAsUser, p.Spec.SecurityContext.RunAsUser)), root)
	for _, arg := range slices.Concat(c.Command, c.Args) {
		line = append(line, strings.NewReplacer(references...).Replace(arg))
	}
	return machine.Start(line...)
}

// variables returns a container's. Of two with one name, the later counts.
func (r *containers) variables(p *corev1.Pod, c corev1.Container) map[string][]byte {
	all := map[string][]byte{}
	for _, from := range c.EnvFrom {
		if from.SecretRef != nil {
			maps.Copy(all, r.secret(p.Namespace, from.SecretRef.Name))
		} else {
			maps.Copy(all, r.configMap(p.Namespace, from.ConfigMapRef.Name))
		}
	}
	for _, v := range c.Env {
		if v.ValueFrom != nil {
			v.Value = map[string]string{"metadata.name": p.Name, "spec.nodeName": p.Spec.NodeName, "status.hostIP": r.machine(p.Name).address}[v.ValueFrom.FieldRef.FieldPath]
		}
		all[v.Name] = []byte(v.Value)
	}
	return all
}

// directory returns one with a volume's files.
func (r *containers) directory(p *corev1.Pod, v corev1.Volume) string {
	t, core := r.t, r.api.CoreV1()
	files := map[string][]byte{}
	switch {
	case v.PersistentVolumeClaim != nil:
		claim, err := core.PersistentVolumeClaims(p.Namespace).Get(t.Context(), v.PersistentVolumeClaim.ClaimName, metav1.GetOptions{})
		rig.Check(t, err)
		volume, err := core.PersistentVolumes().Get(t.Context(), claim.Spec.VolumeName, metav1.GetOptions{})
		rig.Check(t, err)
		rig.Run(t, "install", "--directory", "--mode=770", fmt.Sprint("--group=", *p.Spec.SecurityContext.FSGroup), volume.Spec.HostPath.Path)
		return volume.Spec.HostPath.Path
	case v.HostPath != nil:
		dir := filepath.Join(r.disks, p.Spec.NodeName, v.HostPath.Path)
		if *v.HostPath.Type == corev1.HostPathDirectoryOrCreate {
			rig.Check(t, os.MkdirAll(dir, 0o755))
		}
		return dir
	case v.EmptyDir != nil:
		dir := filepath.Join(r.disks, string(p.UID), v.Name)
		rig.Run(t, "install", "--directory", "--mode=777", dir)
		return dir
	case v.Secret != nil:
		files = r.secret(p.Namespace, v.Secret.SecretName)
	case v.ConfigMap != nil:
		files = r.configMap(p.Namespace, v.ConfigMap.Name)
	default:
		for _, source := range v.Projected.Sources {
			maps.Copy(files, r.project(p, source))
		}
	}
	dir := t.TempDir()
	for name, data := range files {
		rig.Check(t, os.WriteFile(filepath.Join(dir, name), data, 0o644))
	}
	rig.Run(t, "chmod", "-R", "a+rX", dir)
	return dir
}

// project returns the files of one source of a projected volume.
func (r *containers) project(p *corev1.Pod, source corev1.VolumeProjection) (files map[string][]byte) {
	var items []corev1.KeyToPath
	switch {
	case source.Secret != nil:
		files, items = r.secret(p.Namespace, source.Secret.Name), source.Secret.Items
	case source.ConfigMap != nil:
		files, items = r.configMap(p.Namespace, source.ConfigMap.Name), source.ConfigMap.Items
	default:
		token, err := r.api.CoreV1().ServiceAccounts(p.Namespace).CreateToken(r.t.Context(), p.Spec.ServiceAccountName, &authenticationv1.TokenRequest{}, metav1.CreateOptions{})
		rig.Check(r.t, err)
		files = map[string][]byte{source.ServiceAccountToken.Path: []byte(token.Status.Token)}
	}
	if len(items) == 0 {
		return files
	}
	chosen := map[string][]byte{}
	for _, item := range items {
		if chosen[item.Path] = files[item.Key]; files[item.Key] == nil {
			r.t.Fatalf("%s mounts the key %s, which is missing", p.Name, item.Key)
		}
	}
	return chosen
}

// secret waits for one, as a kubelet does.
func (r *containers) secret(namespace, name string) (files map[string][]byte) {
	rig.Eventually(r.t, func() error {
		found, err := r.api.CoreV1().Secrets(namespace).Get(r.t.Context(), name, metav1.GetOptions{})
		files = found.Data
		return err
	})
	return files
}

// configMap waits for one too.
func (r *containers) configMap(namespace, name string) map[string][]byte {
	files := map[string][]byte{}
	rig.Eventually(r.t, func() error {
		found, err := r.api.CoreV1().ConfigMaps(namespace).Get(r.t.Context(), name, metav1.GetOptions{})
		for key, text := range found.Data {
			files[key] = []byte(text)
		}
		return err
	})
	return files
}
