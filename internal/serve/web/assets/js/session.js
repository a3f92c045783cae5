// Signing in and out. The session is a cookie that no script can read, so the page knows only what the node's headers say.

const triedKey = "leasemap.signInTried";
/** A tab leaves for the provider by itself once in this time. So it never loops, and its link opened again asks for a token. */
const retryMillis = 5 * 60_000;

/** By the fragment that the page was opened with. Each keeps the page from leaving for the provider by itself. */
const problems = new Map([
  ["#signin-provider", "The sign-in provider does not answer. A token still works."],
  ["#signin-long", "That link is too long to sign in from. Sign in here, and open the link again."],
  ["#signin-again", "That sign-in was too old, or began in another browser."],
  ["#signin-refused", "The sign-in was refused. The node's log says why."],
  ["#signin-role", "None of your groups may read this map."],
  ["#signin-issuer", "The sign-in provider goes by another address than the node's --oidc-issuer. The node's log has both. A token still works."],
  ["#signin-groups", "You are in so many groups that the sign-in provider has sent none. It can be set to send only those of this map."],
  ["#token", ""],
]);

/** Why the sign-in that led to this page failed, until the page has had an answer. */
export let problem = problems.get(location.hash);
if (problem !== undefined) history.replaceState(history.state, "", location.pathname + location.search);

/** Where to sign in, or "" if the node has named no such place. */
export let signInAt = "";
/** Who is signed in, or "". */
export let user = "";
export let signOutFailed = false;
/** The node reads this from a cookie, so it holds at every host name that shares the session. */
let signedOut = false;

/** Learns from any response of the API. @param {Response} response */
export function noteSession({ ok, headers }) {
  signInAt = headers.get("Leasemap-Sign-In") ?? signInAt;
  signedOut = headers.has("Leasemap-Signed-Out");
  if (ok) [user, problem] = [decodeURIComponent(headers.get("Leasemap-User") ?? ""), undefined];
}

/** Leaves for the provider, to come back to this view. */
export function signIn() {
  sessionStorage.setItem(triedKey, String(Date.now()));
  location.assign(signInAt + location.search);
}

/** Signs in with no click, unless that has just been tried or the reader has signed out. */
export function signInUnasked() {
  const tried = Date.now() - Number(sessionStorage.getItem(triedKey)) < retryMillis;
  if (signInAt && problem === undefined && !tried && !signedOut) signIn();
}

export async function signOut() {
  signOutFailed = !(await fetch("v1/signout", { method: "POST" }).catch(() => undefined))?.ok;
}
