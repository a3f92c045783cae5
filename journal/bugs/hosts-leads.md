# hosts-leads: a route with several gateways, and a machine in another network

**Found by** a tester's reading, beside hosts-1 to hosts-18. Each test failed before its fix.

**A route through several containers** made their whole bridge lead to other machines, so their calls were only witnessed. Each gateway of such a route is now judged as a single one is. `TestRouteThroughSeveralContainersLeavesTheirBridgeTheMachines` shows it.

**A machine in another network** spoke for a port of the shared network's machine with the same address. It no longer does if its description has that address as local. `TestMachineInAnotherNetworkDoesNotSpeakForASharedAddress` shows it.

**Cost.** None.
