package membership

import (
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

const checkIdentityEvery = 60 * loop.Second

// checkIdentity writes the identity file again if it has rotted, which would cost the store at the next start.
func (mb *Member) checkIdentity() {
	mb.Files.Do(func() {
		if _, _, err := store.ReadIdentity(mb.Env.FS()); store.IsDamage(err) {
			mb.Post(func() {
				mb.Log.Warn("writing the store's identity again", "reason", err)
				if err := mb.identity.Save(mb.Env.FS()); err != nil {
					mb.NoteDiskError("write the store's identity", err)
				}
			})
		}
	})
}
