"""The main job on cold data: the store's bandwidth is the limit, and a burst of dashboards saturates it."""
