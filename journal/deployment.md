# The container image, the Helm chart and the alert rules

The only packaged way to run a node was a systemd unit. The build machine has no container engine and
no kubelet, so each artifact needed another test.

## The image

`scripts/build_image.sh` copies the stripped program and the output of `ldd` into one layer, with umoci. The image has 17 MB.

- A Debian base would need a download, and add a shell and a package manager. Debian's package records and licenses are copied instead.
- The build machine's `/etc/ssl/certs` had two private authorities, so the bundle is built from Mozilla's files.
- Without `COLDPAGE_STORE`, a node uses the embedded store, which a container would lose. The image sets the variable to an empty value, which is refused.
- `dpkg-query --search` with a wildcard pattern for each library took 6.8 of the build's 8.4 s. Exact paths replaced them.

## The chart

| Choice | Rejected alternative, and why |
|---|---|
| A StatefulSet | A Deployment's random names change placement at each restart, and each id leaves a lease object for good. |
| Advertise the pod's address | A name resolves to a replaced pod's address until caches expire. TLS needs the name, so only TLS uses it. |
| The zone from the pod's label, through `COLDPAGE_ZONE` | An init container that reads the machine's label needs a cluster-wide permission and an HTTP client. `--zone=$(ZONE)` fails where the label is absent. |
| An ephemeral claim for the cache | A persistent one ties a pod to a zone, and needs a retirement after each scale-in. On an `emptyDir`, temporary files can fill the machine's disk, or exceed `sizeLimit` and cause an eviction. Both remain as options. |
| Always an autoscaler | A switch between it and `replicas` resets the field to 1. |
| Liveness on `/metrics` | `/health` fails without a lease, and the kernel accepts a TCP probe for a hung process. |
| A grace period of the drain time, three drain timeouts and 30 s | One drain timeout covers only the first phase of `Node::Shutdown`. |
| No Ingress | Retries, timeouts and a header that depends on the path have no portable settings. |

`helm lint` and `helm install --dry-run=server` accept a misspelled field and port 70000. So the tests use `kubectl apply --dry-run=server`, and also
run the real scheduler and controllers on machine objects without kubelets. They start the resulting pods' commands in the unpacked image.

The memory headroom of a quarter and the autoscaler's settings follow from the node's documented limits and periods. They were not measured on a cluster.

## The alerts

An error counter has no series before its first error, so `increase()` misses a single corrupt object. These rules also match a new series.
A symmetric partition leaves every node with the same member count, so that rule also uses the suspected members.
