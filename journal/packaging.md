# A wheel, a client and a chart

## The problem
An independent review tried Holdfast as a new user would. It could be installed only from source, the binary was 247 MB,
the manifests left out etcd, and pandas took 13 s for two million rows although the same pages as Arrow took 0.6 s.

## The wheel
Maturin is the usual way to put a Rust program in a wheel, and was not tried. It runs Cargo itself, so a test of the
wheel would build the engine once more, or test another binary than the other tests do. A hook of 25 lines for Hatchling
takes the binary that is there, strips it, and reads the glibc version that it needs. The test installs that wheel in an empty
environment, starts a cluster from it, and reads a result with pandas and Polars.
It is 63 MB, and the binary in it 185 MB, down from 262. `auditwheel show` agreed with the tag that the hook chose.

## The client
Two million rows of five columns (two integers, a decimal, a date and a text), three runs each, on a busy 32-core machine:

| through | seconds |
|---|---|
| our client, as Arrow | 0.24 to 0.36 |
| our client, as pandas | 0.94 to 1.19 |
| our cursor | 7.0 to 7.5 |
| Trino's cursor | 13.3 to 14.4 |

So a cursor is only twice as fast as before, and the documents lead with tables.

- **Parameters** go through `EXECUTE IMMEDIATE`. Finding each `?` in Python would need a second lexer, and any
  disagreement with the engine's about a quote or a comment would be an injection.
- **A cursor's rows are not a generator.** A generator that has raised is finished, so a second `fetchall` after an error
  would return no rows and no error: half a result would look whole.
- **A failed query is not run again.** Its first pages may have been consumed, and a new run may have another snapshot.

## etcd in the chart
A StatefulSet restarts a member under its old name whatever became of its volume, and a member that has forgotten its votes
can help elect a leader that lacks confirmed writes. Three ways to prevent that were weighed, and only the last was built:

| way | why not |
|---|---|
| Allow empty disks when Helm says that this is an installation | Tools that only render the chart always say so, and would be unsafe in silence. |
| Have the pod remove and add itself | It cannot tell a new cluster from one that it is cut off from, and needs rights over the membership. |
| An init container refuses an empty disk unless a value allows it | It costs a second command after the first installation. |

Forgetting the value at first fails loudly. Forgetting to take it away leaves etcd as it is without the guard, and the chart's
notes say so at every upgrade.

## How far it was checked
There was no Kubernetes and no container engine. The test plays the kubelet with plain processes, one loopback address for
each pod. That exercises command lines, secrets, probes and the guard, but not scheduling, volumes, DNS or network policies.
It runs Debian's etcd 3.4, where the chart names 3.5.
