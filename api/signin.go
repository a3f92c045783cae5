package api

// The paths of sign-in, which only a node that has a provider serves.
const (
	SignInPath         = "/v1/signin"
	SignInCallbackPath = "/v1/signin/callback"
	SignOutPath        = "/v1/signout"
)

// SignInHeader comes with a 401 from a node that has a provider. It is the address at which a
// browser signs in, which may be relative to the map's page.
const SignInHeader = "Leasemap-Sign-In"

// SignedOutHeader comes with SignInHeader if the browser has signed out. A page then waits for a click to sign in.
const SignedOutHeader = "Leasemap-Signed-Out"

// UserHeader names the person whom a node took a request to be from. It is percent-encoded.
const UserHeader = "Leasemap-User"
