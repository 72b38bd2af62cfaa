# JVM settings of servers

Local clusters ran the parallel collector with a fixed young generation. `wimbrel server` and `scenario node` ran the JDK's defaults, so local figures did not describe a deployment. The fixed `-Xms768m` of workers also stopped a cluster whose user had set `-Xmx700m`.

| Option | Result |
| --- | --- |
| One options file per role | Rejected: no JVM flag says "384 MiB, but at most 3/8 of the heap", and a second collector in `JDK_JAVA_OPTIONS` stops the JVM. |
| Compute the sizes in the launcher script | Rejected: a second implementation, which would also have to read container limits. |
| **A short-lived JVM prints the options** | Chosen. It sees the node's heap limit and the user's options, and local clusters call the same `JvmSettings`. It costs one JVM start. |

Under the parallel collector, `Runtime.maxMemory` omits a survivor space. The start-up check of the heap would thus have rejected the documented minimum, and now reads `MaxHeapSize`.
