# Installing the agent with `go install`

## The problem

`go install PACKAGE@VERSION` refuses a module that has a `replace` directive, and the agent's had one for the root module. A checkout must still build the agent with the root module beside it, and without fetching that.

## Options

| Option | Why not, or why |
|---|---|
| One module | Right at every commit. But `go test ./...` would build Kubernetes' client and the S3 SDK and run the agents' tests, and users of the Go client would get those requirements |
| One module, with `ignore ./agent` | Tried. `go vet -C agent ./...` then matches no package, and nor does `./agent/...` |
| Require the release's tag | Nothing installs until that tag exists, and no release has been tagged yet |
| Require nothing, and let Go look for the root module | An older agent would be built with the newest root module, whose internal packages it uses |
| **Require a commit, and move `replace` to `agent/go.work`** | `go install` ignores a workspace, and so do commands at the root |

## The cost

- The pin goes stale as the root module changes. So a release ends with `scripts/agent-module pin`, and `scripts/release` refuses a tagged commit whose pin is stale. Between releases, the agent from a URL may have older code than a checkout's, or not build.
- `go mod tidy` ignores a workspace too, so the agent's is `scripts/agent-module tidy`.
- A workspace loads the whole module graph. From an empty cache, listing the agent's packages fetched 242 files in place of 224. Every package kept its version.
- The module of the Cilium tests lies under `agent`, so it needs a workspace of its own.

`scripts/check-install` publishes the checkout in a local git repository, and installs each program from there, at its latest commit and at a tag.
