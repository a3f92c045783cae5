# Sign-in that outlasts an incident

An alert links to the map, and each new tab then asked for the read token. No log said who had given an order.
The map is needed most when other things are down, and the provider may be one of them.

## What a session is

These were weighed by argument. Only the last was built.

| Option | Against it |
|---|---|
| The provider's ID token, in a cookie or in the page | It often lasts minutes, and renewing it needs the provider. A node that starts during the outage has no keys to check it with |
| A table of sessions in the control log | One session could be revoked. But nobody could sign in without a quorum, or use a session in another region |
| A cookie signed with a key derived from the admin token, or from the client secret | It needs no new file. But an admin could give orders in another's name, and a public client has no secret |
| **A cookie signed with a key of its own** | One more secret, and sessions can only be revoked all at once |

The cookie has groups and not roles, so each node judges it by its own flags. A sign-in under way is a signed cookie too, so any node
can finish it. Regions already ask each other with their own tokens, so merged answers needed no change.

A browser gives a cookie only to the host that set it. Passing the session to another node in a link would put it in chats and histories,
so nodes with their own names share a cookie domain. That is no default, because every host in the domain then sees the session.

The map gives no orders, so an admin group would mean nothing without the commands. They send an ID token as their bearer token.

`SameSite=Lax` lets a sibling host's form carry the cookie. So a session gets the check of `Sec-Fetch-Site` and `Origin` that a cluster
without credentials already had. A browser returns only to the map's page with a query, so there is no address to validate.

## What went wrong

**One long link emptied a proxy's pool.** The first version bounded a cookie at the 4,096 bytes that browsers keep. Behind nginx 1.22 with its defaults,
a link of 2,300 bytes made headers of over 4 KiB. nginx took that for a failed node, tried the other two, and then answered everyone with 502.
Now the cookie, the addresses and the deletions are each bounded, and a test adds them up.

**The guard named the wrong thing.** It let another site's link open any path that did not need `admin`. Once backups had a role of their own,
that included them. It now lets a link open only what `read` may.

## Results

The tests' provider is our own, so three nodes were also tried against `oidc-provider` 9.17.0 from npm. It had a private authority, and nginx
stood in front, under a sub-path and without sticky sessions. With the provider frozen, a session was answered in 14 ms, and a new sign-in gave up after 10 s.
In that provider's default mode, groups are only at its userinfo endpoint, which is not read: the map then says that no group may read. No hosted provider was tried.

Admitting one request took this long, in three runs each on a shared machine with a load average of 170. The runs were not alternated.

| Credential | Time | Allocations |
|---|---|---|
| A token, before | 0.39 to 0.42 µs | 1 |
| A token | 0.43 to 0.71 µs | 1 |
| A session | 33 to 41 µs | 110 |
| An ID token | 125 to 151 µs | 145 |

A probe's stream is admitted once, so flows pay none of this.

## Fine points of a sign-in

A sign-in is a cookie that lasts for `--oidc-lifetime`, 12 hours by default. It holds on every node with the same key and flags, in any region.
Without a cookie domain, each host name takes its own trip to the provider. Other sites' pages can't give orders with it.

**If the provider is down,** nodes start, and tokens and existing sign-ins work. Others are asked for a read token, so keep one within reach.
Add `#token` to a link to skip the provider.

Commands take an ID token that was issued to this client as `--token`: its `azp` is the client, or it has none and no other audience. A node needs the provider once to check those.

Signing out, on the first page, deletes the cookie, and no page that shared it signs in again without a click. It does not sign out at the provider. Someone who leaves a group keeps its role until their sign-in ends.
