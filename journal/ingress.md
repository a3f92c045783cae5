# A controller is known by the address that it publishes

This feature is [set aside](set-aside.md).

## The problem

An ingress controller was an ordinary service until its pods were annotated. Its callers then had no tie to its backends, and its relays passed for its own calls. A team had to be a label of every pod.

## Which pods

No field of an Ingress, a Gateway or their classes names a pod. Only the option in bold was built.

| Option | Verdict |
|---|---|
| Images, arguments or the labels of well-known charts | A list of guesses, and a control plane such as Envoy Gateway's or Istio's has them too |
| The label `gateway.networking.k8s.io/gateway-name` | Only some implementations set it, and a mesh's waypoints have it too |
| **The Service that has the address in the object's status, and the listener's port** | The controller writes that itself. ingress-nginx's `statusAddressFromService` gives the cluster IP, the external IPs or the load balancer's, and Istio may give the Service's name |

Services may share an address, as under MetalLB or k3s. If the listeners' ports there lead to different pods, none gets the role. A controller that publishes its nodes' addresses still needs the annotation, and a cloud's balancer has no pods.

A Service stays a controller's until it changes its selector or the source restarts. A status follows a changed address only at the controller's next update, and the pods relay meanwhile.

A removed controller may leave its address in a status, and an application that got that address then became a gateway, whose own calls passed for relays (ingress-heir).
So a status vouches only for a Service that had its addresses when that was written, by both objects' `managedFields`. One such router is enough, and so is a role on record.
That was first rejected, since it also refuses a controller that is installed again at its old address, which has nothing to write. A Service with the name and selector of a controller's in this run is therefore taken too.

What is left is a limit. An Ingress names an address from 5 s on, and another Service gets that at 30 s. In one history it is an application's, and in the other a new controller's that finds the status right. The objects are the same.
The answer has the pods as a plain service, so each hop has its true ends in both, and the source logs the annotation to give. `TestAStatusVouchesForNoServiceThatGotItsAddressLater` asserts that.
A controller whose Service's status was rewritten after all its routers', before the source first ran, needs the annotation too.

A second reader confirmed the limit. No object tells the two apart, and the answer has only hops that were made in both, as for any middlebox that nobody has declared. The role would have made up edges in one of them.

## Which routes

A flow shows a port, and no host or path. So a route is sure only for a TCP or UDP listener all of whose routes are accepted, and lead to one port of one service.

A default backend, or a rule with no host and the path `/`, was designed to be sure too, and dropped. Traefik, Contour and Istio serve rules of their own kinds on the same port, and a lone catch-all beside those is the error page: every caller would have had an edge to it.

The other routes are sent as only possible. They are never followed, and they keep another source's route that differs from holding. An access log names each request's backend, and needs only the role.

A route is accepted if any listener that it selects allows it, so it is sure only if those all have the same `allowedRoutes`.
A Gateway's former controller may leave its verdict in a route's status, so a route whose verdicts differ is only possible.
A route also holds at the Service's own port, for calls that are seen before NAT, unless the pod declares that port or any Service leads to it there.

Routes are dated as annotations are. An object that changed, or came and went, between two snapshots takes that time from the sure routes of its listeners.

## Teams

A pod's label wins, then its nearest controller's, then its namespace's, for team and tier apart. The controllers' metadata was read already. Namespaces hold up no progress, since labels have no history.

## Cost

Eight more watches, each with two requests every 4 s. A kind that the cluster lacks, or that the role may not read, is asked for every 30 s.

## Fine points of roles and routes

The pods that serve an Ingress or a Gateway are gateways with no annotation. They are those of the Service that has the address in its status, and a listener's port: for an Ingress, 80 or 443.
An accepted TCPRoute or UDPRoute that alone decides a port is followed, unless it selects listeners whose `allowedRoutes` differ. A route by host or path is only possible, so those calls end at the controller unless its [access log](../docs/access-logs.md) shows the backend. A port with over 32 backends has no routes.
