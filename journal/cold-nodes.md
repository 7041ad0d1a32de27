# Cold nodes under untrained traffic
