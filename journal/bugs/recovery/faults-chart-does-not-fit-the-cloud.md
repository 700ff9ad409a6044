# The chart's notices did not fit the cloud, and its pods could not use IPv6
Kind: promise. State: fixed.

**Showed.** By reading: a drain was planned for 25 s, where GKE gives 15 and EC2 120. Workers knew no zone and heard no early warning. A pod's IPv6 address was put in URLs without brackets.

**Fix.** The value `cloud` sets the notice's length and `--notice-source`. EKS and GKE are recognized by Kubernetes' version; AKS has no such suffix. etcd listens on all addresses, and
a node adds the brackets to the URL that it advertises. Tried with rendered charts and plain processes, on no real Kubernetes.

**Test.** `tests/test_deploy.py::test_the_chart_fits_notices_to_the_cloud`, `::test_nodes_work_with_the_ipv6_address_that_a_pod_is_given`
