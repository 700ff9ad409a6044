"""The load: what is sent to the cluster, and the record of what came back."""
